package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.Traffic;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The real dispatcher against model workers. A model shard has a few key batches of a few numbered rows, and a worker
 * serves a random amount of it, or refuses it.
 */
final class SimulatedScans {
    static final List<String> WORKERS = List.of("n0", "n1", "n2", "n3", "n4", "n5");
    static final int SHARDS = 24;
    private static final int BATCHES = 2;
    private static final int ROWS_PER_BATCH = 3;
    static final List<Long> ALL_ROWS = allRows(SHARDS);

    /** A scan that has ended, with its rows in rising order, or its failure. */
    record Result(List<Long> rows, Optional<CutlineException> failure, Duration took, long endNanos, Traffic traffic) {}

    final Simulation sim;
    final MetadataView catalog = new MetadataView() {
        @Override
        public ClusterState state() {
            return known;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(known);
        }
    };

    final List<Result> results = new ArrayList<>();
    final Memory memory = Memory.ofNode(Long.MAX_VALUE);
    final Map<String, Integer> requestsByNode = new TreeMap<>();
    final Map<String, ScanReply.Reason> refusing = new HashMap<>();
    final Set<String> overloaded = new HashSet<>();
    /** Workers that lack a projection. They decline what they may, and count the rest. */
    final Map<String, Integer> servedWithoutProjection = new HashMap<>();

    /** How many more requests a worker takes {@link #coldness} longer over, as one does that has just started. */
    final Map<String, Integer> coldRequests = new HashMap<>();

    /** How many requests nodes have made of themselves. */
    int ownRequests;

    Duration coldness = Duration.ofMillis(80);
    /** The chance that a worker stops after each row, and that it has dropped a fragment that it kept. */
    double fickleness;
    /** So many of the next requests are never answered, by nodes that answer all else. */
    int requestsToLose;
    /** A planted bug: workers leave out the last write of the cut. */
    boolean rewindsTooFar;

    /** If present, each worker has one core, and refuses a request that would wait longer than this for it. */
    Optional<Duration> longestQueue = Optional.empty();

    Duration serviceTime = Duration.ofMillis(2);

    // As in a job.
    boolean byJoinIndex;
    long replyBytes;
    List<Step> merge = List.of();

    private final Map<String, Long> freeFromNanos = new HashMap<>();
    private IndexInfo index;
    private ClusterState known;
    private final Branching branching;
    private final Map<String, ExchangeManager> dispatchers = new HashMap<>();
    private final Map<String, Memory> relayMemory = new HashMap<>();
    private final Map<String, ExchangeManager.LocalWorker> localWorkers = new HashMap<>();
    private final long relayPageBytes;
    private int started;

    SimulatedScans(long seed) {
        this(seed, Branching.FLAT);
    }

    SimulatedScans(long seed, Branching branching) {
        this(
                seed,
                branching,
                WORKERS,
                IntStream.range(0, SHARDS / 2)
                        .mapToObj(group ->
                                new GroupInfo(new UUID(1, group), 2 * group, 2, members(group), members(group)))
                        .toList());
    }

    SimulatedScans(long seed, Branching branching, List<String> workers, List<GroupInfo> groups) {
        sim = new Simulation(seed);
        this.branching = branching;
        relayPageBytes = seed % 2 == 0 ? 1 << 20 : 100;
        place(groups);
        workers.forEach(this::startWorker);
        startExchanges(sim.start("coordinator"));
    }

    /** From now on workers hold these groups, and refuse the shards of any other. */
    void place(List<GroupInfo> groups) {
        int shards = groups.stream().mapToInt(GroupInfo::shardCount).sum();
        index = new IndexInfo(
                "orders", new UUID(0, 0), 0, true, new IndexSettings(shards, 2, 10), Mapping.EMPTY, groups);
        known = new ClusterState(1, Map.of(), Map.of(index.name(), index));
    }

    /** Lists every worker with one core, so that many of them use the sparing timings. */
    void makeNodesSmall() {
        Map<String, NodeInfo> nodes = new TreeMap<>();
        for (String name : localWorkers.keySet()) {
            nodes.put(name, new NodeInfo(name, "", "", "", "", true, false, new NodeTraits(1, true, true)));
        }
        known = new ClusterState(2, nodes, known.indices());
        dispatchers.values().forEach(exchanges -> exchanges.health.see(known));
    }

