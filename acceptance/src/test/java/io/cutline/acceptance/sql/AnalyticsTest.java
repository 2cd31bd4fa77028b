package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGStatement;

/** What no comparison with PostgreSQL shows of arrays, windows and the like: where they run, and how they travel. */
@ExtendWith(Twins.Shared.class)
class AnalyticsTest {
    private static final int ROWS = 5000;

    @BeforeAll
    static void load(Twins twins) throws SQLException {
        List<List<Object>> rows = IntStream.range(0, ROWS)
                .mapToObj(i -> List.<Object>of(i, "k" + i, "c" + i % 3, i / 4.0))
                .toList();
        twins.load(
                List.of(Table.of("items", "id integer, code keyword, kind keyword, price double", rows)),
                new Layout(4, 65));
        twins.connect().close();
    }

    @Test
    void anArrayParameterIsLookedUpAsKeysPastTheCapOnTerms(Twins twins) {
        List<String> codes = IntStream.range(0, 200).mapToObj(i -> "k" + 7 * i).toList();
        JsonNode reply = twins.rest()
                .sql("SELECT count(*) FROM items WHERE code = ANY ($1)", codes)
                .require();
        assertThat(reply.get("rows").toString()).isEqualTo("[[200]]");
        assertThat(reply.at("/stats/docs_visited/items").asLong()).isLessThan(ROWS / 5);
    }

    @Test
    void workersSendLittleForRanksStatisticsAndGroupingSets(Twins twins) throws SQLException {
        assertThat(rowsSent(twins, "SELECT kind, price FROM items")).isEqualTo(ROWS);
        for (String query : List.of(
                "SELECT * FROM (SELECT kind, rank() OVER (PARTITION BY kind ORDER BY price) AS r FROM items) t WHERE r <= 3",
                "SELECT kind, stddev(price), variance(id), corr(price, id) FROM items GROUP BY kind",
                "SELECT kind, sum(price) FROM items GROUP BY ROLLUP (kind)",
                "SELECT max(p) FROM items, unnest(ARRAY[price, 1]) p")) {
            assertThat(rowsSent(twins, query)).as(query).isBetween(1L, ROWS / 25L);
        }
    }

    private static long rowsSent(Twins twins, String query) throws SQLException {
        try (Connection connection = twins.connect()) {
            var lines = (Answer.Rows) Query.of("EXPLAIN ANALYZE " + query).run(connection);
            return Pattern.compile("rows returned=([\\d,]+)")
                    .matcher(lines.rows().toString())
                    .results()
                    .mapToLong(found -> Long.parseLong(found.group(1).replace(",", "")))
                    .sum();
        }
    }

    @Test
    void theSourceIsJsonAndSoAreArraysOverHttp(Twins twins) {
        String query =
                "SELECT _source ->> 'code', _source -> 'code', _source ->> 'none', ARRAY[id, NULL], price::real, $1::text[] FROM items WHERE _source ->> 'id' = '2'";
        assertThat(twins.rest()
                        .sql(query, Arrays.asList("a\"\\", null))
                        .require()
                        .get("rows")
                        .toString())
                .isEqualTo("[[\"k2\",\"k2\",null,[2,null],0.5,[\"a\\\"\\\\\",null]]]");
    }

    @Test
    void arraysTravelInBinaryBothWays(Twins twins) throws SQLException {
        List<Object[]> arrays = List.of(
                new Long[] {1L, null},
                new String[] {"é", "", null},
                new Double[] {0.5},
                new Float[] {0.1f},
                new Integer[0]);
        try (Connection connection = twins.connect();
                PreparedStatement statement = connection.prepareStatement("SELECT ?, ?, ?, ?, ?")) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
            for (int i = 0; i < arrays.size(); i++) {
                statement.setObject(i + 1, arrays.get(i));
            }
            ResultSet row = statement.executeQuery();
            row.next();
            for (int i = 0; i < arrays.size(); i++) {
                assertThat((Object[]) row.getArray(i + 1).getArray()).isEqualTo(arrays.get(i));
                assertThat(row.getBytes(i + 1)).as("no opening brace").startsWith(0);
            }
        }
    }

    @Test
    void workWithoutEndCanBeCancelled(Twins twins) throws SQLException {
        try (Connection connection = twins.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '200ms'");
            for (String query : List.of(
                    "SELECT count(*) FROM generate_series(1, 9000000000000000000)",
                    "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n FROM t) SELECT count(*) FROM t",
                    "SELECT regexp_count(repeat('x', 1000000 + id), 'x*y|x') FROM items WHERE id = 1")) {
                assertThatThrownBy(() -> statement.execute(query))
                        .as(query)
                        .hasFieldOrPropertyWithValue("SQLState", "57014");
            }
        }
        // Less than a scan's own timeout, which could end its work too.
        await().atMost(Duration.ofSeconds(14))
                .until(() ->
                        twins.rest().get("/metrics").body().contains("\ncutline_memory_bytes{use=\"queries\"} 0.0"));
    }
}
