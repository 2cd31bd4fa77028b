package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** What cursors, savepoints and cancelling mean in a cluster that is being written to. */
@ExtendWith(SharedCluster.class)
class SessionsTest {
    private static final String ENDLESS = "SELECT sum(a.n % (b.n + c.n + 7)) FROM parts a, parts b, parts c";

    private final LocalCluster cluster;

    SessionsTest(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void aQueryIsFoundAndCancelledFromAnotherNode() throws SQLException {
        try (Connection victim = cluster.connect(0);
                Connection operator = cluster.connect(2)) {
            String pid = first(victim, "SELECT pg_backend_pid()");
            assertThat(pid)
                    .isEqualTo(
                            Integer.toString(victim.unwrap(PGConnection.class).getBackendPID()));
            assertThat(first(operator, "SELECT pg_cancel_backend(" + pid + ")")).isEqualTo("f");

            var outcome = CompletableFuture.supplyAsync(() -> first(victim, ENDLESS), Thread::startVirtualThread);
            String listed = "FROM pg_stat_activity WHERE pid = " + pid;
            while (!outcome.isDone()
                    && first(operator, "SELECT count(*) " + listed).equals("0")) {
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
            assertThat(first(operator, "SELECT node " + listed))
                    .isEqualTo(cluster.node(0).name());
            assertThat(first(operator, "SELECT pg_cancel_backend(pid) " + listed))
                    .isEqualTo("t");
            assertThat(outcome.join()).isEqualTo("57014");
            assertThat(first(victim, "SELECT 1")).isEqualTo("1");
        }
    }

    @Test
    void aCursorKeepsItsCutAndSoDoesATransactionThatRollsBackToASavepoint() throws SQLException {
        cluster.rest(0).put("/filling", "{}").require();
        String count = "SELECT count(*) FROM filling";
        try (Connection cursor = cluster.connect(1);
                Connection repeatable = cluster.connect(1)) {
            first(cursor, "SET cutline.freshness = latest; DECLARE c CURSOR WITH HOLD FOR " + count);
            first(repeatable, "SET cutline.freshness = latest; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s");
            assertThat(first(repeatable, count)).isEqualTo("0");
            assertThat(first(repeatable, "SELECT 1 / 0")).isEqualTo("22012");
            cluster.rest(0).put("/filling/_doc/1?refresh=wait_for", "{}").require();

            first(repeatable, "ROLLBACK TO s");
            assertThat(first(repeatable, count)).isEqualTo("0");
            assertThat(first(cursor, count)).isEqualTo("1");
            assertThat(first(cursor, "FETCH c")).isEqualTo("0");
        }
    }

    @Test
    void aDeclaredCursorThatIsLeftIdleIsCancelled() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            first(connection, "SET cutline.idle_cursor_timeout = 1");
            String outcome = "";
            for (int attempt = 0; attempt < 100 && outcome.isEmpty(); attempt++) {
                first(connection, "CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT n FROM parts");
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                outcome = first(connection, "MOVE ALL c");
            }
            assertThat(outcome).isEqualTo("57014");
            assertThat(first(connection, "FETCH c")).isEqualTo("57014");
        }
    }

    @Test
    void aBinaryCursorSendsBinaryRowsToASimpleQuery() throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            connection.unwrap(BaseConnection.class).getQueryExecutor().setPreferQueryMode(PreferQueryMode.SIMPLE);
            statement.execute("BEGIN; DECLARE c BINARY CURSOR FOR SELECT n FROM parts WHERE n = 258");
            ResultSet rows = statement.executeQuery("FETCH c");
            assertThat(rows.next()).isTrue();
            assertThat(rows.getMetaData().unwrap(PGResultSetMetaData.class).getFormat(1))
                    .isEqualTo(1);
            assertThat(rows.getInt(1)).isEqualTo(258);
        }
    }

    /** The first value, nothing, or a failure's SQLSTATE. */
    private static String first(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : "";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    @Test
    void aSessionIsEndedFromAnotherNodeAlsoWhileIdle() throws SQLException {
        try (Connection victim = cluster.connect(0);
                Connection operator = cluster.connect(2)) {
            String terminate = "SELECT pg_terminate_backend(" + first(victim, "SELECT pg_backend_pid()") + ")";
            assertThat(first(operator, terminate)).isEqualTo("t");
            await().until(() -> first(victim, "SELECT 1").startsWith("08"));
            await().until(() -> first(operator, terminate).equals("f"));
        }
    }

    @Test
    void anExportedSnapshotIsReadOnAnotherNode() throws SQLException {
        cluster.rest(0).put("/exported", "{}").require();
        cluster.rest(0).put("/exported/_doc/1?refresh=wait_for", "{}").require();
        String count = "SELECT count(*) FROM exported";
        try (Connection leader = cluster.connect(0);
                Connection worker = cluster.connect(1)) {
            first(leader, "SET cutline.freshness = latest; BEGIN ISOLATION LEVEL REPEATABLE READ");
            String adopt = "SET TRANSACTION SNAPSHOT '" + first(leader, "SELECT pg_export_snapshot()") + "'";
            cluster.rest(0).put("/exported/_doc/2?refresh=wait_for", "{}").require();

            first(worker, "SET cutline.freshness = latest; BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(first(worker, adopt)).isEmpty();
            assertThat(List.of(first(leader, count), first(worker, count))).containsOnly("1");
            assertThat(first(worker, adopt)).isEqualTo("25001");
            first(worker, "ROLLBACK; SET cutline.freshness = latest");
            assertThat(first(worker, count)).isEqualTo("2");
        }
    }

    @Test
    void costsAddUpByShapeOverAllNodes() throws SQLException {
        for (int node = 0; node < 3; node++) {
            try (Connection connection = cluster.connect(node)) {
                first(
                        connection,
                        "SELECT n AS costed FROM parts WHERE 10 / " + node + " > 0 AND 'secret' <> '' LIMIT 2");
            }
        }
        try (Connection connection = cluster.connect(1)) {
            await().untilAsserted(() -> assertThat(first(connection, """
 SELECT concat_ws(' ', calls, errors, rows, total_cpu_time > 0, query ~ 'secret') FROM pg_stat_statements WHERE query LIKE '%costed%'
 """)).isEqualTo("3 1 4 t f"));
        }
    }
}