    List<GroupInfo> groups() {
        return index.groups();
    }

    static List<Long> allRows(int shards) {
        return LongStream.range(0, (long) shards * BATCHES * ROWS_PER_BATCH)
                .boxed()
                .toList();
    }

    long heldByRelays() {
        return relayMemory.values().stream().mapToLong(Memory::used).sum();
    }

    private ExchangeManager startExchanges(SimNode node) {

        var exchanges = new ExchangeManager(new PeerHealth(node, node), node, catalog, branching, (_, _, _) -> {});
        dispatchers.put(node.self(), exchanges);
        return exchanges;
    }

    static List<String> members(int group) {
        return IntStream.range(group, group + 3)
                .mapToObj(i -> WORKERS.get(i % 6))
                .toList();
    }

    ExchangeManager exchangesOf(String name) {
        return dispatchers.get(name);
    }

    SimNode node(String name) {
        return sim.node(name).orElseThrow();
    }

    void startWorker(String name) {
        SimNode node = sim.start(name);
        Set<UUID> kept = new HashSet<>();
        Transport.Handler<ScanRequest, ScanReply> handler = (_, request) -> {
            requestsByNode.merge(name, 1, Integer::sum);
            CompletableFuture<ScanReply> reply = new CompletableFuture<>();
            if (requestsToLose > 0) {
                requestsToLose--;
                return reply;
            }
            boolean forgotten = request.fragment().isEmpty() && (!kept.contains(request.scan()) || fickle());
            kept.add(request.scan());
            boolean cold = coldRequests.merge(name, -1, Integer::sum) >= 0;
            Duration wait = Duration.ofNanos(Math.max(0, freeFromNanos.getOrDefault(name, 0L) - sim.nowNanos()));
            if (overloaded.contains(name) || wait.compareTo(longestQueue.orElse(wait)) > 0) {
                return CompletableFuture.failedFuture(ErrorCode.OVERLOADED.error("its queue is full"));
            }
            if (longestQueue.isPresent()) {
                freeFromNanos.put(name, sim.nowNanos() + wait.plus(serviceTime).toNanos());
            }
            node.schedule(
                    wait.plus(serviceTime).plus(cold ? coldness : Duration.ZERO),
                    () -> reply.complete(forgotten ? new ScanReply.Forgotten() : page(name, request, wait)));
            return reply;
        };

        node.serve(WorkerCalls.SCAN, handler);
        node.serve(WorkerCalls.BULK_SCAN, handler);
        node.serve(WorkerCalls.RELEASE, (_, _) -> CompletableFuture.completedFuture(Rpc.Empty.INSTANCE));
        Memory own = Memory.ofNode(Long.MAX_VALUE);
        relayMemory.put(name, own);
        localWorkers.put(name, request -> {
            ownRequests++;
            return handler.handle(name, request);
        });
        ExchangeManager exchanges = startExchanges(node);
        if (!branching.equals(Branching.FLAT)) {
            new Relay(exchanges, localWorkers.get(name), node, own::part, relayPageBytes).serve();
        }
    }

    private boolean fickle() {
        return sim.random().nextDouble() < fickleness;
    }

    private boolean fickleTwice() {
        boolean once = fickle();
        return once && fickle();
    }

