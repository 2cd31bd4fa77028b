package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Batch;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.ColdStart;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.ReshapeChange;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.ViewChange;
import io.cutline.plan.algebra.Lists;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** What a session stands on: a catalog, cuts and timers that the test moves, and an engine that runs nothing. */
final class FakeNode implements MetadataView, Cuts, Engine, Transport, Scheduler {
    final List<Engine.Query> queries = new CopyOnWriteArrayList<>();
    final List<Wanted> wanted = new CopyOnWriteArrayList<>();
    /** Gets an element each time that a session begins to wait, for a cut or for rows. */
    final BlockingQueue<String> waits = new LinkedBlockingQueue<>();

    final MemoryPool pool = MemoryPool.withLimits(Map.of());
    final Memory memory = Memory.of(pool.child(MemoryUse.QUERIES));
    final Admission admission = new Admission("node", 1, this, _ -> QueueDelay.NONE, ColdStart.over());
    long queryBytes = Long.MAX_VALUE;
    final AtomicInteger leases = new AtomicInteger();
    final AtomicInteger executions = new AtomicInteger();
    Instant now = Instant.parse("2025-01-01T00:00:00Z");
    long nanoTime;
    Duration cpuOfAQuery = Duration.ZERO;
    boolean cutsStall;
    boolean rowsStall;
    boolean catalogLags;
    boolean assemblerLags;
    boolean leaseLapsed;
    CompletableFuture<Void> renewal = CompletableFuture.completedFuture(null);
    int leasesAwaited;
    Duration waitForLease = Duration.ZERO;
    boolean cutOff;
    /** Queries at cuts up to this one give so many rows, and then find that the shards have dropped it. */
    long lastDroppedCut;

    String explanation = "explanation";
    long bytesOfACursor;
    int rowsBeforeDrop;

    /** If not null, each query gives these. */
    Batch firstRows;

    Runnable whileAcquiring = () -> {};
    Runnable afterAcquiring = () -> {};
    Runnable whileBinding = () -> {};
    Runnable whileRunning = () -> {};

    private final Map<Runnable, Duration> timers = new ConcurrentHashMap<>();
    private ClusterState agreed = ClusterState.EMPTY;
    private ClusterState known = ClusterState.EMPTY;
    private long cutId = 100;

    FakeNode() {
        create("orders", "domain keyword, buyer_id long, status keyword, amount_cents long, created_at date");
        create(
                "suppliers",
                "domain keyword, name text, country keyword, rating double, category keyword, employees integer, verified boolean");
        create("buyers", "buyer_id long, region keyword, tier keyword");
    }

    @Override
    public MemoryPool pool() {
        return pool;
    }

    @Override
    public Admission admission() {
        return admission;
    }

    @Override
    public Memory newAccount() {
        return memory.forQuery(queryBytes, queryBytes);
    }

    SqlService service() {
        return new SqlService(this, this, this, this, this, () -> now);
    }

    CompletableFuture<Void> changeViews(List<ViewChange> changes) {
        agreed = SavedViews.change(agreed, changes).withVersion(agreed.version() + 1);
        known = catalogLags ? known : agreed;
        return CompletableFuture.completedFuture(null);
    }

    void create(String name, String fields) {
        put(name, new UUID(0, agreed.version()), fields);
    }

    void remap(String name, String fields) {
        put(name, agreed.indices().get(name).uuid(), fields);
    }

    void nameCut(String name, long id, String index) {
        var covered = new NamedCut.Covered(agreed.indices().get(index), List.of()).at(List.of(id));
        var cut = new NamedCut(
                name, new UUID(1, agreed.version()), NamedCut.Status.READY, id, agreed.version(), 0, List.of(covered));
        agreed = agreed.withNamedCuts(Lists.concat(agreed.namedCuts(), List.of(cut)))
                .withVersion(agreed.version() + 1);
        known = agreed;
    }

    void reshape(ReshapeChange change) {
        agreed = change.applyTo(agreed).withVersion(agreed.version() + 1);
        known = agreed;
    }

    void addNodes(String... names) {
        Map<String, NodeInfo> nodes = new TreeMap<>();
        List.of(names).forEach(name -> nodes.put(name, new NodeInfo(name, "", "", "", "", true, false)));
        agreed = new ClusterState(agreed.version() + 1, nodes, agreed.indices());
        known = agreed;
    }

    void replace(IndexInfo index) {
        change(indices -> indices.put(index.name(), index));
    }

    void drop(String name) {
        change(indices -> indices.remove(name));
    }

    /** Gives the alias to these indices, and takes it from the others. */
    void point(String alias, String... names) {
        change(indices -> indices.replaceAll((name, index) -> {
            Map<String, AliasWrites> aliases = new TreeMap<>(index.aliases());
            boolean named = List.of(names).contains(name);
            aliases.compute(alias, (_, _) -> named ? AliasWrites.IF_ALONE : null);
            return index.withAliases(aliases, named ? agreed.version() + 1 : index.aliasedIn());
        }));
    }

