package io.cutline.acceptance.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.Type;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Gives each type a megabyte of blanks, digits, exponents and brackets, as a cast, a literal and a parameter of both protocols, on a
 * small heap. {@code EveryInputTest} gives the same to each function.
 */
class EveryTypeTest {
    private static final int MEGABYTE = 1 << 20;

    /** Done, a bad value, a form that is not supported, a limit, or a timeout. Never a bug, or a lost connection. */
    private static final String ACCEPTABLE = "ok|(22...|0A000|53200|54...|57014) .*";

    private record Text(String start, String filler, String end) {
        int count() {
            return MEGABYTE / filler.length();
        }

        String whole() {
            return start + filler.repeat(count()) + end;
        }

        String expression() {
            return "('%s' || repeat('%s', %d) || '%s')".formatted(start, filler, count(), end);
        }
    }

    private static final List<Text> TEXTS = List.of(
            new Text("1:1", " ", "x"),
            new Text("{1:1", " ", "x}"),
            new Text("", "1", ""),
            new Text("[", "1e9999,", "1]"),
            new Text("{", "1e9999,", "1}"),
            new Text("", "[({", ""),
            new Text("[", "[[]],", "[]]"),
            new Text("{\"" + "é".repeat(MEGABYTE / 8) + "\":1,", "\"a\":1,", "\"b\":1}"));

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(1).heap("400m").start();
    }

    /** A timeout answers the client, and only this shows that the work has stopped too. */
    @AfterEach
    void allMemoryIsGivenBack() {
        RestClient rest = cluster.rest(0);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> rest.get("/metrics").body().contains("\ncutline_memory_bytes{use=\"queries\"} 0.0"));
    }

    @ParameterizedTest
    @EnumSource(names = "UNKNOWN", mode = EnumSource.Mode.EXCLUDE)
    void oneLongValue(Type type) throws SQLException {
        String isNull = "::" + type.sqlName() + " IS NULL";
        try (Connection connection = connect()) {
            for (Text text : TEXTS) {
                List<String> outcomes = List.of(
                        outcome(connection, "SELECT " + text.expression() + isNull, List.of()),
                        outcome(connection, "SELECT '" + text.whole() + "'" + isNull, List.of()),
                        outcome(connection, "SELECT ?" + isNull, List.of(text.whole())));
                assertThat(outcomes).as(text.filler()).allMatch(outcome -> outcome.matches(ACCEPTABLE));
                assertThat(cluster.rest(0)
                                .sql("SELECT $1" + isNull, text.whole())
                                .status())
                        .as(text.filler())
                        .isBetween(200, 499);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NUMERIC", "NUMERIC_ARRAY", "JSON", "JSONB"})
    void manyShortValuesThatGrow(Type type) throws SQLException {
        List<String> values = IntStream.range(0, 5000)
                .mapToObj(_ -> type.isArray() ? "{1e131000}" : "1e131000")
                .toList();
        String all = values.stream()
                .map(_ -> "?::" + type.sqlName())
                .collect(Collectors.joining(", ", "SELECT coalesce(", ") IS NULL"));
        try (Connection connection = connect()) {
            assertThat(outcome(connection, all, values)).matches(ACCEPTABLE);
        }
    }

    private static Connection connect() throws SQLException {
        Connection connection = cluster.connect(0);
        connection.setNetworkTimeout(Runnable::run, (int) Duration.ofMinutes(1).toMillis());
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '5s'");
        }
        return connection;
    }

    private static String outcome(Connection connection, String query, List<String> parameters) {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int i = 0; i < parameters.size(); i++) {
                statement.setObject(i + 1, parameters.get(i), Types.OTHER);
            }
            statement.executeQuery().close();
            return "ok";
        } catch (SQLException e) {
            String message = e.getMessage().lines().findFirst().orElse("");
            return e.getSQLState() + " " + message.substring(0, Math.min(message.length(), 200));
        }
    }
}
