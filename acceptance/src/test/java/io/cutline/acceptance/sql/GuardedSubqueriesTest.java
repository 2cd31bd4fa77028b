package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A subquery fails only for the rows that reach it: each way to fail, behind each kind of guard, wherever it may stand. */
@ExtendWith(Twins.Shared.class)
class GuardedSubqueriesTest {
    static final String TABLES = """
            CREATE TABLE t (id int, n int, s varchar, big bigint);
            INSERT INTO t VALUES (0, 0, 'none', 1099511627776), (1, 1, '2', 4), (2, 2, '7', 5);
            CREATE TABLE u (id int, v int);
            INSERT INTO u VALUES (0, 2), (1, 4)
            """;

    /** Conditions that fail for the first row of {@code t} alone. */
    private static final List<String> FAIL_FOR_ONE = List.of(
            "(SELECT max(w.v / t.n) FROM u w) > 2",
            "(SELECT count(*) FROM u w WHERE w.v = t.s::int) > 0",
            "(SELECT count(*) FROM u w WHERE w.v = t.big::int) > 0",
            "(SELECT count(*) FROM u w WHERE w.v < 6 / t.n) > 1",
            "(SELECT count(*) FROM t w WHERE w.id = t.id AND 2 / w.n > 1) > 0",
            "(SELECT w.id FROM u w WHERE w.id >= t.n) = 1",
            "(SELECT 2 / t.n) > 1",
            "(SELECT count(*) FROM u w WHERE w.v < t.big * t.big) > 0",
            "t.big * t.big < ANY (SELECT w.v FROM u w)",
            "t.id IN (SELECT DISTINCT w.id + t.big * t.big FROM u w)",
            "(SELECT count(*) FROM u w WHERE 2 / t.n > 1 AND w.v > t.id) > 0",
            "EXISTS (SELECT FROM u w WHERE w.v = 4 / t.n)",
            "EXISTS (SELECT FROM u w WHERE 2 / t.n > 1)",
            "EXISTS (SELECT FROM t w WHERE w.id = t.id AND 2 / w.n > 1 OFFSET 0)",
            "2 IN (SELECT w.v / t.n FROM u w)",
            "2 NOT IN (SELECT 2 / w.n FROM t w WHERE w.id = t.id)");

    /** Conditions that fail for any row. */
    private static final List<String> FAIL_FOR_ALL = List.of(
            "(SELECT sum(2::float8 / w.n) FROM t w) > t.id",
            "(SELECT count(*) FROM t w WHERE w.s::int = t.id) > 0",
            "(SELECT max(w.v / ?{int 0}) FROM u w WHERE w.id = t.id) > 0",
            "t.id NOT IN (SELECT 2 / w.n FROM t w)",
            "t.id NOT IN (SELECT 2 / w.n FROM t w LIMIT 3)",
            "(WITH r AS (SELECT 2 / n AS q FROM t LIMIT 3) SELECT count(*) FROM r x, r y WHERE x.q = y.q) > t.id",
            "t.id NOT IN (WITH r AS (SELECT min(2.0 / n) AS q FROM t GROUP BY id) SELECT x.q FROM r x, r y)");

    private static final List<String> PLACES = List.of(
            "SELECT id, CASE WHEN {guard} THEN {risk} END FROM t",
            "SELECT id, NOT ({guard}) OR {risk} FROM t",
            "SELECT id FROM t WHERE {guard} AND {risk}",
            "SELECT count({risk}) FILTER (WHERE {guard}) FROM t",
            "SELECT t.id, u.id FROM t LEFT JOIN u ON u.id > 0 AND CASE WHEN {guard} THEN {risk} END",
            "SELECT t.id, u.id FROM t FULL JOIN u ON u.id = t.id AND CASE WHEN {guard} THEN {risk} END",
            "SELECT id, (SELECT CASE WHEN {guard} THEN {risk} END) FROM t",
            "SELECT id, CASE WHEN {guard} THEN {risk} END, (SELECT count(*) FROM u WHERE u.id = t.id) FROM t",
            "SELECT id, CASE WHEN {guard} THEN (SELECT count(*) FROM u WHERE {risk}) END FROM t",
            "SELECT id, x FROM t, LATERAL (SELECT CASE WHEN {guard} THEN {risk} END FROM u) d (x)",
            "SELECT n, count(*) FROM t GROUP BY id, n, s, big HAVING {guard} AND {risk}",
            "SELECT id, (SELECT count(*) FROM u WHERE {guard} AND {risk}) FROM t");

