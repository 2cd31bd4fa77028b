package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** Notices a file that was loaded before and has been edited since. Its rows have new ids, and so would all count twice. */
final class EarlierEdition {
    private static final Set<String> EXACT_TYPES = Set.of("keyword", "long", "integer");

    private EarlierEdition() {}

    /** Whether one other file has put most of the sample's rows into the index. */
    static boolean isIn(RemoteIndex index, Map<String, String> types, Ids.ByLine ids, List<Row.Document> sample) {
        List<String> sources =
                sample.stream().map(row -> row.source().strip()).distinct().toList();
        if (sources.isEmpty()) {
            return false;
        }
        List<Object> parameters = new ArrayList<>(List.of(ids.fileHash()));
        String file = "left(_id, %d)".formatted(ids.fileHash().length());
        String query =
                "SELECT count(DISTINCT _source) FROM public.%s WHERE %s%s <> $1 AND _source IN %s GROUP BY %s ORDER BY 1 DESC LIMIT 1"
                        .formatted(
                                CutReader.quote(index.name()),
                                narrowing(types, sources, parameters),
                                file,
                                list(sources, parameters),
                                file);
        try {
            return 2
                            * index.rest()
                                    .sql(query, parameters.toArray())
                                    .require()
                                    .at("/rows/0/0")
                                    .asLong()
                    > sources.size();
        } catch (RestClient.Failure e) {
            // Such a node answers 503 for ever.
            if (e.mayPass() && !e.getMessage().contains("--no-queries")) {
                throw e;
            }
            throw new IllegalStateException(
                    "cannot look whether these rows were loaded before; --append loads them without that: "
                            + e.getMessage(),
                    e);
        }
    }

    /** A condition on the field that tells the rows apart best, so that few sources are read. */
    private static String narrowing(Map<String, String> types, List<String> sources, List<Object> parameters) {
        List<JsonNode> rows = sources.stream().map(Json::parse).toList();
        return types.keySet().stream()
                .filter(field -> EXACT_TYPES.contains(types.get(field)))
                .filter(field -> rows.stream().allMatch(row -> isKey(row.path(field), types.get(field))))
                .max(Comparator.comparingInt(field -> values(rows, field).size()))
                .map(field -> CutReader.quote(field) + " IN " + list(values(rows, field), parameters) + " AND ")
                .orElse("");
    }

    private static boolean isKey(JsonNode value, String type) {
        return switch (type) {
            case "keyword" -> value.isTextual() && value.asText().indexOf(0) < 0;
            case "long" -> value.isInt() || value.isLong();
            default -> value.isInt();
        };
    }

    private static List<String> values(List<JsonNode> rows, String field) {
        return rows.stream().map(row -> row.path(field).asText()).distinct().toList();
    }

    private static String list(List<String> values, List<Object> parameters) {
        var list = new StringJoiner(", ", "(", ")");
        for (String value : values) {
            parameters.add(value);
            list.add("$" + parameters.size());
        }
        return list.toString();
    }
}
