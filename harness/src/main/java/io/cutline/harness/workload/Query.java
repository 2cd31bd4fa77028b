package io.cutline.harness.workload;

import java.io.Serializable;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** @param parameters strings that need no escaping, numbers and {@link LocalDateTime}s in UTC */
public record Query(QueryKind kind, String sql, List<Object> parameters) implements Serializable {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\?");
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

    public static Query of(QueryKind kind, Object... parameters) {
        return new Query(kind, kind.sql(), List.of(parameters));
    }

    static Query of(QueryKind kind, Sql sql) {
        return new Query(kind, sql.text(), sql.parameters());
    }

    /** Gives the statement its parameters. A time is in UTC, whatever the session's zone. */
    public void bind(PreparedStatement statement) throws SQLException {
        for (int i = 0; i < parameters.size(); i++) {
            Object value = parameters.get(i);
            statement.setObject(i + 1, value instanceof LocalDateTime time ? time.atOffset(ZoneOffset.UTC) : value);
        }
    }

    /** The SQL with a literal for each parameter. A time's takes the type of the column that it meets. */
    public String inlined() {
        Iterator<Object> values = parameters.iterator();
        return PLACEHOLDER.matcher(sql).replaceAll(_ -> literal(values.next()));
    }

    private static String literal(Object value) {
        return switch (value) {
            case String text -> "'" + text + "'";
            case LocalDateTime time -> "'" + TIMESTAMP.format(time) + "+00'";
            default -> value.toString();
        };
    }
}
