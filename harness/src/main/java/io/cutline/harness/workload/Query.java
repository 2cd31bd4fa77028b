package io.cutline.harness.workload;

import java.io.Serializable;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** @param parameters strings that need no escaping, numbers and {@link LocalDateTime}s */
public record Query(QueryKind kind, List<Object> parameters) implements Serializable {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\?");
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

    public static Query of(QueryKind kind, Object... parameters) {
        return new Query(kind, List.of(parameters));
    }

    /** The SQL with a literal for each parameter. */
    public String inlined() {
        Iterator<Object> values = parameters.iterator();
        return PLACEHOLDER.matcher(kind.sql()).replaceAll(_ -> literal(values.next()));
    }

    private static String literal(Object value) {
        return switch (value) {
            case String text -> "'" + text + "'";
            case LocalDateTime time -> "TIMESTAMP '" + TIMESTAMP.format(time) + "'";
            default -> value.toString();
        };
    }
}