    private static final List<String> OTHERS = List.of(
            "SELECT id, (SELECT count(*) FROM u WHERE t.s ~ '^[0-9]+$' AND u.v = t.s::int) FROM t",
            "SELECT id FROM t WHERE n IN (SELECT 1) AND id >= (SELECT min(u.v / t.n) FROM u)",
            "SELECT id, CASE WHEN n = 1 THEN (SELECT count(*) FROM u WHERE u.v = t.big * t.big) END FROM t",
            "SELECT id, CASE WHEN n <> 0 THEN EXISTS (SELECT FROM t w WHERE w.id = t.id AND 2 / w.n > 1) END FROM t",
            "SELECT (SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE w.id = t.id AND w.s::int = t.n + 1) FROM t WHERE n > 0",
            "SELECT EXISTS (SELECT FROM (TABLE t LIMIT 9) w WHERE w.id = t.id AND w.s::int = t.n + 1 AND w.n <= t.n) FROM t"
                    + " WHERE n > 0",
            "SELECT (SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE w.id >= t.id AND w.s::int = t.n + 1) FROM t WHERE n > 0",
            "SELECT EXISTS (SELECT FROM (TABLE t LIMIT 9) w WHERE w.id + nullif(t.id, 0) > 2 AND 4 / w.n = t.n) FROM t",
            "SELECT (SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE w.id = 2 / t.n AND 4 / w.n = t.n) FROM t WHERE n > 0",
            "SELECT (SELECT count(*) FROM u, (TABLE t LIMIT 9) w WHERE u.id < t.id AND w.id >= t.id AND w.s::int = t.n + 1)"
                    + " FROM t WHERE n > 0",
            // Rows that are run once for all their uses still take the filter above them, and drop what nothing reads.
            "SELECT (SELECT count(*) FROM u WHERE v > m) FROM (SELECT n, min(2.0 / n) m FROM t GROUP BY n) g WHERE n <> 0",
            "SELECT (SELECT count(*) FROM u WHERE v > m) FROM (SELECT min(n * 1.0) m, sum(2 / n) FROM t GROUP BY id) g",
            "SELECT (SELECT count(*) FROM u WHERE v > g.q)"
                    + " FROM (SELECT CASE WHEN id < 0 THEN (SELECT min(2.0 / n) FROM t) END q FROM u) g");

    @Test
    void noSubqueryFailsForARowThatDoesNotReachIt(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.of(
                        statements("t.n <> 0", FAIL_FOR_ONE),
                        statements("(SELECT count(*) FROM u g WHERE g.id < t.n) > 0", FAIL_FOR_ONE),
                        statements("t.n < 0", FAIL_FOR_ALL),
                        statements("(SELECT count(*) FROM u g WHERE g.id < t.n) > 5", FAIL_FOR_ALL),
                        OTHERS.stream())
                .flatMap(statements -> statements.map(Query::of))
                .toList();

        expectRows("guarded subqueries", twins.compare(queries));
    }

    private static void expectRows(String suite, List<Comparison> results) {
        // PostgreSQL reorders the parts of a WHERE by their cost, and so fails a few of these itself.
        List<Comparison> judged = results.stream()
                .filter(result ->
                        result.postgres() instanceof Answer.Rows || result.cutline() instanceof Answer.Failure)
                .toList();
        new Report(suite, judged).expect(Verdict.WRONG, 0).expect(Verdict.SAME_ROWS, judged.size());
    }

