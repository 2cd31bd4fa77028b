package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Each of PostgreSQL's functions and operators, in each form whose types exist here, is answered or refused, and never blamed. */
@ExtendWith(Twins.Shared.class)
class EveryFormTest {
    /** Functions that depend on the server, and not only on their arguments and the session, are left out. */
    private static final String CALLS = """
            WITH sample (type, value) AS (
              SELECT name::regtype, format('%L::%s', value, name) FROM (VALUES
                ('bool', 't'), ('int2', '2'), ('int4', '2'), ('int8', '2'), ('numeric', '0.5'), ('float4', '0.5'),
                ('float8', '0.5'), ('text', 'i'), ('date', '2024-02-29'), ('timestamp', '2024-02-29 12:00'),
                ('timestamptz', '2024-02-29 12:00Z'), ('interval', '1 hour'), ('json', '[1]'), ('text[]', '{0}'),
                ('int4[]', '{2}')) plain (name, value)
              UNION ALL
              SELECT name::regtype, CASE WHEN name ~ '(any|ible)array' THEN 'ARRAY[1, 2]' ELSE '2' END
              FROM unnest('{any, anyelement, anynonarray, anyarray, anycompatible, anycompatiblearray}'::text[]) kind,
                   quote_ident(kind) name)
            SELECT format('SELECT %I(%s)%s', proname, string_agg(value, ', ' ORDER BY place),
                          CASE prokind WHEN 'w' THEN ' OVER ()' END)
            FROM pg_proc, unnest(proargtypes) WITH ORDINALITY argument (type, place) LEFT JOIN sample USING (type)
            WHERE pronamespace = 'pg_catalog'::regnamespace
              AND (provolatile = 'i' OR proname ~ '^(age|array_|concat|date|extract|generate_|length|time|to_[cdjnt])')
            GROUP BY pg_proc.oid, proname, prokind HAVING count(value) = count(*)
            UNION
            SELECT format('SELECT %s %s %s', l.value, oprname, r.value)
            FROM pg_operator LEFT JOIN sample l ON l.type = oprleft JOIN sample r ON r.type = oprright
            WHERE l.type IS NOT NULL OR oprleft = 0""";

    @Test
    void whatPostgresAnswersIsAnsweredAlikeOrRefused(Twins twins) throws SQLException {
        List<Query> calls;
        try (Connection postgres = twins.postgres().connect()) {
            calls = ((Answer.Rows) Answer.read(postgres.createStatement().executeQuery(CALLS)))
                    .rows().stream()
                            .map(row -> Query.of((String) row.getFirst()))
                            .toList();
        }
        List<Comparison> answered = twins.compare(calls).stream()
                .filter(call -> call.postgres() instanceof Answer.Rows)
                .toList();
        assertThat(answered).hasSizeGreaterThan(1000);
        new Report("every form", answered).expect(Verdict.WRONG, 0);
    }
}
