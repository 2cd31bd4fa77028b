package io.cutline.harness.load;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates a profile's indices and fills them. */
public final class Loader {
    public static final int USUAL_TERM_CAP = 65_000;

    private static final int BULK_SIZE = 5_000;
    private static final int BULKS_PER_NODE = 3;

    /** One by one, 64 nodes took a minute. All at once, a thousand would be an overload. */
    private static final int NODES_ASKED_AT_ONCE = 8;

    private static final int TOO_MANY_REQUESTS = 429;
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration BACK_OFF = Duration.ofMillis(100);

    private final Router router;
    private final Dataset data;
    private final int termCap;
    private final Map<String, Integer> groups;
    private final RestClient rest;
    private final BulkClient bulks;

    public Loader(Router router, Dataset data) {
        this(router, data, USUAL_TERM_CAP);
    }

    /** @param termCap the indices' {@code max_terms_count} */
    public Loader(Router router, Dataset data, int termCap) {
        this(router, data, termCap, Map.of());
    }

    /** @param groups {@code number_of_groups} by index. Those that are left out get the default */
    public Loader(Router router, Dataset data, int termCap, Map<String, Integer> groups) {
        this.groups = groups;
        this.router = router;
        this.data = data;
        this.termCap = termCap;
        rest = router.node(0).rest();
        bulks = new BulkClient(router, PATIENCE);
    }

    /** Fails if one of the indices exists: it may be somebody's own. */
    public void createIndices(int replicas) {
        data.profile().tables().forEach(table -> create(table, replicas));
        rest.awaitGreen(PATIENCE);
    }

    /** @param progress is told, from many threads, how many documents are saved so far */
    public void load(int replicas, LongConsumer progress) {
        createIndices(replicas);
        var saved = new AtomicLong();
        for (Table table : data.profile().tables()) {
            fill(table, count -> progress.accept(saved.addAndGet(count)));
        }
        rest.post("/_refresh", "").require();
        for (Table table : data.profile().tables()) {
            long count = rest.get("/" + table.index() + "/_count")
                    .require()
                    .required("count")
                    .asLong();
            if (count != data.profile().documents(table)) {
                throw new IllegalStateException("%s has %d documents after the load, not %d"
                        .formatted(table.index(), count, data.profile().documents(table)));
            }
        }
    }

    /** Returns once every node has a cut with the whole load in it. Replay knows no earlier ones. */
    public void awaitCut() {
        String query = data.profile().tables().stream()
                .map(table -> "SELECT count(*) FROM " + table.index())
                .collect(Collectors.joining(" UNION ALL "));
        String request = Json.write(Map.of("query", query, "freshness", "latest"));
        Queue<Node> unasked = new ConcurrentLinkedQueue<>(router.nodes());
        Threads.runAll(Collections.nCopies(NODES_ASKED_AT_ONCE, () -> {
            for (Node node = unasked.poll(); node != null; node = unasked.poll()) {
                node.rest().post("/_sql", request).require();
            }
        }));
    }

    private void create(Table table, int replicas) {
        Map<String, Object> properties = new LinkedHashMap<>();
        table.fields().forEach(field -> properties.put(field.name(), Map.of("type", field.type())));
        Map<String, Object> settings = new LinkedHashMap<>(Map.of(
                "number_of_shards",
                data.profile().shards(table),
                "number_of_replicas",
                replicas,
                "max_terms_count",
                termCap));
        if (groups.containsKey(table.index())) {
            settings.put("number_of_groups", groups.get(table.index()));
        }
        rest.put(
                        "/" + table.index(),
                        Json.write(Map.of("settings", settings, "mappings", Map.of("properties", properties))))
                .require();
    }

    private void fill(Table table, LongConsumer saved) {
        int documents = data.profile().documents(table);
        var next = new AtomicInteger();
        Runnable sender = () -> {
            for (int from = next.getAndAdd(BULK_SIZE); from < documents; from = next.getAndAdd(BULK_SIZE)) {
                List<Write> writes = IntStream.range(from, Math.min(from + BULK_SIZE, documents))
                        .mapToObj(id -> data.document(table, id))
                        .toList();
                save(writes);
                saved.accept(writes.size());
            }
        };
        Threads.runAll(Collections.nCopies(BULKS_PER_NODE * router.nodes().size(), sender));
    }

    /** Sends again what was not saved, which is harmless while each id has only one version. */
    private void save(List<Write> writes) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        List<Write> pending = writes;
        while (true) {
            List<Outcome> outcomes =
                    bulks.send(Write.ndjson(pending), pending.size()).outcomes();
            List<Write> unsaved = new ArrayList<>();
            for (int i = 0; i < outcomes.size(); i++) {
                Outcome outcome = outcomes.get(i);
                if (!(outcome instanceof Outcome.Applied)) {
                    boolean hopeless =
                            outcome instanceof Outcome.Refused refused && refused.status() != TOO_MANY_REQUESTS;
                    if (hopeless || System.nanoTime() > deadline) {
                        throw new IllegalStateException(
                                "cannot load " + pending.get(i).path() + ": " + outcome);
                    }
                    unsaved.add(pending.get(i));
                }
            }
            if (unsaved.isEmpty()) {
                return;
            }
            pending = unsaved;
            LockSupport.parkNanos(BACK_OFF.toNanos());
        }
    }
}
