package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.core.data.FieldType;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** The {@code terms} aggregation. Its counts are exact, so the options that trade their error for time change nothing. */
record TermsBuckets(Input input, OptionalLong size, long leastCount, List<Order> order, Dates dates)
        implements Bucketing {
    static TermsBuckets parse(JsonNode body, Targets targets, Instant now) {
        Options options = Options.of(
                body,
                "[terms]",
                "field",
                "size",
                "order",
                "min_doc_count",
                "missing",
                "format",
                "shard_size",
                "shard_min_doc_count",
                "show_term_doc_count_error",
                "execution_hint",
                "collect_mode");
        Input input = Input.of(options, FieldType.KEYWORD, targets, now);
        if (options.has("format") && input.field().kind() != Field.Kind.DATE) {
            throw Options.unsupported("a [format] of numbers", "only dates take one");
        }
        return new TermsBuckets(
                input,
                OptionalLong.of(options.whole("size", 10, 1, Integer.MAX_VALUE)),
                options.whole("min_doc_count", 1, 1, Long.MAX_VALUE),
                Order.parse(options.get("order"), new Order("_count", true)),
                input.field().dates(options.text("format"), Optional.empty(), now));
    }

    @Override
    public String type() {
        return switch (input.field().kind()) {
            case KEYWORD, WORDS -> "sterms";
            case FRACTION -> "dterms";
            case WHOLE, BOOLEAN, DATE -> "lterms";
        };
    }

    @Override
    public Sql keyOf(Sql value) {
        return input.keyOf(value);
    }

    @Override
    public List<Bucket> complete(List<Bucket> found, Function<Object, Bucket> empty) {
        return found;
    }

    @Override
    public void writeKey(JsonGenerator json, Object key) throws IOException {
        if (key instanceof Boolean flag) {
            json.writeNumberField("key", flag ? 1 : 0);
            json.writeStringField("key_as_string", flag.toString());
        } else if (input.field().kind() == Field.Kind.DATE) {
            dates.writeKey(json, (Long) key);
        } else if (input.isAddress()) {
            json.writeStringField("key", Addresses.spellingOf((String) key));
        } else {
            json.writePOJOField("key", key);
        }
    }
}
