package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One bucket aggregation and what is below it, or the top of a search's aggregations.
 *
 * @param path the ways in which its documents have been divided, its own last. None at the top
 * @param metas by name, the "meta" of those directly below it that have one
 */
record Level(String name, List<Bucketing> path, List<Metric> metrics, List<Level> below, Map<String, JsonNode> metas) {
    private static final int MAX_AGGREGATIONS = 100;
    private static final int MAX_DEPTH = 8;

    static Level top(JsonNode search, Targets targets, Instant now) {
        return parse("", List.of(), search, targets, now, new AtomicInteger());
    }

    private static Level parse(
            String name, List<Bucketing> path, JsonNode owner, Targets targets, Instant now, AtomicInteger count) {
        if (owner.has("aggs") && owner.has("aggregations")) {
            throw ErrorCode.BAD_REQUEST.error("give [aggs] or [aggregations], and not both");
        }
        Level level = new Level(name, path, new ArrayList<>(), new ArrayList<>(), new HashMap<>());
        Json.asObject(owner.path(owner.has("aggs") ? "aggs" : "aggregations"), "[aggs]")
                .forEachEntry((own, body) -> {
                    if (count.incrementAndGet() > MAX_AGGREGATIONS || path.size() == MAX_DEPTH) {
                        throw ErrorCode.TOO_COMPLEX.error(
                                "a search may have ", MAX_AGGREGATIONS, " aggregations, ", MAX_DEPTH, " levels deep");
                    }
                    String what = "the aggregation [" + own + "]";
                    ObjectNode rest = Json.object().setAll(Json.asObject(body, what));
                    Optional.ofNullable(rest.remove("meta")).ifPresent(meta -> level.metas.put(own, meta));
                    boolean hasBelow = !body.path("aggs").isEmpty()
                            || !body.path("aggregations").isEmpty();
                    var only = Options.single(
                            rest.without(List.of("aggs", "aggregations")), what + ", but for its [aggs] and [meta],");
                    if (!Metric.KINDS.contains(only.getKey())) {
                        List<Bucketing> longer = new ArrayList<>(path);
                        longer.add(bucketing(only.getKey(), only.getValue(), targets, now));
                        level.below.add(parse(own, longer, body, targets, now, count));
                    } else if (hasBelow) {
                        throw ErrorCode.BAD_REQUEST.error(what, " has no buckets, and so takes no [aggs]");
                    } else {
                        level.metrics.add(Metric.parse(own, only.getKey(), only.getValue(), targets, now));
                    }
                });
        return level;
    }

    private static Bucketing bucketing(String kind, JsonNode body, Targets targets, Instant now) {
        return switch (kind) {
            case "terms" -> TermsBuckets.parse(body, targets, now);
            case "date_histogram" -> DateBuckets.parse(body, targets, now);
            default ->
                throw Options.unsupported(
                        "the aggregation [" + kind + "]",
                        "there are terms, date_histogram, " + String.join(", ", Metric.KINDS) + ", and SQL");
        };
    }

    /** Writes what is below one of its buckets, as fields. */
    void write(JsonGenerator json, Bucket bucket, boolean typedKeys) throws IOException {
        Iterator<Object> figures = bucket.figures.iterator();
        for (Metric metric : metrics) {
            begin(json, typedKeys ? metric.kind() + "#" : "", metric.name());
            metric.write(json, () -> figures.hasNext() ? figures.next() : null);
            json.writeEndObject();
        }
        for (Level level : below) {
            begin(json, typedKeys ? level.path.getLast().type() + "#" : "", level.name);
            level.write(json, bucket.group(level.name), typedKeys);
            json.writeEndObject();
        }
    }

    private void begin(JsonGenerator json, String prefix, String aggregation) throws IOException {
        json.writeObjectFieldStart(prefix + aggregation);
        if (metas.containsKey(aggregation)) {
            json.writePOJOField("meta", metas.get(aggregation));
        }
    }

    private void write(JsonGenerator json, Bucket.Group group, boolean typedKeys) throws IOException {
        if (path.getLast().size().isPresent()) {
            json.writeNumberField("doc_count_error_upper_bound", 0);
            json.writeNumberField(
                    "sum_other_doc_count",
                    group.total
                            - group.buckets.stream()
                                    .mapToLong(bucket -> bucket.count)
                                    .sum());
        }
        json.writeArrayFieldStart("buckets");
        for (Bucket bucket : group.buckets) {
            json.writeStartObject();
            path.getLast().writeKey(json, bucket.key);
            json.writeNumberField("doc_count", bucket.count);
            write(json, bucket, typedKeys);
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
