package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutline.acceptance.sql.Comparison.Verdict;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Statements whose joined subqueries fail on a value that no row asks for, and which are therefore run again. */
@ExtendWith(Twins.Shared.class)
class RowByRowTest {
    /** True, but only in a second run. */
    static final String TRUE_AT_SECOND_RUN = "(SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m)"
            + " FROM (VALUES (2), (3)) b (m)) > 0 END) FROM (VALUES (1), (2000000000)) a (n))";

    private static final String RISK = "(SELECT count(*) FROM t w WHERE w.id < t.big * t.big)";

    @Test
    void theyGiveTheirRows(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        expect(
                twins,
                Verdict.SAME_ROWS,
                "SELECT coalesce((SELECT 1 WHERE t.big > 100), " + RISK + ") FROM t",
                "SELECT CASE WHEN (SELECT t.big < ?{int 100}) THEN big * big < ANY (SELECT v FROM u) END FROM t",
                "SELECT (SELECT count(*) FROM u WHERE CASE WHEN t.id = 1"
                        + " THEN u.id < ANY (SELECT DISTINCT w.id + t.big * t.big FROM t w) END) FROM t",
                "SELECT id FROM t WHERE id > 0"
                        + " AND EXISTS (SELECT FROM (TABLE t LIMIT 9) w WHERE w.id >= t.id AND w.s::int = t.id + 1 OFFSET 0)",
                "SELECT (SELECT count(*) FROM (SELECT * FROM t x WHERE x.big <= t.big + 2000000000000) w"
                        + " WHERE w.id >= t.id AND w.s::int = t.id + 1) FROM t WHERE id > 0",
                "SELECT * FROM (SELECT n, " + RISK + " FROM t) q WHERE n + 0 <> 0",
                "SELECT n FROM (SELECT n, " + RISK + " FROM t) q",
                "SELECT id IN (n, " + RISK + ") FROM t",
                "SELECT (SELECT sum(2 / w.n) FROM t w WHERE w.id = t.id) FROM t WHERE n + 0 > 5",
                "SELECT id, x FROM t, LATERAL (SELECT v / t.n FROM u ORDER BY 1 LIMIT 1) d (x) WHERE n <> 0",
                "SELECT id, x FROM t LEFT JOIN LATERAL (SELECT v / t.n FROM u WHERE u.id = t.id) d (x) ON true WHERE n <> 0",
                "SELECT id, x FROM t, LATERAL (SELECT v, v / t.n FROM u) d (x, unused) WHERE " + TRUE_AT_SECOND_RUN,
                "SELECT g FROM t, generate_series(1, 6, n) g WHERE (SELECT n <> 0)",
                "SELECT g, h FROM t, generate_series(1, 6, n) g LEFT JOIN LATERAL (SELECT v / n FROM u LIMIT 5) d (h) ON g > 1"
                        + " WHERE id NOT IN (SELECT v - 2 FROM u)",
                "WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT i FROM r WHERE "
                        + TRUE_AT_SECOND_RUN + " LIMIT 5",
                "SELECT t.id, u.id FROM t LEFT JOIN u ON u.v > " + RISK + " WHERE n <> 0",
                "WITH RECURSIVE r (big) AS (SELECT 2::bigint UNION ALL SELECT CASE WHEN (SELECT big < 100000)"
                        + " THEN (SELECT max(big * big + v) FROM u) END FROM r WHERE big IS NOT NULL) TABLE r",
                "SELECT (SELECT x::text) FROM (VALUES (1.0), (1.00), (1), (1.0)) v (x) WHERE " + TRUE_AT_SECOND_RUN,
                "SELECT sum((WITH r AS (SELECT id / t.id AS q FROM t w ORDER BY 1 LIMIT 2) SELECT "
                        + repeated(30, "CASE WHEN t.id = # THEN (SELECT max(q) FROM r) ELSE 0 END", " + ")
                        + " FROM (SELECT id FROM t ORDER BY id LIMIT 1) z)) FROM t",
                "SELECT id FROM t WHERE " + repeated(250, "id > (SELECT min(-# / v) FROM u) - 9", " AND ")
                        + " AND (SELECT t.big < 100) AND " + RISK + " > 0");
    }

    @Test
    void aRowThatReachesTheSubqueryStillFails(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        expect(
                twins,
                Verdict.SAME_ERROR,
                "SELECT CASE WHEN (SELECT t.big > 4) THEN " + RISK + " END FROM t",
                "SELECT CASE WHEN (SELECT t.big < 100) THEN " + RISK + " ELSE (SELECT 1 / t.n) END FROM t",
                "SELECT CASE WHEN (SELECT t.big < 100) THEN " + RISK + " ELSE (SELECT v FROM u) END FROM t",
                "SELECT x FROM t, LATERAL (SELECT v / t.n FROM u) d (x)");
    }

