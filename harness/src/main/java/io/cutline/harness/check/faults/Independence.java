package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Stories that show what a shard can do without. An index with no replicas loses every copy of a shard with one node,
 * while the other indices keep their majorities.
 */
record Independence(LocalCluster cluster, Notebook notebook, Duration length) {
    private static final String INDEX = "check_unreplicated";
    private static final int SHARDS_PER_NODE = 2;
    private static final int DOCUMENTS = 100;
    private static final Duration BASELINE = Duration.ofSeconds(5);
    private static final Duration WRITE_GAP = Duration.ofMillis(100);

    /** A write lease of 60 s counts from the last poll that was answered, which may have been sent a moment before the fault. */
    private static final Duration LEASE_SURELY_HOLDS = Duration.ofSeconds(58);

    private static final Duration LEASE_HAS_LAPSED = Duration.ofSeconds(60);

    /** A query that needs the lost shard fails and names it, and the index's other shards take writes. */
    void loseShard(int victim, int witness) {
        Map<Integer, Key> keys = createIndex();
        cluster.kill(victim);
        query(witness);
        notebook.sleep(length);
        query(witness);
        write(witness, keys.get(witness), "writes beside a lost shard");
        cluster.startNode(victim);
        dropIndex(witness);
    }

    /** With one node left there is no metadata majority and no new cut. That node's own shard needs neither, until its lease lapses. */
    void leaveAlone(int survivor, List<Integer> others) {
        Key key = createIndex().get(survivor);
        Runnable write = () -> write(survivor, key, "writes to the last node");
        long leasedUntil = notebook.now() + LEASE_SURELY_HOLDS.toNanos();
        others.forEach(cluster::kill);
        long aloneUntil = notebook.now() + length.toNanos();
        Threads.repeatDuring(
                () -> notebook.clock().sleepUntil(Math.min(aloneUntil, leasedUntil)), WRITE_GAP, List.of(write));
        notebook.clock().sleepUntil(aloneUntil);
        if (length.compareTo(LEASE_HAS_LAPSED) >= 0) {
            RestClient.Response response = cluster.rest(survivor).attempt("PUT", key.path(), "{}");
            notebook.add(new Event.WriteWithoutLease(response.status(), response.body()));
        }
        others.forEach(cluster::startNode);
        dropIndex(survivor);
    }

    /** Every node saves writes while a query runs that would take hours. */
    void queryHeavily(int node) {
        Map<Integer, Key> keys = createIndex();
        try (Connection connection = cluster.connect(node);
                Statement statement = connection.createStatement()) {
            CompletableFuture<Void> query = Threads.start(() -> crossJoin(statement));
            notebook.sleep(length);
            keys.values().forEach(key -> write(node, key, "writes beside an endless query"));
            statement.cancel();
            query.join();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        dropIndex(node);
    }

    /** Times writes that need only the node that they are sent to, before another node is harmed and while it is. */
    void timeWrites(int victim, Runnable harm) {
        Map<Integer, Key> keys = createIndex();
        keys.remove(victim);
        List<Span> before = writeDuring(keys, () -> notebook.sleep(BASELINE));
        List<Span> during = writeDuring(keys, harm);
        notebook.add(new Event.WriteTimes(victim, before, during));
        dropIndex(victim);
    }

    /** At a steady rate whatever the answers, so that a slow spell has its share of the writes. */
    private List<Span> writeDuring(Map<Integer, Key> keys, Runnable spell) {
        Queue<Span> spans = new ConcurrentLinkedQueue<>();
        Threads.repeatDuring(
                spell,
                WRITE_GAP,
                keys.entrySet().stream()
                        .<Runnable>map(own -> () -> {
                            long sent = notebook.now();
                            write(own.getKey(), own.getValue(), "writes beside a slow node");
                            spans.add(new Span(own.getKey(), sent, notebook.now()));
                        })
                        .toList());
        return List.copyOf(spans);
    }

    private static void crossJoin(Statement statement) {
        try {
            statement.execute("SELECT count(*) FROM orders a, orders b, " + INDEX
                    + " c WHERE a.amount_cents + c._seq_no < b.amount_cents");
        } catch (SQLException e) {
            System.out.printf("%10s  the query ended with %s %s%n", "", e.getSQLState(), e.getMessage());
        }
    }

    /** Gives, for each node, a document that it holds. */
    private Map<Integer, Key> createIndex() {
        RestClient rest = cluster.rest(0);
        Probes.createIndex(rest, INDEX, SHARDS_PER_NODE * cluster.nodes().size(), 0);
        Map<Integer, Key> byShard = new HashMap<>();
        for (int id = 0; id < DOCUMENTS; id++) {
            var key = new Key(INDEX, String.valueOf(id));
            byShard.put(rest.put(key.path(), "{}").require().required("_shard").asInt(), key);
        }
        Recovery.await(cluster.nodes(), List.of(INDEX));
        Map<Integer, Key> byNode = new HashMap<>();
        byShard.forEach((shard, key) ->
                byNode.put(new Roles(cluster).copies(new Shard(INDEX, shard)).getFirst(), key));
        if (byNode.size() < cluster.nodes().size()) {
            throw new IllegalStateException(INDEX + " has shards only on nodes " + byNode.keySet());
        }
        return byNode;
    }

    private void dropIndex(int node) {
        Recovery.awaitAndDelete(cluster.nodes(), node, INDEX);
    }

    private void query(int node) {
        long sent = notebook.now();
        RestClient.Response response = cluster.rest(node).sql("SELECT _id FROM " + INDEX);
        notebook.add(new Event.LostShardQuery(
                new Span(node, sent, notebook.now()), INDEX, response.status(), response.body()));
    }

    private void write(int node, Key key, String situation) {
        RestClient.Response response = cluster.rest(node).attempt("PUT", key.path(), "{}");
        notebook.add(new Event.WriteAlone(situation, response.status(), response.body()));
    }
}
