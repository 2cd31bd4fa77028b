package io.cutline.harness.load;

import io.cutline.harness.workload.QueryKind;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Clients that each read the first rows of an export, and then neither read on nor leave. */
public final class IdleCursors implements AutoCloseable {
    private static final int ROWS_READ = 100;

    private final List<Connection> connections = new ArrayList<>();

    /** Opens them one after another, on the nodes in turn, and says how many were refused. */
    public IdleCursors(List<Node> nodes, int count) {
        int refused = 0;
        for (int i = 0; i < count; i++) {
            try {
                open(nodes.get(i % nodes.size()));
            } catch (SQLException e) {
                if (refused++ == 0) {
                    System.out.println("A cursor failed: " + e.getMessage());
                }
            }
        }
        if (count > 0) {
            System.out.printf("%d of %d cursors lie idle%n", count - refused, count);
        }
    }

    private void open(Node node) throws SQLException {
        Connection connection = node.connect();
        connections.add(connection);
        Statement statement = connection.createStatement();
        statement.execute("SET cutline.cache = off");
        connection.setAutoCommit(false);
        statement.setFetchSize(ROWS_READ);
        statement.executeQuery(QueryKind.EXPORT.sql());
    }

    @Override
    public void close() {
        for (Connection connection : connections) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
