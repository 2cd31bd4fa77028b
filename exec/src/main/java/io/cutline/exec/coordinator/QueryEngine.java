package io.cutline.exec.coordinator;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.IdleHolder;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.ColdStart;
import io.cutline.exec.admission.Permit;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.spill.SpillFolder;
import io.cutline.exec.task.Worker;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.Binding;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.PhysicalPlanner;
import io.cutline.shard.ShardStore;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A node's join engine: the coordinator of its own queries, and a worker for every node's. */
public final class QueryEngine implements Engine, AutoCloseable {
    /**
     * This node's place in the cluster.
     *
     * @param makeDiskRoom gives up files that the node can spare, until so many bytes are free
     * @param newestCut gives an index's sequence numbers in it, without waiting
     */
    public record Host(
            PeerHealth health,
            Scheduler scheduler,
            MetadataView catalog,
            LocalShards shards,
            ShardStore store,
            Path spillFolder,
            LongConsumer makeDiskRoom,
            Function<IndexInfo, Optional<long[]>> newestCut) {
        /** For a node that has no files to spare, and hears of cuts only from queries. */
        public Host(
                PeerHealth health,
                Scheduler scheduler,
                MetadataView catalog,
                LocalShards shards,
                ShardStore store,
                Path spillFolder) {
            this(health, scheduler, catalog, shards, store, spillFolder, _ -> {}, _ -> Optional.empty());
        }

        public Transport transport() {
            return health.transport();
        }
    }

    private static final Duration LOOK_AT_NODES_EVERY = Duration.ofSeconds(1);

    private final Coordinator coordinator;
    private final MemoryPool pool;
    private final Admission admission;

    /** An engine that shares no pool and no scheduler. */
    public QueryEngine(Host host, EngineSettings settings, MeterRegistry meters) {
        this(
                host,
                settings,
                MemoryPool.withLimits(Map.of(MemoryUse.QUERIES, settings.nodeMemoryBytes())),
                new CpuScheduler(settings.cores()),
                meters);
    }

