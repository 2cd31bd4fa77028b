package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Clients of one node that ask for a long answer, and then neither read it nor leave. The node may refuse or drop any of them. */
final class StalledClients {
    private static final int CLIENTS = 300;
    private static final int ONE_IN_IS_HTTP = 4;
    private static final int ROWS_READ = 100;
    private static final Duration BASELINE = Duration.ofSeconds(8);
    private static final Duration GAP = Duration.ofMillis(300);

    /**
     * Each is larger than a socket's buffers. The second keeps a hash table while it waits, and the third all its rows.
     * They come in this order, or the third would take all the memory before many of the others were let in.
     */
    private static final List<String> LONG_ANSWERS = List.of(
            "SELECT * FROM orders",
            "SELECT * FROM orders o JOIN suppliers s ON o.domain = s.domain",
            "SELECT * FROM orders ORDER BY amount_cents");

    /** Another client's. The usual joins need too little memory to miss any. */
    private static final String LARGE_QUERY = "SELECT count(*) FROM (SELECT DISTINCT * FROM orders) o";

    private final Node node;
    private final int number;
    private final Notebook notebook;
    private final RestClient rest;
    private final List<InputStream> answers = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();
    private int cursors;

    StalledClients(Node node, int number, Notebook notebook) {
        this.node = node;
        this.number = number;
        this.notebook = notebook;
        rest = node.rest().withTimeout(Flood.PATIENCE);
    }

    /** They come one at a time, so that they are no flood, for at most this long. Then they stay for half as long. */
    void stayFor(Duration length) {
        List<Event.Reply> before = runLargeQuery(BASELINE);
        long from = notebook.now();
        for (int client = 0; client < CLIENTS && notebook.now() < from + length.toNanos(); client++) {
            String sql = LONG_ANSWERS.get(client * LONG_ANSWERS.size() / CLIENTS);
            try {
                if (client % ONE_IN_IS_HTTP == 0) {
                    answers.add(rest.stream("/_sql", json(sql)));
                } else {
                    openCursor(sql);
                }
            } catch (SQLException | UncheckedIOException _) {
                // What matters is how the other clients fare.
            }
        }
        long stalled = notebook.now();
        System.out.printf(
                "%10s  %d of %d cursors lie idle, and %d HTTP answers unread%n",
                "", cursors, connections.size(), answers.size());
        List<Event.Reply> beside = runLargeQuery(length.dividedBy(2));
        notebook.add(new Event.StalledClients(from, stalled, notebook.now(), before, beside));
        hangUp();
    }

    private void openCursor(String sql) throws SQLException {
        Connection connection = node.connect();
        connections.add(connection);
        connection.setNetworkTimeout(Runnable::run, (int) Flood.PATIENCE.toMillis());
        Statement statement = connection.createStatement();
        statement.execute("SET cutline.cache = off");
        connection.setAutoCommit(false);
        statement.setFetchSize(ROWS_READ);
        statement.executeQuery(sql);
        cursors++;
    }

    private List<Event.Reply> runLargeQuery(Duration spell) {
        List<Event.Reply> replies = new ArrayList<>();
        for (long end = notebook.now() + spell.toNanos(); notebook.now() < end; notebook.sleep(GAP)) {
            long sent = notebook.now();
            RestClient.Response response = rest.attempt("POST", "/_sql", json(LARGE_QUERY));
            replies.add(new Event.Reply(
                    new Span(number, sent, notebook.now()),
                    response.ok() ? 1 : 0,
                    response.ok() ? Optional.empty() : Optional.of(response.toString())));
        }
        return replies;
    }

    private static String json(String sql) {
        return Json.write(Map.of("query", sql, "cache", false));
    }

    private void hangUp() {
        try {
            for (InputStream answer : answers) {
                answer.close();
            }
            for (Connection connection : connections) {
                connection.abort(Runnable::run);
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