    @Test
    void onlyARealErrorIsFoundAmongManyRows(Twins twins) {
        String sum = "SELECT sum((SELECT min(m + i %s (119999 - i)) FROM (VALUES (1), (2)) b (m)))"
                + " FROM generate_series(0, 119999) i WHERE " + TRUE_AT_SECOND_RUN;

        assertThat(twins.overHttp(Query.of(sum.formatted("+")))).contains("[[14400000000]]");
        assertThat(twins.overHttp(Query.of(sum.formatted("/")))).contains("division by zero");
    }

    /** Each run of the subquery visits both documents of {@code u}. */
    @Test
    void manyRowsTakeFewRuns(Twins twins) throws IOException, SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        String sql =
                "SELECT sum((SELECT min(v + i) FROM u)) FROM generate_series(0, 119999) i WHERE " + TRUE_AT_SECOND_RUN;

        JsonNode reply = new ObjectMapper().readTree(twins.overHttp(Query.of(sql)));

        assertThat(reply.path("rows")).hasToString("[[7200180000]]");
        long runs = reply.at("/stats/docs_visited/u").asLong() / 2;
        assertThat(runs).isBetween(2L, 20L);
    }

    @Test
    void aSecondRunTakesAnyNumberOfRows(Twins twins) {
        String sql = "SELECT count(*) FROM (SELECT generate_series(1, 6000000) % 2) g (i) WHERE (SELECT i > 0) AND "
                + TRUE_AT_SECOND_RUN;

        assertThat(twins.overHttp(Query.of(sql))).contains("[[3000000]]");
    }

    @Test
    void aSubqueryThatCannotFailStillSendsItsKeys(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        String sql =
                "EXPLAIN ANALYZE SELECT n FROM t WHERE id IN (SELECT v FROM u WHERE id = 0) AND " + TRUE_AT_SECOND_RUN;

        assertThat(((Answer.Rows)
                                twins.compare(List.of(Query.of(sql))).getFirst().cutline())
                        .rows()
                        .toString())
                .contains("for just the rows that reach it", "Keys: ");
    }

    @Test
    void rowsAreHeldBackAndNoneIsSentTwice(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        BitSet seen = new BitSet();

        fetch(twins, 30_000, "", seen);
        assertThat(seen.cardinality()).isEqualTo(30_002);

        seen.clear();
        fetch(twins, 400_000, "", seen);
        assertThat(seen.cardinality()).isEqualTo(400_002);

        seen.clear();
        assertThatThrownBy(() -> fetch(twins, 400_000, " UNION ALL SELECT 5 + 0 / n, s FROM t WHERE n = 0", seen))
                .hasMessageContaining("division by zero");
        assertThat(seen.cardinality()).isPositive();
    }

    /** The failure comes after so many rows. */
    private static void fetch(Twins twins, int before, String lastArm, BitSet seen) throws SQLException {
        try (Connection connection = twins.connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(10_000);
            try (ResultSet rows = statement.executeQuery("SELECT 9 + generate_series(1, " + before
                    + "), repeat('x', 100) UNION ALL SELECT id, s FROM t WHERE id > 0 AND " + TRUE_AT_SECOND_RUN
                    + lastArm)) {
                while (rows.next()) {
                    if (seen.get(rows.getInt(1))) {
                        throw new AssertionError("a row came twice");
                    }
                    seen.set(rows.getInt(1));
                }
            }
        }
    }

    @Test
    void aConditionComesBeforeTheSetFunctionOrWindowThatItGuards(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), GuardedSubqueriesTest.TABLES), Layout.ORDINARY);
        List<String> risks = List.of(
                "SELECT g FROM t, generate_series(1, 6, n) g",
                "SELECT g FROM t LEFT JOIN generate_series(1, 6, n) g ON g > 2",
                "SELECT g, h FROM t, generate_series(1, 6, n) g, unnest(ARRAY[g / n, 1]) h",
                "SELECT g FROM (SELECT n, generate_series(1, 6, n) g FROM t) q",
                "SELECT g FROM (SELECT n, ntile(n) OVER (PARTITION BY n) g FROM t) q",
                "SELECT g FROM (SELECT n, sum(2 / n) OVER (PARTITION BY n) g FROM (SELECT n::float8 FROM t) d) q");
        expect(
                twins,
                Verdict.SAME_ROWS,
                risks.stream()
                        .flatMap(risk -> Stream.of("n <> 0", "n IN (1, 2)", "10 / (n + 1) < 9", "n::text::int > 0")
                                .map(guard -> risk + " WHERE " + guard))
                        .toArray(String[]::new));
    }

    private static String repeated(int times, String text, String between) {
        return IntStream.rangeClosed(1, times)
                .mapToObj(i -> text.replace("#", Integer.toString(i)))
                .collect(Collectors.joining(between));
    }

    private static void expect(Twins twins, Verdict verdict, String... statements) {
        new Report(
                        "second runs",
                        twins.compare(Stream.of(statements).map(Query::of).toList()))
                .expect(Verdict.WRONG, 0)
                .expect(verdict == Verdict.SAME_ROWS ? Verdict.SAME_ERROR : Verdict.SAME_ROWS, 0)
                .expect(verdict, statements.length);
    }
}
