package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

@ExtendWith(SharedCluster.class)
class JdbcTest {
    private static final String JOIN =
            "SELECT count(*), sum(p.price) FROM parts p JOIN makers m ON p.maker = m.maker WHERE m.country = ? AND p.n < ?";

    private final LocalCluster cluster;
    private final Connection connection;

    JdbcTest(LocalCluster cluster) throws SQLException {
        this.cluster = cluster;
        connection = cluster.connect(2);
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    /** The driver starts with text, and turns to a named statement and binary at the fifth run. */
    @Test
    void everyTypeMakesTheRoundTripInBothFormats() throws SQLException {
        List<Object> values = List.of(
                true,
                (short) -3,
                70_000,
                Long.MIN_VALUE,
                0.1,
                new BigDecimal("-12345.06780"),
                "it's é😀",
                LocalDate.of(1969, 12, 31),
                LocalDateTime.of(2024, 2, 29, 1, 2, 3, 456_789_000),
                OffsetDateTime.parse("1999-12-31T23:59:59.5Z"));
        try (var statement =
                connection.prepareStatement("SELECT " + "?, ".repeat(values.size()) + "?, ?, ?::interval")) {
            for (int run = 0; run < 8; run++) {
                for (int i = 0; i < values.size(); i++) {
                    statement.setObject(i + 1, values.get(i));
                }
                statement.setFloat(values.size() + 1, 1.5f);
                statement.setNull(values.size() + 2, Types.INTEGER);
                statement.setString(values.size() + 3, "14 months 25 hours");
                ResultSet row = firstRow(statement.executeQuery());
                for (int i = 0; i < values.size(); i++) {
                    assertThat(row.getObject(i + 1, values.get(i).getClass())).isEqualTo(values.get(i));
                }
                assertThat(row.getFloat(values.size() + 1)).isEqualTo(1.5f);
                assertThat(row.getObject(values.size() + 2)).isNull();
                assertThat(row.getString(values.size() + 3)).isEqualTo("1 year 2 mons 25:00:00");
            }
        }
    }

    @Test
    void parameterTypesAreInferred() throws SQLException {
        try (var statement = connection.prepareStatement("SELECT n FROM parts WHERE added > ? AND price < ?")) {
            assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo("timestamptz");
            assertThat(statement.getParameterMetaData().getParameterTypeName(2)).isEqualTo("float8");
            assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo("int4");
        }
    }

    @Test
    void aCursorIsFetchedInPiecesBetweenOtherQueries() throws SQLException {
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(700);
            ResultSet rows = statement.executeQuery("SELECT n FROM parts ORDER BY n");
            for (int n = 0; n < SharedCluster.PARTS; n++) {
                assertThat(firstRow(rows).getInt(1)).isEqualTo(n);
                if (n % 1000 == 0) {
                    assertJoinIsRight(connection);
                }
            }
            assertThat(rows.next()).isFalse();
        }
        connection.commit();
    }