    @Test
    void noFunctionFailsOnTheArgumentsOfARowThatDoesNotReachIt(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.of(
                        "regexp_like('a', {pattern})",
                        "regexp_count('a', 'a', w.n)",
                        "regexp_instr('a', 'a', w.n)",
                        "regexp_substr('a', 'a', w.n)",
                        "regexp_replace('a', {pattern}, '')",
                        "regexp_match('a', {pattern})",
                        "regexp_split_to_array('a', {pattern})",
                        "'a' ~ {pattern}",
                        "'a' ~ ANY (ARRAY[{pattern}])",
                        "date_bin(w.n * interval '1 day', timestamp '2024-03-01', timestamp '2024-01-01')",
                        "ARRAY[w.s]::text[]::int[]",
                        "(ARRAY[w.big] || w.big)::int[]",
                        "to_date(w.s, 'DD')",
                        "width_bucket(1::float8, 0, 9, w.n)",
                        "asin(2 - w.n)",
                        "chr(w.n)")
                .map(call -> call.replace("{pattern}", "replace(w.s, 'none', '(')"))
                .map(call -> Query.of("SELECT id, CASE WHEN n > 0 THEN (SELECT count(" + call
                        + ") FROM (TABLE t LIMIT 9) w WHERE w.id = t.id) END FROM t"))
                .toList();

        new Report("functions behind a guard", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    @Test
    void norDoesOneInASecondRun(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.concat(statements("t.n <> 0", FAIL_FOR_ONE), statements("t.n < 0", FAIL_FOR_ALL))
                .map(sql -> Query.of("SELECT * FROM (" + sql + ") whole WHERE " + RowByRowTest.TRUE_AT_SECOND_RUN))
                .toList();

        expectRows("guarded subqueries, row by row", twins.compare(queries));
    }

    @Test
    void anInnerKeyStillFailsForARowThatReachesIt(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        Query query = Query.of(
                "SELECT (SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE w.id >= t.id AND w.s::int = t.n + 1) FROM t");

        new Report("an inner key that is reached", twins.compare(List.of(query))).expect(Verdict.SAME_ERROR, 1);
    }

    @Test
    void anInnerKeyWaitsForAConditionOnAQueryFurtherOut(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<String> statements = Stream.of(
                        "w.id >= t.id AND w.s::int = u.v",
                        "w.id = t.id AND w.s::int = u.v",
                        "w.id >= u.id * t.id AND w.id >= t.id AND w.s::int = t.n + 1")
                .map(where -> "SELECT id, (SELECT sum((SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE " + where
                        + ")) FROM u WHERE u.id <= t.id) FROM t")
                .toList();
        List<Query> spared =
                statements.stream().map(sql -> Query.of(sql + " WHERE n > 0")).toList();
        List<Query> reached = statements.stream().map(Query::of).toList();

        new Report("an inner key that is spared", twins.compare(spared)).expect(Verdict.SAME_ROWS, spared.size());
        new Report("an inner key that is reached", twins.compare(reached)).expect(Verdict.SAME_ERROR, reached.size());
    }

    @Test
    void aSumBehindAGuardStillKeepsRowsFromACast(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = List.of(
                Query.of("SELECT id > 0 AND EXISTS (SELECT FROM t w WHERE w.s::int = t.id AND w.id - 1 >= 0) FROM t"),
                Query.of("SELECT CASE WHEN id > 0 THEN (SELECT count(*) FROM t m WHERE m.id > ALL (SELECT w.id FROM t w"
                        + " WHERE m.id > t.id AND w.id > t.id - 1 AND w.s::int = t.id)) END FROM t"));

        new Report("a sum and a cast", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    @Test
    void aSumBehindAGuardStillMatchesItsKeyOfGroupBy(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.of("AND", "OR")
                .map(op -> Query.of("SELECT n > 0 " + op + " n + 1 IN (SELECT v FROM u) FROM t"
                        + " GROUP BY n > 0, n + 1 IN (SELECT v FROM u)"))
                .toList();

        new Report("a sum in a key", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    @Test
    void aWithQueryMayBeUsedUnderManyGuards(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        String uses = IntStream.rangeClosed(1, 60)
                .mapToObj(i -> "CASE WHEN t.n = " + i + " THEN (SELECT max(q) FROM r) ELSE 0 END")
                .collect(Collectors.joining(" + "));
        Query query = Query.of(
                "SELECT id, (WITH r AS (SELECT v / t.n AS q FROM u ORDER BY 1 LIMIT 2) SELECT " + uses + ") FROM t");

        new Report("a WITH query under many guards", twins.compare(List.of(query))).expect(Verdict.SAME_ROWS, 1);
    }

    @Test
    void guardsHoldInAChainOfWithQueries(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        IntFunction<String> use = i ->
                "CASE t.n WHEN 1 THEN (SELECT max(q) FROM r" + i + ") WHEN 2 THEN (SELECT min(q) FROM r" + i + ") END";
        String chain = IntStream.range(0, 8)
                .mapToObj(i -> "r" + i + " AS (SELECT (v + " + (i == 0 ? "0" : use.apply(i - 1))
                        + ") / t.n AS q FROM u ORDER BY 1 LIMIT 2)")
                .collect(Collectors.joining(", "));
        Query query = Query.of("SELECT id, (WITH " + chain + " SELECT " + use.apply(7) + ") FROM t");

        new Report("a chain of WITH queries", twins.compare(List.of(query))).expect(Verdict.SAME_ROWS, 1);
    }

    @Test
    void guardsEnterAWithQueryThatIsUsedOnce(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        String around = """
                SELECT id, (WITH r AS (SELECT v / t.n AS q FROM u WHERE id >= t.id - 1 ORDER BY id LIMIT 2)
                  SELECT count(*) FROM u WHERE CASE WHEN t.n <> 0 AND u.id > 0 THEN {use} END) FROM t""";
        List<Query> queries = Stream.of(
                        "t.id IN (SELECT q FROM r)",
                        "t.id NOT IN (SELECT q FROM r)",
                        "EXISTS (SELECT FROM r WHERE q = 1)",
                        "(SELECT max(q) FROM r) > 2")
                .map(use -> Query.of(around.replace("{use}", use)))
                .toList();

        new Report("a WITH query under a guard", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    @Test
    void aWithQueryThatIsUsedTwiceRunsOnlyForTheRowsThatReachAUse(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<String> definitions = List.of(
                "SELECT v / t.n AS q FROM u WHERE id >= t.id - 1 ORDER BY id LIMIT 2",
                "SELECT min(v * 1.0 / t.n) AS q FROM u GROUP BY id",
                "WITH s AS (SELECT v / t.n AS q FROM u ORDER BY id LIMIT 2) SELECT x.q FROM s x, s y ORDER BY 1 LIMIT 3");
        List<String> uses = List.of(
                "CASE WHEN t.n <> 0 AND u.id > 0 THEN EXISTS (SELECT FROM r x, r y WHERE x.q = y.q) END",
                "CASE t.n WHEN 1 THEN 2 IN (SELECT q FROM r) WHEN 2 THEN (SELECT max(q) FROM r) > u.id END",
                "CASE WHEN t.n = 1 THEN 9 IN (TABLE r) ELSE false END OR CASE WHEN t.n > 0 THEN v IN (TABLE r) END",
                "CASE WHEN t.n > 5 THEN (SELECT sum(x.q) FROM r x, r y) > 0 END");
        List<Query> queries = definitions.stream()
                .flatMap(definition -> uses.stream()
                        .map(use -> "SELECT id, (WITH r AS (%s) SELECT count(*) FROM u WHERE %s) FROM t"
                                .formatted(definition, use)))
                .map(Query::of)
                .toList();

        new Report("a WITH query under guards", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    @Test
    void aLongChainOfGuardsFitsOnTheStack(Twins twins) throws SQLException {
        givesTheSameRows(twins, chain(250, i -> "id > (SELECT min(" + -i + " / v) FROM u)"));
    }

    @Test
    void aGuardHoldsAfterManySubqueriesThatCannotFail(Twins twins) throws SQLException {
        String guarded = " AND n IN (SELECT 1) AND id >= (SELECT min(u.v / t.n) - 1 FROM u)";
        givesTheSameRows(twins, chain(100, i -> "id + " + i + " > (SELECT min(v) - 9 FROM u)") + guarded);
    }

    @Test
    void notInCountsAsOneSubquery(Twins twins) throws SQLException {
        String many = chain(200, i -> "id NOT IN (SELECT v + " + i + " FROM u)");
        givesTheSameRows(
                twins,
                many,
                many + " AND nullif(id, 0) NOT IN (SELECT v FROM u)",
                many + " AND nullif(id, 0) NOT IN (SELECT v FROM u WHERE v < 0)",
                many + " AND id NOT IN (SELECT nullif(v, 2) FROM u WHERE u.id = t.id)",
                many + " AND (id, n + 1) NOT IN (SELECT id, nullif(v, 2) FROM u)");
    }

    /** No row of the join reaches the subquery, so it is skipped, and the filter below the join meets a value that it never gives. */
    @Test
    void noErrorComesOfASubqueryThatWasSkipped(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.of(
                        "t.id::text ~ coalesce(%s, '(')",
                        "t.id < coalesce(%s, 'x')::int",
                        "t.id::text <> repeat('x', coalesce(%s::int, 2000000000) + t.id::int)",
                        "t.id::oid <> coalesce('t' || left(%s, 0), 'absent' || t.id)::regclass::oid")
                .map(condition -> condition.formatted("(SELECT max(10 / (abs(id) + 1))::text FROM u)"))
                .map(condition ->
                        Query.of("SELECT t.id FROM t JOIN u ON u.id = t.id + 1000 WHERE t.id > -9 AND " + condition))
                .toList();
        new Report("skipped subqueries", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    private static String chain(int length, IntFunction<String> condition) {
        return IntStream.range(0, length).mapToObj(condition).collect(Collectors.joining(" AND "));
    }

    private static void givesTheSameRows(Twins twins, String... conditions) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), Layout.ORDINARY);
        List<Query> queries = Stream.of(conditions)
                .map(where -> Query.of("SELECT id FROM t WHERE " + where))
                .toList();
        new Report("a chain of subqueries", twins.compare(queries)).expect(Verdict.SAME_ROWS, queries.size());
    }

    private static Stream<String> statements(String guard, List<String> risks) {
        return PLACES.stream()
                .flatMap(place -> risks.stream()
                        .map(risk -> place.replace("{guard}", guard).replace("{risk}", risk)));
    }
}
