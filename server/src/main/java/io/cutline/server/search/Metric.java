package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An aggregation that gives one figure, or the five of {@code stats}. All are exact.
 *
 * @param dates present if its figures are dates
 */
record Metric(String name, String kind, Input input, Optional<Dates> dates) {
    static final ImmutableList<String> KINDS =
            ImmutableList.of("avg", "cardinality", "max", "min", "stats", "sum", "value_count");

    static Metric parse(String name, String kind, JsonNode body, Targets targets, Instant now) {
        boolean counts = kind.equals("cardinality") || kind.equals("value_count");
        Options options =
                Options.of(body, "[" + kind + "]", "field", "missing", counts ? "precision_threshold" : "format");
        Input input = Input.of(options, counts ? FieldType.KEYWORD : FieldType.DOUBLE, targets, now);
        Field field = input.field();
        boolean ofDates = !counts && field.kind() == Field.Kind.DATE;
        if (targets.scopes().anyMatch(input::isArrayIn)) {
            throw Options.unsupported("[" + kind + "] of the array [" + field.name() + "]", "unnest it in SQL");
        } else if (!counts && field.kind() == Field.Kind.KEYWORD) {
            throw ErrorCode.BAD_REQUEST.error("[", kind, "] needs numbers, and [", field.name(), "] is a keyword");
        } else if (options.has("format") && !ofDates) {
            throw Options.unsupported("a [format] of numbers", "only dates take one");
        }
        return new Metric(
                name,
                kind,
                input,
                ofDates ? Optional.of(field.dates(options.text("format"), Optional.empty(), now)) : Optional.empty());
    }

    /** The names of its figures. */
    List<String> figures() {
        return kind.equals("stats") ? List.of("count", "min", "max", "avg", "sum") : List.of("value");
    }

    /** The aggregate that gives one of its figures. */
    Sql aggregate(String figure, Sql value) {
        Sql ordered = input.field().kind() == Field.Kind.BOOLEAN ? Sql.of("CAST(? AS integer)", value) : value;
        Sql number = dates.isPresent() ? Sql.of("epoch_ms(?)", value) : ordered;
        return switch (kind.equals("stats") ? figure : kind) {
            case "cardinality" -> Sql.of("count(DISTINCT ?)", input.keyOf(value));
            case "min" -> Sql.of("min(?)", ordered);
            case "max" -> Sql.of("max(?)", ordered);
            case "avg" -> Sql.of("avg(?)", number);
            case "sum" -> Sql.of("coalesce(sum(?), 0)", number);
            default -> Sql.of("count(?)", value);
        };
    }

    /** To OpenSearch, the least of no values is above all others, and the greatest below. */
    boolean putsEmptyFirst(String figure, boolean descending) {
        return (kind.equals("stats") ? figure : kind).equals(descending ? "min" : "max");
    }

    /** @param values gives its figures in turn, or nulls for a bucket without documents */
    void write(JsonGenerator json, Supplier<Object> values) throws IOException {
        for (String figure : figures()) {
            Number value = (Number) values.get();
            String function = kind.equals("stats") ? figure : kind;
            json.writeFieldName(figure);
            if (!List.of("min", "max", "avg", "sum").contains(function)) {
                json.writeNumber(value == null ? 0 : value.longValue());
            } else if (value == null && !function.equals("sum")) {
                json.writeNull();
            } else if (dates.isPresent()) {
                Number millis =
                        value instanceof Long micros ? (Number) Math.floorDiv(micros, 1000) : value == null ? 0 : value;
                writeNumber(json, function, millis);
                json.writeStringField(
                        figure + "_as_string", dates.get().format(Instant.ofEpochMilli(millis.longValue())));
            } else {
                writeNumber(json, function, value == null ? 0 : value);
            }
        }
    }

    /** With a point, as a double has, but with all the digits that there are. */
    private static void writeNumber(JsonGenerator json, String function, Number value) throws IOException {
        if (value instanceof Double || function.equals("avg")) {
            json.writeNumber(value.doubleValue());
        } else {
            String digits = new BigDecimal(value.toString()).toPlainString();
            json.writeNumber(digits.contains(".") ? digits : digits + ".0");
        }
    }
}