    private ScanReply page(String node, ScanRequest request, Duration wait) {
        List<Long> rows = new ArrayList<>();
        List<ShardCursor> remaining = new ArrayList<>();
        List<ScanReply.Refusal> refusals = new ArrayList<>();
        for (ShardCursor cursor : request.cursors()) {
            if (!index.groupOf(cursor.shard()).readers().contains(node)) {
                refusals.add(new ScanReply.Refusal(cursor.shard(), ScanReply.Reason.NO_TRUSTED_REPLICA));
                remaining.add(cursor);
                continue;
            }
            if (servedWithoutProjection.containsKey(node) && request.mayDecline()) {
                refusals.add(new ScanReply.Refusal(cursor.shard(), ScanReply.Reason.COLD));
                remaining.add(cursor);
                continue;
            }
            servedWithoutProjection.computeIfPresent(node, (_, shards) -> shards + 1);
            if (refusing.containsKey(node) || fickleTwice()) {
                refusals.add(
                        new ScanReply.Refusal(cursor.shard(), refusing.getOrDefault(node, ScanReply.Reason.BEHIND)));
                remaining.add(cursor);
                continue;
            }
            int next = cursor.batch() * ROWS_PER_BATCH + (int) cursor.afterSeqNo() + 1;
            while (next < BATCHES * ROWS_PER_BATCH && !fickle()) {
                if (next % ROWS_PER_BATCH
                        <= (rewindsTooFar ? Math.max(-1, cursor.cutSeqNo() - 1) : cursor.cutSeqNo())) {
                    rows.add((long) cursor.shard() * BATCHES * ROWS_PER_BATCH + next);
                }
                next++;
            }
            if (next < BATCHES * ROWS_PER_BATCH) {
                remaining.add(new ShardCursor(
                        cursor.shard(), cursor.cutSeqNo(), next / ROWS_PER_BATCH, next % ROWS_PER_BATCH - 1));
            }
        }
        Collections.shuffle(remaining, sim.random());
        Batch batch = new Batch(rows.size(), List.of(Vector.of(Type.BIGINT, rows)));
        Packed packed = Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of(batch)));
        return new ScanReply.Page(
                packed,
                remaining,
                refusals,
                false,
                new ScanReply.Work(
                        rows.size(), wait.plus(serviceTime).toNanos(), serviceTime.toNanos(), QueueDelay.NONE));
    }

    /** Starts a scan at each interval, and runs until the last has begun. */
    void load(int count, Duration interval) {
        load(count, interval, () -> "coordinator");
    }

    void load(int count, Duration interval, Supplier<String> coordinators) {
        for (int i = 0; i < count; i++) {
            started++;
            SimNode coordinator = node(coordinators.get());
            coordinator.execute(() -> scan(coordinator));
            sim.run(interval);
        }
    }

    /** Keeps this many scans running, as that many clients would. */
    void loadFrom(int clients, Duration time, Supplier<String> coordinators) {
        for (long endNanos = sim.nowNanos() + time.toNanos(); sim.nowNanos() < endNanos; ) {
            load(clients - (started - results.size()), Duration.ZERO, coordinators);
            sim.run(Duration.ofMillis(1));
        }
    }

    /** Waits for the scans under way, and gives the results since the last call. */
    List<Result> finish() {
        assertThat(sim.runUntil(() -> results.size() == started, Duration.ofMinutes(30)))
                .as("every scan ends")
                .isTrue();
        List<Result> ended = List.copyOf(results);
        results.clear();
        started = 0;
        return ended;
    }

    private void scan(SimNode coordinator) {
        List<ShardCursor> cursors = IntStream.range(0, index.settings().shards())
                .mapToObj(shard -> ShardCursor.start(shard, ROWS_PER_BATCH - 1))
                .toList();
        Packed fragment = Packed.of(Codec.of(String.class), "fragment");
        UUID id = new UUID(sim.random().nextLong(), sim.random().nextLong());
        var job = new ExchangeManager.Job(
                id,
                index,
                cursors,
                fragment,
                false,
                0,
                merge,
                Optional.empty(),
                byJoinIndex,
                replyBytes,
                List.of(),
                () -> 0);

        ExchangeManager.LocalWorker local = localWorkers.getOrDefault(coordinator.self(), _ -> {
            throw new AssertionError("the coordinator holds no shard");
        });
        read(
                coordinator,
                dispatchers.get(coordinator.self()).open(job, local, memory),
                new ArrayList<>(),
                sim.nowNanos());
    }

    private void read(SimNode coordinator, Exchange<Packed> exchange, List<Long> rows, long startNanos) {
        exchange.next().whenComplete((page, failure) -> {
            if (failure == null && page.isPresent()) {
                for (Batch batch : page.get().unpack(ScanReply.Rows.class).batches()) {
                    Arrays.stream(((LongVector) batch.column(0)).values()).forEach(rows::add);
                }
                // A reader that is slow lets pages pile up, and holds back new requests.
                coordinator.schedule(
                        Duration.ofMillis(fickle() ? 30 : 0), () -> read(coordinator, exchange, rows, startNanos));
            } else {
                exchange.close();
                results.add(new Result(
                        rows.stream().sorted().toList(),
                        Optional.ofNullable(failure).map(CutlineException::of),
                        Duration.ofNanos(sim.nowNanos() - startNanos),
                        sim.nowNanos(),
                        exchange.traffic()));
            }
        });
    }
}