    private void put(String name, UUID uuid, String fields) {
        Mapping mapping = new Mapping(Arrays.stream(fields.split(", "))
                .map(field -> field.split(" "))
                .map(field -> new Mapping.Field(field[0], FieldType.valueOf(field[1].toUpperCase(Locale.ROOT))))
                .toList());
        change(indices ->
                indices.put(name, new IndexInfo(name, uuid, 0, true, IndexSettings.DEFAULT, mapping, List.of())));
    }

    private void change(Consumer<Map<String, IndexInfo>> edit) {
        Map<String, IndexInfo> indices = new TreeMap<>(agreed.indices());
        edit.accept(indices);
        agreed = new ClusterState(agreed.version() + 1, Map.of(), indices).withViews(agreed.views());
        known = catalogLags ? known : agreed;
    }

    /** Fires the timers that were set for no longer than this. */
    void pass(Duration time) {
        Map.copyOf(timers).forEach((task, delay) -> {
            if (delay.compareTo(time) <= 0 && timers.remove(task) != null) {
                task.run();
            }
        });
    }

    int timers() {
        return timers.size();
    }

    boolean holdsNothing() {
        return leases.get() == 0 && executions.get() == 0 && timers.isEmpty();
    }

    @Override
    public ClusterState state() {
        return known;
    }

    @Override
    public boolean holdsLease() {
        return !leaseLapsed;
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        if (leaseLapsed) {
            leasesAwaited++;
            nanoTime += waitForLease.toNanos();
        }
        if (leaseLapsed && cutOff) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("out of touch"));
        }
        return leaseLapsed ? renewal.thenCompose(_ -> sync()) : CompletableFuture.completedFuture(known);
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        if (leaseLapsed && cutOff) {
            return leased();
        }
        known = agreed;
        return CompletableFuture.completedFuture(known);
    }

    /** What the next checks of the clock come to. Later ones find it right. */
    final Queue<CompletableFuture<Boolean>> clockChecks = new ConcurrentLinkedQueue<>();

    @Override
    public OtherClocks.Check checkClock() {
        CompletableFuture<Boolean> outcome = clockChecks.poll();
        return outcome == null ? OtherClocks.Check.NONE : _ -> outcome;
    }

    @Override
    public Standing standingOf(IndexInfo index) {
        return Standing.UNKNOWN;
    }

    /** Each cut is newer than the last, and has its id for every sequence number. */
    @Override
    public CompletableFuture<CutLease> acquire(Wanted request) {
        wanted.add(request);
        if (cutsStall) {
            waits.add("cut");
            return new CompletableFuture<>();
        }
        whileAcquiring.run();
        Map<UUID, Cut.Numbers> numbers = new HashMap<>();
        cutId++;
        agreed.indices()
                .values()
                .forEach(index -> numbers.put(index.uuid(), new Cut.Numbers(index.epoch(), new long[] {cutId})));
        Cut cut = new Cut(
                cutId,
                numbers,
                (assemblerLags ? known : agreed).version(),
                List.of(),
                Optional.empty(),
                agreed.version());
        afterAcquiring.run();
        leases.incrementAndGet();
        return CompletableFuture.completedFuture(new CutLease() {
            @Override
            public Cut cut() {
                return cut;
            }

            @Override
            public long ageMillis() {
                return 7;
            }

            @Override
            public void close() {
                leases.decrementAndGet();
            }
        });
    }

    @Override
    public Execution start(Engine.Query query) {
        whileBinding.run();
        queries.add(query);
        executions.incrementAndGet();
        CompletableFuture<Optional<Batch>> rows =
                rowsStall ? new CompletableFuture<>() : CompletableFuture.completedFuture(Optional.empty());
        return new Execution() {
            private int given;

            @Override
            public Optional<Batch> next() {
                whileRunning.run();
                if (query.cut().id() > 0 && query.cut().id() <= lastDroppedCut) {
                    if (given++ < rowsBeforeDrop) {
                        return Optional.of(new Batch(1, List.of(Vector.of(Type.BIGINT, List.of(1L)))));
                    }
                    throw ErrorCode.CUT_UNAVAILABLE.error("no longer has the cut");
                }
                if (firstRows != null && given++ == 0) {
                    return Optional.of(firstRows);
                }
                if (!rows.isDone()) {
                    waits.add("rows");
                }
                return rows.join();
            }

            @Override
            public void unread(Batch last) {
                given--;
            }

            @Override
            public void cancel(CutlineException reason) {
                rows.completeExceptionally(reason);
            }

            @Override
            public long heldBytes() {
                return bytesOfACursor;
            }

            @Override
            public Stats stats() {
                return Stats.NONE.plusCpu(cpuOfAQuery.toNanos());
            }

            @Override
            public List<String> analysis() {
                return List.of("analysis");
            }

            @Override
            public void close() {
                executions.decrementAndGet();
            }
        };
    }

    @Override
    public List<String> explain(Engine.Query query) {
        whileBinding.run();
        return List.of(explanation);
    }

    @Override
    public String self() {
        return "node";
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("nobody answers"));
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {}

    @Override
    public long nanoTime() {
        return nanoTime;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        timers.put(task, delay);
        return () -> timers.remove(task);
    }
}
