package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** A way to divide documents into buckets. */
sealed interface Bucketing permits TermsBuckets, DateBuckets {
    /** What {@code typed_keys} calls it. */
    String type();

    Input input();

    /** The key of a value's bucket. */
    Sql keyOf(Sql value);

    long leastCount();

    /** How many buckets are shown, if not all. */
    OptionalLong size();

    /** Any ties go by the key. */
    List<Order> order();

    /** Takes the buckets that have documents, in order, and gives all that are shown. */
    List<Bucket> complete(List<Bucket> found, Function<Object, Bucket> empty);

    void writeKey(JsonGenerator json, Object key) throws IOException;

    /** @param by {@code _key}, {@code _count}, or a metric's name with or without one of its figures */
    record Order(String by, boolean descending) {
        private static final int MAX_KEYS = 32;

        static List<Order> parse(JsonNode given, Order otherwise) {
            if (given.size() > MAX_KEYS) {
                throw ErrorCode.BAD_REQUEST.error("an [order] may have ", MAX_KEYS, " keys");
            }
            List<Order> order = new ArrayList<>();
            for (JsonNode each : Json.oneOrMany(given)) {
                String by = Options.single(each, "an [order]").getKey();
                order.add(new Order(
                        by,
                        new Options((ObjectNode) each).oneOf(by, "asc", "desc").equals("desc")));
            }
            return order.isEmpty() ? List.of(otherwise) : order;
        }
    }
}
