package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.harness.local.LocalCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** As in PostgreSQL, the statements of one message, and those before one Sync, are one transaction. */
@ExtendWith(SharedCluster.class)
@ParameterizedClass
@ValueSource(strings = {"simple", "extended"})
class ImplicitTransactionTest {
    private final Connection connection;

    ImplicitTransactionTest(String protocol, LocalCluster cluster) throws SQLException {
        // The driver would split a string into messages of its own, but for this mode.
        String mode = protocol.equals("simple") ? "extendedForPrepared" : protocol;
        connection = DriverManager.getConnection(cluster.node(0).jdbcUrl() + "&preferQueryMode=" + mode);
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    @Test
    void aLocalSettingHoldsToTheEnd() throws SQLException {
        assertThat(run("SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT timestamptz '2024-07-01 20:00Z'::date::text"))
                .containsExactly("2024-07-02");
        assertThat(run("SHOW TIME ZONE")).doesNotContain("Asia/Tokyo");
    }

    @Test
    void aFailureUndoesWhatWasSetSinceTheLastCommit() throws SQLException {
        assertThatThrownBy(() -> run("SET my.a = 1; SET my.b = 1; COMMIT; SET my.b = 2; SELECT 1 / 0"))
                .hasMessageContaining("division by zero");
        assertThat(run("SHOW my.a; SHOW my.b")).containsExactly("1", "1");
    }

    @Test
    void beginTakesInWhatCameBeforeIt() throws SQLException {
        run("SET my.a = 1");
        assertThat(run("SET my.a = 2; BEGIN; SHOW my.a")).containsExactly("2");
        assertThat(run("ROLLBACK; SHOW my.a")).containsExactly("1");
    }

    @Test
    void repeatableReadHoldsOneCutAndOneTime() throws SQLException {
        run("SET cutline.freshness = latest");
        String look = "SELECT now() || ' ' || count(*) FROM parts; SHOW cutline.last_cut;";
        List<String> seen = run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;" + look.repeat(3)).stream()
                .map(text -> text.replaceFirst("\"age_ms\": ?\\d+", ""))
                .toList();
        assertThat(seen.stream().distinct()).hasSize(2);
        assertThat(run("SHOW transaction_isolation")).containsExactly("read committed");
    }

    /** The first value of each result. */
    private List<String> run(String statements) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            for (boolean rows = statement.execute(statements);
                    rows || statement.getUpdateCount() >= 0;
                    rows = statement.getMoreResults()) {
                ResultSet result = statement.getResultSet();
                if (rows && result.next()) {
                    values.add(result.getString(1));
                }
            }
        }
        return values;
    }
}
