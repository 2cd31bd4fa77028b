package io.cutline.harness.load;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Three would keep only three cores of one large node busy. Small tables are done before that matters. */
    private static final int LEAST_BULKS_OF_LARGE_TABLE = 12;

    private static final int LARGE_TABLE = 1_000_000;

    /** Such a bulk is for one group, whose log is applied in order. */
    private static final int BULKS_TO_OWN_NODE = 6;

    /** A bulk may go to every group, so in a large cluster more would only queue. */
    private static final int MOST_BULKS = 48;

    private static final int NODES_ASKED = 8;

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
        // The smallest first, since a large index can then be placed round them.
        data.profile().tables().reversed().forEach(table -> create(table, replicas));
        rest.awaitGreen(PATIENCE);
    }

    /** @param progress is told, from many threads, how many documents are saved so far */
    public void load(int replicas, LongConsumer progress) {
        createIndices(replicas);
        fill(progress);
    }

    /** As {@link #load}, into indices that have just been made. */
    public void fill(LongConsumer progress) {
        var saved = new AtomicLong();
        for (Table table : data.profile().tables()) {
            fill(
                    table,
                    Routing.EVERY_ID,
                    Math.clamp(
                            (long) BULKS_PER_NODE * router.nodes().size(),
                            data.profile().documents(table) >= LARGE_TABLE ? LEAST_BULKS_OF_LARGE_TABLE : 1,
                            MOST_BULKS),
                    count -> progress.accept(saved.addAndGet(count)));
        }
        requireFull();
    }

    /** How many groups each index has now, or 0 from nodes that are too old to say. */
    public Map<String, Integer> currentGroups() {
        Map<String, Integer> counts = new LinkedHashMap<>();
        for (Table table : data.profile().tables()) {
            String index = "/" + table.index();
            counts.put(
                    table.index(),
                    rest.get(index + "/_settings")
                            .require()
                            .at(index + "/settings/index/current_groups")
                            .asInt());
        }
        return counts;
    }

    /** The name of the node that leads each shard. */
    public Map<Table, List<String>> leaders() {
        Map<Table, List<String>> leaders = new EnumMap<>(Table.class);
        for (Table table : data.profile().tables()) {
            leaders.put(
                    table,
                    rest.get("/_cat/shards/" + table.index() + "?format=json")
                            .require()
                            .valueStream()
                            .filter(replica ->
                                    replica.required("prirep").asText().equals("p"))
                            .sorted(Comparator.comparingInt(
                                    replica -> replica.required("shard").asInt()))
                            .map(replica -> replica.required("node").asText())
                            .toList());
            if (leaders.get(table).size() != data.profile().shards(table)) {
                throw new IllegalStateException("some shard of " + table.index() + " has no leader");
            }
        }
        return leaders;
    }

    /**
     * Loads the documents of the shards that one node leads, so that none need cross the network. With a loader for each node,
     * all given the same {@link #leaders}, the indices are filled.
     */
    public void fillShardsOf(String node, Map<Table, List<String>> leaders, LongConsumer progress) {
        var saved = new AtomicLong();
        for (Table table : data.profile().tables()) {
            List<String> byShard = leaders.get(table);
            var own = new BitSet();
            IntStream.range(0, byShard.size())
                    .filter(shard -> byShard.get(shard).equals(node))
                    .forEach(own::set);
            if (!own.isEmpty()) {
                fill(
                        table,
                        new Routing(byShard.size(), own),
                        BULKS_TO_OWN_NODE,
                        count -> progress.accept(saved.addAndGet(count)));
            }
        }
    }

    /** Names the cut that the mix reads, if it reads one. One that an earlier run or another generator named stays. */
    public void nameCutFor(QueryMix mix) {
        if (mix.kinds().contains(QueryKind.MONTH_END)) {
            String path = "/_cuts/" + QueryMix.NAMED_CUT;
            RestClient.Response named = rest.put(
                    path, Json.write(Map.of("indices", List.of(Table.ORDERS.index(), Table.SUPPLIERS.index()))));
            if (!named.ok() && !rest.get(path).ok()) {
                named.require();
            }
        }
    }

    /** Throws unless each index has as many documents as the profile says. */
    public void requireFull() {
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

    /**
     * Returns once every node has a cut with the whole load in it. Replay knows no earlier ones. A refresh sees to that, however many
     * nodes there are, and a few are then asked, to be sure that queries are answered.
     */
    public void awaitCut() {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (rest.post("/_refresh", "").require().at("/_shards/failed").asInt() > 0) {
            if (System.nanoTime() > deadline) {
                throw new IllegalStateException("no cut with the whole load reaches every node");
            }
        }
        String query = data.profile().tables().stream()
                .map(table -> "SELECT count(*) FROM " + table.index())
                .collect(Collectors.joining(" UNION ALL "));
        String request = Json.write(Map.of("query", query, "freshness", "latest"));
        Threads.runAll(router.nodes().stream()
                .limit(NODES_ASKED)
                .<Runnable>map(node -> () -> node.rest().post("/_sql", request).require())
                .toList());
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

    private void fill(Table table, Routing routing, int senders, LongConsumer saved) {
        long documents = data.profile().documents(table);
        long span = routing.span(BULK_SIZE);
        var next = new AtomicLong();
        Runnable sender = () -> {
            for (long from = next.getAndAdd(span); from < documents; from = next.getAndAdd(span)) {
                List<Write> writes = routing.idsIn(from, Math.min(from + span, documents))
                        .mapToObj(id -> data.document(table, id))
                        .toList();
                save(writes);
                saved.accept(writes.size());
            }
        };
        Threads.runAll(Collections.nCopies(senders, sender));
    }

    /** Sends again what was not saved, which is harmless while each id has only one version. */
    private void save(List<Write> writes) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        List<Write> pending = writes;
        while (!pending.isEmpty()) {
            List<Outcome> outcomes = bulks.outcomesIfAnyFailed(Write.ndjson(pending), pending.size());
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
