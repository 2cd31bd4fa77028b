package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Function;

/** A condition in SQL that few documents meet, but each that equals one of some rows in the columns that it has. */
record Resemblance(String sql, List<Object> parameters) {
    private static final int MOST_COLUMNS = 30;
    private static final Comparison OF_WORDS = new Comparison("%s = ANY ($%d::text[])", Resemblance::word);

    /** How one type of column is compared. The key of a value is empty if it cannot be. */
    private record Comparison(String sql, Function<String, Optional<Object>> key) {}

    static Resemblance to(List<String> sources, JsonNode mappings) {
        Map<String, Set<String>> values = new LinkedHashMap<>();
        for (String source : sources) {
            Leaves.forEach(
                    source,
                    (name, _, text) ->
                            values.computeIfAbsent(name, _ -> new TreeSet<>()).add(text));
        }
        Map<String, ObjectNode> fields = plainColumns(mappings);
        var all = new StringJoiner(" AND ");
        var any = new StringJoiner(" OR ", "(", ")").setEmptyValue("true");
        List<Object> parameters = new ArrayList<>();
        values.forEach((name, texts) -> Optional.ofNullable(fields.get(name))
                .flatMap(Resemblance::comparison)
                .ifPresent(comparison -> {
                    List<Object> keys = texts.stream()
                            .flatMap(text -> comparison.key().apply(text).stream())
                            .toList();
                    if (keys.size() == texts.size() && parameters.size() < MOST_COLUMNS) {
                        String column = CutReader.quote(name);
                        parameters.add(keys);
                        all.add("(%s OR %s IS NULL)"
                                .formatted(comparison.sql().formatted(column, parameters.size()), column));
                        any.add(column + " IS NOT NULL");
                    }
                }));
        return new Resemblance(all.add(any.toString()).toString(), parameters);
    }

    /** Met by a document that has the whole key of one of the rows. Column by column, most of a table might pass. */
    static Resemblance toKeysOf(List<String> sources, JsonNode mappings, Set<String> key) {
        Map<String, ObjectNode> fields = plainColumns(mappings);
        fields.keySet().retainAll(key);
        var any = new StringJoiner(" OR ", "(", ")");
        List<Object> parameters = new ArrayList<>();
        for (String source : sources) {
            var all = new StringJoiner(" AND ").setEmptyValue("true");
            int most = parameters.size() + MOST_COLUMNS;
            Leaves.forEach(
                    source,
                    (name, _, text) -> Optional.ofNullable(fields.get(name))
                            .filter(_ -> !text.isBlank() && parameters.size() < most)
                            .flatMap(field -> comparisonOfKeys(field, text))
                            .ifPresent(comparison -> comparison
                                    .key()
                                    .apply(text)
                                    .ifPresent(value -> {
                                        parameters.add(List.of(value));
                                        all.add(comparison.sql().formatted(CutReader.quote(name), parameters.size()));
                                    })));
            any.add(all.toString());
        }
        return new Resemblance(any.toString(), parameters);
    }

    /** A code of digits is compared too, but for the zeros that a spreadsheet drops. */
    private static Optional<Comparison> comparisonOfKeys(ObjectNode field, String text) {
        if (!field.path("type").asText().matches("keyword|text")) {
            return comparison(field);
        }
        return Optional.of(
                text.matches("\\d+")
                        ? new Comparison(
                                "ltrim(%s, '0') = ANY ($%d::text[])", code -> Optional.of(code.replaceFirst("^0+", "")))
                        : OF_WORDS);
    }

    private static Map<String, ObjectNode> plainColumns(JsonNode mappings) {
        Map<String, ObjectNode> fields = RemoteIndex.fieldsOf(mappings);
        List<String> nested = fields.keySet().stream()
                .filter(name -> fields.get(name).path("type").asText().equals("nested"))
                .toList();
        fields.keySet().removeIf(name -> nested.stream().anyMatch(outer -> name.startsWith(outer + ".")));
        fields.values()
                .removeIf(field -> field.has("format") || field.path("meta").has("array"));
        fields.remove(CsvLines.ROW_LABEL);
        return fields;
    }

    private static Optional<Comparison> comparison(ObjectNode field) {
        return Optional.ofNullable(
                switch (field.path("type").asText()) {
                    case "keyword" -> OF_WORDS;
                    case "long", "integer", "short", "byte", "double", "float" ->
                        new Comparison("%s::double precision = ANY ($%d::double precision[])", Resemblance::number);
                    case "date", "date_nanos" ->
                        new Comparison("epoch_ms(%s) = ANY ($%d::bigint[])", Resemblance::millisecond);
                    default -> null;
                });
    }

    /** Text that is a number or a date may have had another spelling. */
    private static Optional<Object> word(String text) {
        return Optional.of(RowValues.meaning(text))
                .filter(meaning -> meaning instanceof String && text.length() <= Proposal.LONGEST_KEYWORD)
                .filter(_ -> text.indexOf(0) < 0
                        && StandardCharsets.UTF_8.newEncoder().canEncode(text));
    }

    private static Optional<Object> number(String text) {
        return RowValues.meaning(text) instanceof BigDecimal number && Double.isFinite(number.doubleValue())
                ? Optional.of(number.doubleValue())
                : Optional.empty();
    }

    private static Optional<Object> millisecond(String text) {
        return RowValues.meaning(text) instanceof Instant time ? Optional.of(time.toEpochMilli()) : Optional.empty();
    }
}
