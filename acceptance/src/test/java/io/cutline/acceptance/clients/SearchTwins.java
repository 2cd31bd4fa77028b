package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.cutline.acceptance.Visibility;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The same documents in Cutline and in OpenSearch, in two indices whose names begin alike. */
record SearchTwins(RestClient ours, RestClient theirs, String prefix) {
    /** What differs by design. A missing value's {@code sort} is null here, and the least or the largest number there. */
    private static final List<String> UNLIKE =
            List.of("took", "_shards", "cut", "_score", "max_score", "sort", "terminated_early");

    static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }

    void load(RandomSearches random) {
        for (int index = 0; index < 2; index++) {
            String bulk = IntStream.range(200 * index, 200 * index + 200)
                    .mapToObj(id -> "{'index': {'_id': '%d'}}\n%s\n".formatted(id, random.document()))
                    .collect(Collectors.joining());
            for (RestClient rest : List.of(ours, theirs)) {
                rest.put("/" + prefix + index, json(RandomSearches.MAPPING.formatted(index == 0 ? "short" : "integer")))
                        .require();
                if (rest.equals(theirs)) {
                    // Its sorts have skipped a hit in one run of many, so its segments must not depend on timing.
                    rest.put("/" + prefix + index + "/_settings", json("{'refresh_interval': -1}"))
                            .require();
                }
                assertThat(rest.post("/" + prefix + index + "/_bulk?refresh=true", json(bulk))
                                .require()
                                .findValues("error"))
                        .isEmpty();
            }
            Visibility.awaitOf(ours, prefix + index);
        }
    }

    /** Empty if both give the same answer. */
    Optional<String> compare(String suffix, String search) {
        String path = "/" + prefix + suffix + "/_search?typed_keys=true&allow_partial_search_results=false";
        JsonNode expected = theirAnswer(path, json(search));
        JsonNode actual = ours.post(path, json(search)).json();
        return (expected.has("error") || actual.has("error")
                        ? Optional.of(expected.path("error") + " and " + actual.path("error"))
                        : difference("", expected, actual))
                .map(found -> found + "\n  for " + suffix + " " + json(search));
    }

    /** OpenSearch can skip a hit that belongs on a page once it has a page's worth. So it sorts them all, and the page is taken here. */
    private JsonNode theirAnswer(String path, String search) {
        JsonNode asked = Json.parse(search);
        JsonNode answer = theirs.post(path + "&from=0&size=1000", search).json();
        if (answer.at("/hits/hits") instanceof ArrayNode hits) {
            List<JsonNode> page = hits.valueStream()
                    .skip(asked.path("from").asInt(0))
                    .limit(asked.path("size").asInt(10))
                    .toList();
            hits.removeAll().addAll(page);
        }
        return answer;
    }

    private static Optional<String> difference(String path, JsonNode expected, JsonNode actual) {
        if (expected.isObject() && actual.isObject()) {
            return Stream.concat(expected.propertyStream(), actual.propertyStream())
                    .map(Map.Entry::getKey)
                    .distinct()
                    .filter(key -> !UNLIKE.contains(key))
                    .flatMap(key -> difference(path + "/" + key, expected.path(key), actual.path(key)).stream())
                    .findFirst();
        } else if (expected.isArray() && actual.isArray()) {
            return IntStream.range(0, Math.max(expected.size(), actual.size()))
                    .boxed()
                    .flatMap(i -> difference(path + "/" + i, expected.path(i), actual.path(i)).stream())
                    .findFirst();
        }
        boolean same = (expected.isDouble() && actual.isDouble())
                ? Math.abs(expected.asDouble() - actual.asDouble()) <= 1e-14 * Math.abs(expected.asDouble())
                : expected.equals(actual);
        return same ? Optional.empty() : Optional.of(path + ": expected " + expected + ", but got " + actual);
    }
}
