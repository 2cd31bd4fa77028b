package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The stories of promise 9. The usual clients go on beside each, and the judge looks at what they got. */
record Overloads(Rig rig, Notebook notebook, Duration length) {
    /** The 5 s in which the cluster must be well again, and as long again to see that it is. */
    private static final Duration AFTERMATH = Duration.ofSeconds(10);

    private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(2);
    private static final int STALLED_CLIENTS = 300;
    private static final int ONE_IN_IS_HTTP = 4;
    private static final int ROWS_READ = 100;

    /** Each is larger than a socket's buffers. The second keeps a hash table while it waits, and the third all its rows. */
    private static final List<String> LONG_ANSWERS = List.of(
            "SELECT * FROM orders",
            "SELECT * FROM orders o JOIN suppliers s ON o.domain = s.domain",
            "SELECT * FROM orders ORDER BY amount_cents");

    void floodWithQueries() {
        List<Integer> all = IntStream.range(0, cluster().nodes().size()).boxed().toList();
        note(new QueryFlood(cluster(), notebook).through(all, () -> notebook.sleep(length)));
        Recovery.awaitAndDelete(cluster().nodes(), 0, QueryFlood.INDEX);
    }

    void floodWithWrites() {
        var flood = new WriteFlood(cluster(), notebook);
        note(flood.during(() -> notebook.sleep(length)));
        Recovery.await(cluster().nodes(), List.of(WriteFlood.INDEX));
        flood.lookForMarkers();
        cluster().rest(0).delete("/" + WriteFlood.INDEX).require();
    }

    /** The flood ends only when the victim has its replicas back. Its rate is not judged, since a node is missing. */
    void wipeDuringFlood(int victim, List<Integer> others) {
        new QueryFlood(cluster(), notebook).through(others, () -> {
            cluster().kill(victim);
            cluster().wipeDisk(victim);
            cluster().startNode(victim);
            notebook.add(new Event.Trial(Promise.NO_COLLAPSE, "recoveries in a flood", 1, awaitGreen(victim)));
        });
        requireRunning();
        Recovery.awaitAndDelete(cluster().nodes(), 0, QueryFlood.INDEX);
    }

    private List<String> awaitGreen(int node) {
        try {
            cluster().rest(node).awaitGreen(RECOVERY_PATIENCE);
            return List.of();
        } catch (IllegalStateException e) {
            return List.of(e.getMessage());
        }
    }

    /** They come one at a time, so that they are no flood, and for no longer than they then stay. Any may be refused. */
    void stallClients(int node) {
        List<Runnable> hangUps = new ArrayList<>();
        long from = notebook.now();
        int tried = 0;
        for (; tried < STALLED_CLIENTS && notebook.now() < from + length.toNanos(); tried++) {
            String sql = LONG_ANSWERS.get(tried % LONG_ANSWERS.size());
            if (tried % ONE_IN_IS_HTTP == 0) {
                stallOverHttp(node, sql, hangUps);
            } else {
                stallCursor(node, sql, hangUps);
            }
        }
        long stalled = notebook.now();
        System.out.printf("%10s  %d clients have asked for a long answer, and read no more of it%n", "", tried);
        notebook.sleep(length.dividedBy(2));
        notebook.add(new Event.StalledClients(from, stalled, notebook.now()));
        hangUps.forEach(Runnable::run);
        requireRunning();
    }

    private void stallOverHttp(int node, String sql, List<Runnable> hangUps) {
        try {
            var answer = cluster().rest(node).withTimeout(Flood.PATIENCE).stream(
                    "/_sql", Json.write(Map.of("query", sql, "cache", false)));
            hangUps.add(() -> {
                try {
                    answer.close();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException _) {
            // What matters is how the other clients fare.
        }
    }

    private void stallCursor(int node, String sql, List<Runnable> hangUps) {
        try {
            Connection connection = cluster().connect(node);
            hangUps.add(() -> abort(connection));
            connection.setNetworkTimeout(Runnable::run, (int) Flood.PATIENCE.toMillis());
            Statement statement = connection.createStatement();
            statement.execute("SET cutline.cache = off");
            connection.setAutoCommit(false);
            statement.setFetchSize(ROWS_READ);
            statement.executeQuery(sql);
        } catch (SQLException _) {
            // As above.
        }
    }

    private static void abort(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void note(Event.Flood flood) {
        notebook.add(flood);
        notebook.clock().sleepUntil(flood.to() + AFTERMATH.toNanos());
        requireRunning();
    }

    private void requireRunning() {
        List<String> ended = IntStream.range(0, cluster().nodes().size())
                .filter(node -> !rig.isRunning(node))
                .mapToObj("node %d ended under overload"::formatted)
                .toList();
        notebook.add(new Event.Trial(Promise.NO_COLLAPSE, "overloads", 1, ended));
        if (!ended.isEmpty()) {
            throw new IllegalStateException(ended.getFirst());
        }
    }

    private LocalCluster cluster() {
        return rig.cluster();
    }
}
