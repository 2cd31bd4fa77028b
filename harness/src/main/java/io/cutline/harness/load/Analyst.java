package io.cutline.harness.load;

import io.cutline.harness.history.Answer;
import io.cutline.harness.history.Digest;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Router;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;

/** One SQL connection, which moves to another node while its own is down. For one thread at a time. */
final class Analyst {
    private static final int EXPORT_FETCH_ROWS = 50_000;

    private final Router router;
    private final int number;
    private final QueryLoad.Settings settings;
    private volatile Connection connection;
    private int node;
    private boolean isAtNamedCut;

    /** @param done when the last row came */
    record Reply(Answer answer, long cutAgeMillis, long done) {}

    Analyst(Router router, int number, QueryLoad.Settings settings) {
        this.router = router;
        this.number = number;
        this.settings = settings;
    }

    /** The node that was last connected to, or tried. */
    int node() {
        return node;
    }

    boolean isConnected() {
        return connection != null;
    }

    /** Makes sure of a connection to the node that the router now chooses. */
    void connect() throws SQLException {
        int chosen = router.choose(number);
        if (isConnected() && chosen == node) {
            return;
        }
        disconnect();
        node = chosen;
        try {
            connection = router.node(node)
                    .connect(Map.of(
                            "loginTimeout",
                            "30",
                            "socketTimeout",
                            String.valueOf(QueryLoad.SILENCE_LIMIT.toSeconds())));
            set(connection, "cutline.cache = " + (settings.cache() ? "on" : "off") + "; SET TIME ZONE 'UTC'");
            isAtNamedCut = false;
        } catch (SQLException e) {
            giveUpNode();
            throw e;
        }
    }

    /** After a failure, {@link #isConnected} tells whether the node refused the query or went away. */
    Reply ask(Query query, boolean inPortions, Schedule clock) throws SQLException {
        if (!isConnected() || !router.isUp(node)) {
            connect();
        }
        Connection used = connection;
        try {
            if (isAtNamedCut != (query.kind() == QueryKind.MONTH_END)) {
                set(used, "cutline.cut = " + (isAtNamedCut ? "DEFAULT" : "'" + QueryMix.NAMED_CUT + "'"));
                isAtNamedCut = !isAtNamedCut;
            }
            // The driver fetches rows in portions only inside a transaction.
            used.setAutoCommit(!inPortions);
            Digest digest = execute(used, query);
            long done = clock.now();
            Cut cut = Cut.last(used);
            used.setAutoCommit(true);
            return new Reply(new Answer(query, cut.seqNos(), digest), cut.ageMillis(), done);
        } catch (SQLException e) {
            if (used.isClosed()) {
                giveUpNode();
            } else if (!used.getAutoCommit()) {
                used.rollback();
            }
            throw e;
        }
    }

    private static void set(Connection used, String setting) throws SQLException {
        try (Statement statement = used.createStatement()) {
            statement.execute("SET " + setting);
        }
    }

    private Digest execute(Connection used, Query query) throws SQLException {
        try (PreparedStatement statement = used.prepareStatement(settings.inline() ? query.inlined() : query.sql())) {
            if (!settings.inline()) {
                query.bind(statement);
            }
            statement.setFetchSize(EXPORT_FETCH_ROWS);
            try (ResultSet rows = statement.executeQuery()) {
                return Digest.of(rows, query.kind().isOrdered());
            }
        }
    }

    private void giveUpNode() {
        router.suspect(node);
        disconnect();
    }

    private void disconnect() {
        abort();
        connection = null;
    }

    /** Breaks the connection, and with it a query in flight. May be called from any thread. */
    void abort() {
        Connection open = connection;
        try {
            if (open != null) {
                open.abort(Runnable::run);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