    public QueryEngine(Host host, EngineSettings settings, MemoryPool pool, CpuScheduler cpu, MeterRegistry meters) {
        this.pool = pool;
        Memory memory = Memory.of(pool.child(MemoryUse.QUERIES));
        Supplier<Memory> accounts = () -> memory.forQuery(settings.spill().aboveBytes(), settings.queryMemoryBytes());
        SpillFolder spillFolder = new SpillFolder(host.spillFolder(), host.makeDiskRoom());

        Worker worker = new Worker(host.shards(), host.store(), host.scheduler(), accounts, cpu, settings.pageBytes());
        worker.serve(host.transport());
        admission = new Admission(
                host.transport().self(), settings.cores(), host.scheduler(), cpu::delay, ColdStart.ofFreshNode());
        AtomicBoolean hasSeenState = new AtomicBoolean();
        host.scheduler().repeat(LOOK_AT_NODES_EVERY, () -> {
            ClusterState state = host.catalog().state();
            admission.shareAmong(state.nodes().values().stream()
                    .filter(node -> node.up() && node.traits().coordinates())
                    .count());
            admission.pace(Timings.of(state));
            admission.see(state.nodes());
            if (state.version() > 0
                    && !hasSeenState.getAndSet(true)
                    && !state.indices().isEmpty()) {
                admission.noteOwnReturn();
            }
        });
        var exchanges = new ExchangeManager(
                host.health(), host.scheduler(), host.catalog(), settings.branching(), admission::heard);
        Questions questions = new Questions(host.transport(), host.health(), exchanges, memory);
        Locator locator = new Locator(host.transport(), host.store().joinIndices(), questions);
        locator.serve(cpu.executor(Priority.NORMAL));
        var summaryRound = new SummaryRound(host.catalog(), exchanges, worker, accounts);
        new SummaryHolder(host, summaryRound, cpu, accounts, pool.child(MemoryUse.PLANS)).serve();
        coordinator = new Coordinator(
                host,
                settings,
                exchanges,
                locator,
                new SummaryClient(host),
                new NumberTries(),
                worker,
                new SampleCache(pool.child(MemoryUse.PLANS)),
                new IdleCursors(pool.child(MemoryUse.QUERIES), host.scheduler()),
                () -> Permit.forQuery(admission, memory, settings.nodeMemoryBytes()),
                () -> Permit.forTask(admission, memory, settings.nodeMemoryBytes()),
                cpu,
                accounts,
                spillFolder,
                new Coordinator.Counters(meters));
        Relay relay = new Relay(
                coordinator.exchanges(), worker::start, cpu.executor(Priority.NORMAL), accounts, settings.pageBytes());
        relay.serve();
        KeyLookupService spellers = new KeyLookupService(host.transport(), host.catalog(), questions, host.newestCut());
        spellers.serve(host.shards(), host.store().numberings(), cpu);
        host.store().joinIndices().learnFrom(spellers);
        host.store().pinnedJoins().learnFrom(spellers);
        new ReplicaWarmer(
                        host.transport(),
                        host.catalog(),
                        host.store().joinIndices().readiness(),
                        host.store().numberings())
                .serve(host.scheduler(), cpu.executor(Priority.NORMAL));
        host.transport()
                .serve(
                        JoinTask.RUN,
                        (_, task) -> task.query()
                                .asTeam(() -> task.start(
                                        coordinator.within(task.query().memoryLimit()))));
        Gauge.builder("cutline.query.spill", spillFolder::bytes)
                .baseUnit("bytes")
                .register(meters);
        Gauge.builder("cutline.queries.running", admission::executing).register(meters);
        Gauge.builder("cutline.queries.queued", () -> admission.waiting() + admission.waitingForMemory())
                .register(meters);
        FunctionCounter.builder("cutline.queries.refused", admission, Admission::refused)
                .register(meters);
        Gauge.builder("cutline.admission.window", admission::shortWindow)
                .tag("queries", "short")
                .register(meters);
        Gauge.builder("cutline.admission.window", admission::longWindow)
                .tag("queries", "long")
                .register(meters);
        Gauge.builder("cutline.tasks.runnable", cpu::runnable).register(meters);
        Gauge.builder("cutline.cursors.idle", coordinator.idleCursors()::count).register(meters);
        Gauge.builder("cutline.scans.running", worker::runningScans).register(meters);
        Gauge.builder("cutline.fragments.held", () -> worker.fragmentsHeld() + relay.fragmentsHeld())
                .register(meters);
    }

    @Override
    public Admission admission() {
        return admission;
    }

    @Override
    public Execution start(Query query) {
        return query.asTeam(() -> new QueryRun(
                coordinator.within(query.memoryLimit()),
                query,
                coordinator.queryPermits().get(),
                Subqueries::plan,
                Scans.Reader.PLAIN));
    }

    @Override
    public List<String> explain(Query query) {
        try (Memory memory = coordinator.accounts().get()) {
            QueryControl control = new QueryControl();
            Scans scans = new Scans(coordinator, query, control, memory, false, Optional.empty());
            PhysicalPlan physicalPlan = scans.plan(query.plan(), unknown -> unknown);
            List<String> lines = new ArrayList<>(Subqueries.forecast(query, scans));
            lines.addAll(new Explanation(physicalPlan, query, scans, Optional.empty()).lines());
            lines.addAll(new JoinTasks(scans, control, () -> {}, true).forecast(physicalPlan));
            return lines;
        }
    }

    @Override
    public Memory newAccount() {
        return coordinator.accounts().get();
    }

    @Override
    public void setIdle(IdleHolder holder, boolean isIdle) {
        coordinator.idleCursors().mark(holder, isIdle);
    }

    @Override
    public MemoryPool pool() {
        return pool;
    }

    /** The node's one scheduler of query work, for upkeep too. */
    public CpuScheduler cpu() {
        return coordinator.cpu();
    }

    /** About how many rows a query without parameters would give. */
    public double estimateRows(Query query) {
        try (Memory memory = coordinator.accounts().get()) {
            Scans scans = new Scans(coordinator, query, new QueryControl(), memory, false, Optional.empty());
            return PhysicalPlanner.estimate(query.plan(), new Binding(List.of(), 0), scans)
                    .rows();
        }
    }

    @Override
    public void close() {
        coordinator.worker().close();
    }
}
