package io.cutline.harness.peers;

import io.cutline.harness.workload.Query;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;

/** DuckDB in this process, or Cutline over its socket. */
record JdbcSession(Connection connection) implements Session {
    @Override
    public int run(String sql, List<List<String>> rows) {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? read(statement.getResultSet(), rows) : 0;
        } catch (SQLException e) {
            throw new IllegalStateException(sql, e);
        }
    }

    /** As the benchmark sends it. */
    void run(Query query, List<List<String>> rows) {
        try (PreparedStatement statement = connection.prepareStatement(query.sql())) {
            query.bind(statement);
            read(statement.executeQuery(), rows);
        } catch (SQLException e) {
            throw new IllegalStateException(query.inlined(), e);
        }
    }

    private static int read(ResultSet result, List<List<String>> rows) throws SQLException {
        int width = result.getMetaData().getColumnCount();
        int count = 0;
        for (; result.next(); count++) {
            if (rows != null) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= width; column++) {
                    row.add(spell(result.getObject(column)));
                }
                rows.add(row);
            }
        }
        return count;
    }

    private static String spell(Object value) {
        return switch (value) {
            case null -> "";
            case Timestamp time -> Long.toString(time.toInstant().toEpochMilli());
            default -> value.toString();
        };
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
