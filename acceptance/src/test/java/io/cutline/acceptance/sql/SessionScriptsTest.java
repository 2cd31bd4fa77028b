package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Cursors, savepoints and views: each statement of a script gives PostgreSQL's rows, count or error, by either protocol. */
@ExtendWith(Twins.Shared.class)
class SessionScriptsTest {
    @ParameterizedTest
    @EnumSource(
            value = PreferQueryMode.class,
            names = {"SIMPLE", "EXTENDED"})
    void everyStatementEqualsPostgres(PreferQueryMode protocol, Twins twins) throws SQLException, IOException {
        twins.load(
                Fixture.tables(twins.postgres(), "CREATE TABLE t AS SELECT n FROM generate_series(1, 3000) n"),
                Layout.ORDINARY);
        try (Connection ours = twins.connect();
                Connection theirs = twins.postgres().connect()) {
            for (Connection connection : List.of(ours, theirs)) {
                connection.unwrap(BaseConnection.class).getQueryExecutor().setPreferQueryMode(protocol);
            }
            for (String line : (Resources.read("sql/sessions.txt") + Resources.read("sql/views.txt"))
                    .lines()
                    .filter(text -> !text.startsWith("--"))
                    .toList()) {
                for (String sql : line.split("; ", -1)) {
                    if (sql.startsWith("unsupported ")) {
                        assertThat(run(ours, sql.substring("unsupported ".length())))
                                .as(sql)
                                .isEqualTo("error 0A000");
                    } else {
                        assertThat(run(ours, sql)).as("%s, in: %s", sql, line).isEqualTo(run(theirs, sql));
                    }
                }
            }
        }
    }

    private static String run(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return "count " + statement.getUpdateCount();
            }
            ResultSet rows = statement.getResultSet();
            StringJoiner text = new StringJoiner(" ", rows.getMetaData().getColumnName(1) + ": ", "");
            while (rows.next()) {
                text.add(rows.getString(1));
            }
            return text.toString();
        } catch (SQLException e) {
            return "error " + e.getSQLState();
        }
    }
}