    @Test
    void theTimeBetweenFetchesIsNotTheStatements() throws Exception {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '5s'");
            statement.setFetchSize(700);
            ResultSet rows = statement.executeQuery("SELECT n FROM parts");
            Thread.sleep(Duration.ofMillis(5500));
            int count = 0;
            while (rows.next()) {
                count++;
            }
            assertThat(count).isEqualTo(SharedCluster.PARTS);
        }
    }

    @Test
    void anErrorHasAStateAPositionAndAHintAndFailsTheTransaction() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            var error = catchThrowableOfType(PSQLException.class, () -> statement.execute("SELECT nme FROM parts"))
                    .getServerErrorMessage();
            assertThat(error.getSQLState()).isEqualTo("42703");
            assertThat(error.getPosition()).isEqualTo(8);
            assertThat(error.getHint()).contains("name");
            assertThat(stateOf(statement, "SELECT 1")).isEqualTo("25P02");
        }
        connection.rollback();
        assertThat(connection.isValid(60)).isTrue();
        assertJoinIsRight(connection);
    }

    @Test
    void aRunningQueryIsCancelled() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            var state = CompletableFuture.supplyAsync(
                    () -> stateOf(statement, "SELECT count(*) FROM parts a, parts b, parts c WHERE a.n + b.n <> c.n"));
            await().atMost(Duration.ofSeconds(60)).until(() -> {
                connection.unwrap(PGConnection.class).cancelQuery();
                return state.isDone();
            });
            assertThat(state.join()).isEqualTo("57014");
        }
        assertJoinIsRight(connection);
    }

    @Test
    void deepNestingIsAnErrorAndNoMore() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            assertThat(stateOf(statement, "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000)))
                    .startsWith("54");
        }
        assertJoinIsRight(connection);
    }

    @Test
    void aThousandConnectionsAreOpenAtOnce() throws SQLException {
        List<Connection> all = new ArrayList<>();
        try {
            while (all.size() < 1000) {
                all.add(cluster.connect(0));
            }
            for (int i = 0; i < all.size(); i += 20) {
                assertJoinIsRight(all.get(i));
            }
        } finally {
            for (Connection each : all) {
                each.close();
            }
        }
    }

    /** The driver prepares it again only if the error names the routine that PostgreSQL's does. */
    @Test
    void aNamedStatementOutlivesANewField() throws SQLException {
        cluster.rest(2)
                .put("/growing", "{\"mappings\": {\"properties\": {\"a\": {\"type\": \"long\"}}}}")
                .require();
        try (var statement = connection.prepareStatement("SELECT * FROM growing")) {
            for (int run = 0; run < 6; run++) {
                statement.executeQuery().close();
            }
            cluster.rest(2)
                    .put("/growing/_mapping", "{\"properties\": {\"b\": {\"type\": \"long\"}}}")
                    .require();
            assertThat(statement.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
        } finally {
            cluster.rest(2).delete("/growing").require();
        }
    }

    private static void assertJoinIsRight(Connection connection) throws SQLException {
        try (var statement = connection.prepareStatement(JOIN)) {
            statement.setString(1, "FR");
            statement.setInt(2, 6);
            ResultSet row = firstRow(statement.executeQuery());
            assertThat(row.getLong(1)).isEqualTo(3);
            assertThat(row.getDouble(2)).isEqualTo(1.5 + 3.5 + 5.5);
        }
    }

    private static ResultSet firstRow(ResultSet rows) throws SQLException {
        assertThat(rows.next()).isTrue();
        return rows;
    }

    private static String stateOf(Statement statement, String failing) {
        return catchThrowableOfType(SQLException.class, () -> statement.execute(failing))
                .getSQLState();
    }

    @Test
    void aZeroByteIsRefusedOrEscapedAndNeverSent() throws SQLException, IOException {
        cluster.rest(0)
                .put("/labels", "{\"mappings\": {\"properties\": {\"label\": {\"type\": \"keyword\"}}}}")
                .require();
        cluster.rest(0)
                .put("/labels/_doc/1?refresh=wait_for", "{\"label\": \"box\\u0000red\"}")
                .require();
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        try (Statement statement = connection.createStatement()) {
            for (String value : List.of("label", "ARRAY[label]", "_source ->> 'label'")) {
                assertThatThrownBy(() -> statement.executeQuery("SELECT 1, " + value + " FROM labels"))
                        .hasMessageContaining("U+0000");
            }
            assertThatThrownBy(() -> copies.copyOut("COPY labels TO STDOUT (FORMAT csv)", new StringWriter()))
                    .hasMessageContaining("U+0000");
            ResultSet row = statement.executeQuery("SELECT to_json(label) FROM labels");
            assertThat(row.next()).isTrue();
            assertThat(row.getString(1)).isEqualTo("\"box\\u0000red\"");
        }
        StringWriter copied = new StringWriter();
        copies.copyOut("COPY labels TO STDOUT", copied);
        assertThat(copied).hasToString("box\\000red\n");
    }
}
