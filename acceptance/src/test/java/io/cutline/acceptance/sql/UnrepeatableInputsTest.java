package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Comparison.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Some inputs have more than one right answer, and give now one and now another as the shards' rows arrive in another order.
 * Each statement here uses such an input twice, and has one right answer provided that both uses see the same rows.
 */
@ExtendWith(Twins.Shared.class)
class UnrepeatableInputsTest {
    private static final String TABLES = """
            CREATE TABLE tills AS SELECT i AS id, i % 20 AS shop, 1 + i % 7 AS qty, (1 + i * 0.37)::float8 AS price,
                (CASE WHEN i % 3 = 0 THEN -0.2 ELSE 0.2 END)::float8 AS delta FROM generate_series(0, 2999) i;
            CREATE TABLE bands AS SELECT i AS low FROM generate_series(0, 2) i
            """;

    /** Each gives twenty rows, of the columns {@code k} and {@code v}. */
    private static final List<String> INPUTS = List.of(
            "SELECT id k, price v FROM tills WHERE {chosen} LIMIT 20",
            "SELECT id k, price v FROM tills WHERE {chosen} ORDER BY qty LIMIT 20",
            "SELECT DISTINCT ON (shop) shop k, price v FROM tills WHERE {chosen}",
            "SELECT shop k, sum(price) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, avg(price / qty) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, round(delta) v FROM tills WHERE {chosen} GROUP BY 1, 2",
            "SELECT DISTINCT shop k, round(0, id % 9) v FROM tills WHERE {chosen}",
            "SELECT shop k, min(round(1, id % 9)) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, max(round(delta)) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, sum(DISTINCT round(1, id % 9)) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, price v FROM (SELECT *, row_number() OVER (PARTITION BY shop) r FROM tills WHERE {chosen}) d WHERE r = 1",
            "SELECT DISTINCT shop k, first_value(id) OVER (PARTITION BY shop) v FROM tills WHERE {chosen}",
            "SELECT shop k, (array_agg(id))[1] v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT k, a[1] v FROM (SELECT DISTINCT shop k, ARRAY[round(1, id % 9)] a FROM tills WHERE {chosen}) d",
            "SELECT shop k, (min(ARRAY[round(delta)]))[1] v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, sum(price::real) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, round(delta)::real v FROM tills WHERE {chosen} GROUP BY 1, 2",
            "SELECT shop k, max(round(delta)::real) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, stddev(price) v FROM tills WHERE {chosen} GROUP BY shop",
            "SELECT shop k, corr(price, delta) v FROM tills WHERE {chosen} GROUP BY shop");

    private static final List<String> USES = List.of(
            "SELECT count(*) FROM w x JOIN w y ON x.k = y.k AND x.v::text = y.v::text",
            "SELECT count(*) FROM w WHERE k < 0 OR (k, v::text) IN (SELECT k, v::text FROM w)",
            "SELECT count(*) FROM w x WHERE k >= 0 AND EXISTS (SELECT FROM w y WHERE y.k = x.k AND y.v::text = x.v::text)",
            "SELECT count(CASE WHEN k >= 0 THEN (SELECT k FROM w y WHERE y.k = x.k AND y.v::text = x.v::text) END) FROM w x",
            "SELECT sum((SELECT count(*) FROM bands WHERE low <= abs(v) + k + 5)) FROM w",
            "SELECT count(*) FROM (SELECT k, v::text FROM w EXCEPT SELECT k, v::text FROM w) d",
            "SELECT count(*) FROM bands WHERE CASE WHEN low > 0 THEN (SELECT max(k || ' ' || v) FROM w) END"
                    + " = CASE WHEN low < 2 THEN (SELECT max(k || ' ' || v) FROM w w2) END",
            "SELECT count(*) FROM (SELECT CASE WHEN low > 0 THEN (SELECT max(k || ' ' || v) FROM w) END FROM bands"
                    + " INTERSECT SELECT max(k || ' ' || v) FROM w) d",
            "SELECT count(*) FROM w x FULL JOIN w y ON x.k = y.k"
                    + " AND x.v::text = (SELECT v::text FROM w z WHERE z.k = y.k)");

    /** What is chosen can fail, or is correlated, or both. Either makes the planner rewrite the input. */
    private static final List<String> SETTINGS = List.of(
            "WITH w AS ({input}) {use};qty > 0",
            "WITH w AS ({input}) {use};price / qty > 0",
            "SELECT (WITH w AS ({input}) {use}) FROM bands b;qty = b.low + 1",
            "SELECT (WITH w AS ({input}) {use}) FROM bands b;qty = b.low + 1 AND price / qty > 0",
            "SELECT (WITH w AS ({input}) {use}) FROM bands b;qty > b.low",
            "SELECT (WITH w AS ({input}) {use}) FROM bands b WHERE " + RowByRowTest.TRUE_AT_SECOND_RUN
                    + ";qty > b.low");

    /** The binder repeats these subqueries, which PostgreSQL runs once. */
    private static final List<String> REPEATED = List.of(
            "SELECT count(*) FROM bands b WHERE (1, 1) <> (SELECT id % 2, 1 - id % 2"
                    + " FROM (SELECT id FROM tills WHERE price / qty > 0 LIMIT 1) d WHERE id >= -b.low) IS TRUE",
            "SELECT count(CASE (SELECT id % 2 FROM (SELECT id FROM tills WHERE price / qty > 0 LIMIT 1) d"
                    + " WHERE id >= -b.low) WHEN 0 THEN 0 WHEN 1 THEN 1 END) FROM bands b",
            "SELECT count(*) - count(x.low) + count(y.id) FROM bands x FULL JOIN (SELECT * FROM tills WHERE id < 20) y"
                    + " ON x.low = y.id * 0 AND (SELECT md5(sum(price)::text) FROM tills z WHERE z.shop = y.id) < '8'"
                    + " HAVING count(y.id) <> 20");

    @Test
    void everyUseOfAnInputSeesTheSameRows(Twins twins) throws SQLException {
        twins.load(Fixture.tables(twins.postgres(), TABLES), new Layout(12, 65_000));
        List<Query> queries = Stream.concat(
                        SETTINGS.stream().flatMap(UnrepeatableInputsTest::statements), REPEATED.stream())
                .map(Query::of)
                .toList();

        new Report("unrepeatable inputs", twins.compare(queries))
                .expect(Verdict.WRONG, 0)
                .expect(Verdict.SAME_ROWS, queries.size());
    }

    private static Stream<String> statements(String setting) {
        String frame = setting.substring(0, setting.indexOf(';'));
        String chosen = setting.substring(frame.length() + 1);
        return INPUTS.stream()
                .map(input -> frame.replace("{input}", input.replace("{chosen}", chosen)))
                .flatMap(statement -> USES.stream().map(use -> statement.replace("{use}", use)));
    }
}
