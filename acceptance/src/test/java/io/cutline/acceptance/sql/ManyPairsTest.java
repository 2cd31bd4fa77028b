package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join of the numbers has 40 billion pairs, and ends in time only if it tries few of them. */
class ManyPairsTest {
    private static final String NUMBERS = "WITH t AS (SELECT n, -n AS m FROM generate_series(1, 200000) n) ";

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(1).heap("1g").start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static long answer(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '60s'; SET cutline.max_queue_wait = 0");
            try (ResultSet rows = statement.executeQuery(sql)) {
                assertThat(rows.next()).isTrue();
                return rows.getLong(1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            399999 ; SELECT count(*) FROM (TABLE t LIMIT 200000) a JOIN t b ON a.n = b.n OR a.m = b.m OR a.n = b.n + 1
            399999 ; SELECT count(b.n) FROM t a LEFT JOIN t b ON b.n = ANY (ARRAY[a.n, NULL, a.n] || a.n + 1)
            200000 ; , u AS (SELECT 'user' || n || '@example.com' AS a, lpad(n::text, 10, '0') AS b FROM t) SELECT count(*) FROM (TABLE u ORDER BY b LIMIT 200000) x JOIN (TABLE u ORDER BY b LIMIT 200000) y ON x.a = y.a OR x.b = y.b
            5      ; SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.n = ANY (ARRAY[a.m] || a.n + 5))
            200007 ; SELECT count(*) FROM t a FULL JOIN t b ON a.n IN (b.m, b.n + 7) OR a.n IS NULL
            3      ; SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE (a.n = b.n + 3) IS NOT FALSE)
            199998 ; SELECT sum((SELECT count(*) FROM t a, t b WHERE a.n = t.n - 1 AND b.n = t.n + 1)) FROM t
            """)
    void aJoinWithoutAKeyTriesFewPairs(long expected, String query) throws SQLException {
        assertThat(answer(NUMBERS + query)).isEqualTo(expected);
    }

    @Test
    void anAlternativeKeepsItsGuard() throws SQLException {
        assertThat(answer("""
                WITH t AS (SELECT n, CASE WHEN n = 7 THEN 'NaN' ELSE n::text END AS price FROM generate_series(1, 300) n LIMIT 300)
                SELECT count(*) FROM t a JOIN t b ON a.n = b.n OR (b.price <> 'NaN' AND b.price::numeric = a.n)""")).isEqualTo(300);
    }
}
