package io.cutline.harness.peers;

import io.cutline.harness.workload.Query;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts what was drawn for one of the benchmark's queries into a peer's statement for the same answer. Times are milliseconds there. */
final class Blanks {
    private static final Pattern SOME = Pattern.compile(
            "(?:WHERE|NULL AND) (\\(?s\\.(?:country|category|employees).*?)(?: AND o\\.| \\)|\\sGROUP)");
    private static final Map<String, Pattern> WORDS = Map.of(
            "{unit}", Pattern.compile("date_trunc\\('(\\w+)'"), "{direction}", Pattern.compile("ORDER BY 2 (\\w+)"));

    private Blanks() {}

    /**
     * The blanks are {@code $1} and so on for the parameters, {@code {some}} for the condition on suppliers, {@code {when}} for that on
     * the time, {@code {unit}} for a trend's period, and {@code {direction}} for that of a sort.
     */
    static String fill(String statement, Query query) {
        String inlined = query.inlined();
        String filled =
                statement.replace("{some}", find(SOME, inlined).orElse("true").replace("s.", ""));
        for (var word : WORDS.entrySet()) {
            filled =
                    filled.replace(word.getKey(), find(word.getValue(), inlined).orElse(""));
        }
        List<Object> parameters = query.parameters();
        List<String> times = parameters.stream()
                .filter(LocalDateTime.class::isInstance)
                .map(Blanks::literal)
                .toList();
        filled = filled.replace(
                "{when}",
                times.isEmpty()
                        ? "true"
                        : "created_at >= " + times.getFirst()
                                + (times.size() > 1 ? " AND created_at < " + times.getLast() : ""));
        for (int i = 0; i < parameters.size(); i++) {
            filled = filled.replace("$" + (i + 1), literal(parameters.get(i)));
        }
        return filled;
    }

    /** Its condition on suppliers, without the values. Empty if it has none. */
    static String filterOf(Query query) {
        return find(SOME, query.sql()).orElse("");
    }

    private static Optional<String> find(Pattern pattern, String text) {
        Matcher found = pattern.matcher(text);
        return found.find() ? Optional.of(found.group(1)) : Optional.empty();
    }

    private static String literal(Object value) {
        return switch (value) {
            case LocalDateTime time ->
                Long.toString(time.toInstant(ZoneOffset.UTC).toEpochMilli());
            case String text -> "'" + text + "'";
            default -> value.toString();
        };
    }
}
