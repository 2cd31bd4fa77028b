package io.cutline.sql.session;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Answers pgjdbc's questions about the one type of ours that it does not know by heart, which is interval.
 *
 * <p>It asks them of {@code pg_type} before it will read or send such a value. Most versions ask with arrays and table
 * functions, so each question is recognised by how it begins, and replaced by a query that gives PostgreSQL's answer.
 */
final class TypeProbes {
    private record Probe(Pattern start, String answer) {
        Probe(String columns, String answer) {
            this(Pattern.compile("SELECT " + columns + " +FROM pg_catalog\\.pg_type\\b"), answer);
        }
    }

    private static final List<Probe> PROBES = List.of(
            new Probe(
                    "[^,]{1,80}, n\\.nspname, t\\.typname",
                    "SELECT true, 'pg_catalog' AS nspname, 'interval' AS typname WHERE $1 = 1186"),
            new Probe(
                    "typinput[^,]{1,80}, typtype, typname, pg_type\\.oid",
                    "SELECT false AS is_array, 'b' AS typtype, 'interval' AS typname, 1186 AS oid WHERE $1 = 1186"),
            new Probe("pg_type\\.oid, typname", "SELECT 1186 AS oid, 'interval' AS typname WHERE $1 = 'interval'"));

    private TypeProbes() {}

    /** Any other statement comes back as it is. */
    static String rewrite(String statement) {
        return PROBES.stream()
                .filter(probe -> probe.start().matcher(statement).lookingAt())
                .map(Probe::answer)
                .findFirst()
                .orElse(statement);
    }
}
