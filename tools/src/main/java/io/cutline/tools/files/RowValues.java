package io.cutline.tools.files;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A row's values by their dotted names, however they are spelled: a spreadsheet saves {@code 010.50} as {@code 10.5}. */
record RowValues(Map<String, List<Object>> byName) {
    private static final Pattern NUMBER = Pattern.compile("[-+]?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?");
    private static final DateTimeFormatter ISO = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[XXX][X]]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT);

    static RowValues of(String source) {
        Map<String, List<Object>> values = new HashMap<>();
        Leaves.forEach(source, (name, _, text) -> {
            if (!text.isBlank()) {
                values.computeIfAbsent(name, _ -> new ArrayList<>()).add(meaning(text.strip()));
            }
        });
        return new RowValues(values);
    }

    /** A {@link BigDecimal}, an {@link Instant} or the text itself. */
    static Object meaning(String text) {
        if (NUMBER.matcher(text).matches()) {
            return new BigDecimal(text).stripTrailingZeros();
        }
        try {
            return DateSpelling.isIso(text) ? ISO.parse(text, Instant::from) : text;
        } catch (DateTimeException _) {
            return text;
        }
    }

    static Set<String> namesIn(List<RowValues> rows) {
        return rows.stream().flatMap(row -> row.byName.keySet().stream()).collect(Collectors.toSet());
    }

    /** Empty if it has only one value, which rows of unrelated tables often share. */
    RowValues withoutNames() {
        List<Object> values = byName.entrySet().stream()
                .filter(column -> !column.getKey().equals(CsvLines.ROW_LABEL))
                .flatMap(column -> column.getValue().stream())
                .sorted(Comparator.comparing(Object::toString))
                .toList();
        return new RowValues(values.size() < 2 ? Map.of() : Map.of("", values));
    }

    /** Whether that is an amount or the like, and not a date or a period that is written as a number. */
    boolean hasFigureIn(String name) {
        Heading heading = Heading.of(name);
        return byName.getOrDefault(name, List.of()).stream()
                .anyMatch(value -> value instanceof BigDecimal number
                        && (!heading.suggestsPeriodsOrIds() || (number.scale() > 0 && heading.suggestsNumbers())));
    }

    RowValues only(Set<String> names) {
        Map<String, List<Object>> kept = new HashMap<>(byName);
        kept.keySet().retainAll(names);
        return new RowValues(kept);
    }
}
