package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Event.Look;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient.Response;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** An index is deleted and made again, while clients go on using it through nodes that cannot hear of that. */
final class Recreation {
    private static final String INDEX = "check_recreated";
    private static final String COUNT_OLD = "SELECT count(*) FROM " + INDEX + " WHERE token = 0";
    private static final int OLD_DOCUMENTS = 50;
    private static final int NOT_FOUND = 404;
    private static final Duration GAP = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration AFTERMATH = Duration.ofSeconds(3);

    private final LocalCluster cluster;
    private final Notebook notebook;
    private final int shards;
    private final AtomicInteger numbers = new AtomicInteger();
    private final Queue<Look> reads = new ConcurrentLinkedQueue<>();
    private final Map<Key, Span> acknowledged = new ConcurrentHashMap<>();
    private volatile long gone;

    /** Makes the old index. */
    Recreation(LocalCluster cluster, Notebook notebook) {
        this.cluster = cluster;
        this.notebook = notebook;
        shards = 2 * cluster.nodes().size();
        Probes.createIndex(cluster.rest(0), INDEX, shards, 2);
        for (int number = 0; number < OLD_DOCUMENTS; number++) {
            cluster.rest(0).put(old(number).path(), "{\"token\": 0}").require();
        }
        Recovery.await(cluster.nodes(), List.of(INDEX));
    }

    /** Another node that holds a copy of one of this node's shards. */
    int partnerOf(int node) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> new Roles(cluster).copies(new Shard(INDEX, shard)))
                .filter(copies -> copies.contains(node))
                .flatMap(List::stream)
                .filter(other -> other != node)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(INDEX + " has no shard on node " + node));
    }

    /**
     * @param away the nodes that have just been cut off or paused
     * @param absence returns once it has brought them back. It can see whether the index has been made again
     */
    void run(List<Integer> away, int witness, Consumer<Future<Void>> absence) {
        List<Runnable> clients = new ArrayList<>();
        away.forEach(node -> clients.addAll(List.of(() -> get(node), () -> query(node), () -> write(node))));
        long began = notebook.now();
        CompletableFuture<Void> recreated = Threads.start(() -> recreate(witness, began + PATIENCE.toNanos()));
        Runnable spell = () -> {
            absence.accept(recreated);
            recreated.join();
            notebook.sleep(AFTERMATH);
        };
        Threads.repeatDuring(spell, GAP, clients);
        System.out.printf("%10s  without nodes %s, the deletion took %s%n", "", away, Span.seconds(gone - began));
        Recovery.await(cluster.nodes(), List.of(INDEX));
        List<Look> writes = new ArrayList<>();
        acknowledged.forEach((key, span) -> writes.add(new Look(span, key.toString(), exists(key, witness))));
        notebook.add(new Event.Deletion(gone, List.copyOf(reads), writes));
        Recovery.awaitAndDelete(cluster.nodes(), witness, INDEX);
    }

    /** A name that can be created again says that the old index is gone, as much as an answer to DELETE does. */
    private void recreate(int node, long deadline) {
        boolean created = false;
        while (!created && !deleted(node)) {
            created = create(node).ok();
            backOff(created, deadline);
        }
        gone = notebook.now();
        while (!created) {
            Response response = create(node);
            // An attempt that got no clear answer may have succeeded.
            created = response.ok() || response.body().contains("resource_already_exists");
            backOff(created, deadline);
        }
    }

    private void backOff(boolean done, long deadline) {
        if (notebook.now() > deadline) {
            throw new IllegalStateException(INDEX + " could not be deleted and made again in " + PATIENCE);
        }
        notebook.sleep(done ? Duration.ZERO : GAP);
    }

    private boolean deleted(int node) {
        Response response = cluster.rest(node).withTimeout(ADMIN_TIMEOUT).attempt("DELETE", "/" + INDEX, "");
        return response.ok() || response.status() == NOT_FOUND;
    }

    private Response create(int node) {
        return cluster.rest(node).withTimeout(ADMIN_TIMEOUT).attempt("PUT", "/" + INDEX, Probes.definition(shards, 2));
    }

    private void get(int node) {
        read(node, "GET", old(numbers.incrementAndGet() % OLD_DOCUMENTS).path(), "", _ -> true);
    }

    private void query(int node) {
        read(
                node,
                "POST",
                "/_sql",
                Json.write(Map.of("query", COUNT_OLD)),
                answer -> answer.json().requiredAt("/rows/0/0").asLong() > 0);
    }

    private void read(int node, String method, String path, String body, Predicate<Response> isOld) {
        long sent = notebook.now();
        Response response = cluster.rest(node).withTimeout(TIMEOUT).attempt(method, path, body);
        reads.add(new Look(
                new Span(node, sent, notebook.now()), method + " " + path, response.ok() && isOld.test(response)));
    }

    private void write(int node) {
        var key = new Key(INDEX, "new-" + numbers.incrementAndGet());
        long sent = notebook.now();
        if (cluster.rest(node)
                .withTimeout(TIMEOUT)
                .attempt("PUT", key.path(), "{\"token\": 1}")
                .ok()) {
            acknowledged.put(key, new Span(node, sent, notebook.now()));
        }
    }

    private boolean exists(Key key, int node) {
        Response response = cluster.rest(node).get(key.path());
        return response.status() != NOT_FOUND
                && response.require().required("found").asBoolean();
    }

    private static Key old(int number) {
        return new Key(INDEX, "old-" + number);
    }
}
