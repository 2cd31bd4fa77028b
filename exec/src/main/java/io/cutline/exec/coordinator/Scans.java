package io.cutline.exec.coordinator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Task;
import io.cutline.core.data.Column;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Chance;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.WireLevel;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.InMemoryTable;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ProgramCall;
import io.cutline.exec.task.Sample;
import io.cutline.exec.task.Traffic;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import io.cutline.plan.physical.Binding;
import io.cutline.plan.physical.ColumnStatistics;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.PhysicalPlanner;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Replanner;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.PinnedJoins;
import io.cutline.shard.numbering.NumberSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One query's dealings with the shards: the counts that it plans by, and its scans. */
final class Scans implements PhysicalPlanner.Counts {
    /** Documents are spread by a hash of their id, so any few shards are a fair sample of an index. */
    private static final int SAMPLED_SHARDS = 2;

    private static final IdentityHashMap<Expr, Expr> NO_FILTERS = new IdentityHashMap<>();

    private static final long MOST_BYTES_SENT = 1L << 30;
    /** Every worker holds what is sent, for all the coordinators at once, and cannot spill it. */
    private static final int SHARE_SENT = 6;

    private static final Knob MANY_PINNED_DOCUMENTS = new Knob("scans.many_pinned_documents", 1_000_000, 16);

    private static final long MOST_UNCHARGED_PLAN_BYTES = 8 << 10;

    /**
     * What is known of whoever takes a pipeline's rows.
     *
     * @param bound as in {@link Fragment}
     * @param chunk present if the scan may stop early, since another call goes on from there
     */
    record Reader(
            double expectedRows, Optional<Expr.Literal> bound, Optional<NumberedScan> numbered, Optional<Chunk> chunk) {
        static final Reader PLAIN = new Reader(0, Optional.empty());

        Reader(double expectedRows, Optional<Expr.Literal> bound) {
            this(expectedRows, bound, Optional.empty(), Optional.empty());
        }

        Reader(NumberedScan numbered) {
            this(0, Optional.empty(), Optional.of(numbered), Optional.empty());
        }

        Reader(Chunk chunk) {
            this(0, Optional.empty(), Optional.empty(), Optional.of(chunk));
        }
    }

    private final Coordinator coordinator;
    private final Engine.Query query;
    private final QueryControl control;
    private final Memory memory;
    private final boolean lowMemory;
    private final Optional<OutputBuffer> output;
    private final long mostBytesSent;
    private long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    private final List<ScanReport> reports = new CopyOnWriteArrayList<>();
    private final List<String> notes = new CopyOnWriteArrayList<>();
    private final Map<String, Double> documents = new ConcurrentHashMap<>();
    private final Map<String, Integer> workers = new ConcurrentHashMap<>();

    private volatile boolean withoutNumbers;
    private volatile boolean totalsLate;
    private volatile boolean usesJoinIndex;

    /** Of any index that it has counted. Two threads may race, which costs only a hint. */
    private volatile double mostDocuments;

    /** The filters that a prepared plan leaves open, by identity, each with this run's constants. Set before any scan begins. */
    private IdentityHashMap<Expr, Expr> filledIn = NO_FILTERS;

    private Optional<Choices> choices = Optional.empty();

    /** Only one thread can wait for an idle reader. */
    private volatile boolean onTwoThreads;

    /**
     * @param lowMemory whether to send workers no table and no list of keys, but only filters, and have them make no text
     * @param output of a query that has a reader. Its scans pause while that is idle
     */
    Scans(
            Coordinator coordinator,
            Engine.Query query,
            QueryControl control,
            Memory memory,
            boolean lowMemory,
            Optional<OutputBuffer> output) {
        this.output = output;
        this.coordinator = coordinator;
        this.query = query;
        this.control = control;
        this.memory = memory;
        this.lowMemory = lowMemory;
        mostBytesSent =
                lowMemory ? 0 : Math.min(MOST_BYTES_SENT, coordinator.settings().queryMemoryBytes() / SHARE_SENT);
    }

    /** For a part of the same query that keeps its own reports, and gives its reader no rows. */
    Scans apart(Memory itsMemory) {
        Scans other = new Scans(coordinator, query, control, itsMemory, lowMemory, Optional.empty());
        other.nowMicros = nowMicros;
        other.withoutNumbers = withoutNumbers;
        other.totalsLate = totalsLate;
        return other;
    }

    /** @param subresults as in {@link Binding} */
    PhysicalPlan plan(Plan plan, Function<Expr.Subresult, Expr> subresults) {
        return planner(plan, subresults, false).current();
    }

    @SuppressWarnings("ReferenceEquality")
    Replanner planner(Plan plan, Function<Expr.Subresult, Expr> subresults, boolean mayBePrepared) {
        Optional<Replanner> prepared =
                mayBePrepared && plan == query.plan() ? coordinator.plans().planner(this) : Optional.empty();
        if (prepared.isPresent()) {
            return prepared.get();
        }
        long boundBytes = PlanSize.of(plan, query.params()).heapBytes();
        memory.add(boundBytes > MOST_UNCHARGED_PLAN_BYTES ? boundBytes : 0);
        return new Replanner(plan, new Binding(query.params(), nowMicros, subresults, memory), this, alwaysFilters());
    }

    Replanner planner(PreparedPlans.Variant variant) {
        choices = Optional.of(variant.choices());
        return new Replanner(query.plan(), binding().deferring(), this, alwaysFilters(), variant.prepared());
    }

    /** Plans the query with its parameters open. */
    Replanner openPlanner(IdentityHashMap<Plan.Scan, Estimate> counted) {
        return new Replanner(query.plan(), binding().deferring(), this, alwaysFilters(), counted);
    }

    private Binding binding() {
        return new Binding(query.params(), nowMicros, unknown -> unknown, memory);
    }

    boolean alwaysFilters() {
        return query.dynamicFilterMode() == Engine.DynamicFilterMode.FILTER;
    }

    /** Gives these scans' filters their constants. False if one then has more terms than a shard takes, which changes its plan. */
    @SuppressWarnings("ReferenceEquality")
    boolean fillIn(List<Plan.Scan> all) {
        var filters = new IdentityHashMap<Expr, Expr>(all.size());
        Binding binding = binding();
        for (Plan.Scan scan : all) {
            Expr filter = binding.complete(scan.filter());
            if (ScanSpec.termsIn(filter)
                    > query.indices().get(scan.index()).settings().maxTermsCount()) {
                return false;
            } else if (filter != scan.filter()) {
                filters.put(scan.filter(), filter);
            }
        }
        filledIn = filters;
        return true;
    }

    /** For one of those. */
    boolean hasParameters(Plan.Scan scan) {
        return filledIn.containsKey(scan.filter());
    }

    /** A scan of any plan, with this run's constants. */
    @SuppressWarnings("ReferenceEquality")
    ScanSpec filledIn(ScanSpec spec) {
        Expr known = filledIn.isEmpty() ? null : filledIn.get(spec.filter());
        Expr filter = known != null ? known : binding().complete(spec.filter());
        return filter == spec.filter()
                ? spec
                : new ScanSpec(
                        spec.columns(), filter, spec.terms(), spec.bloomPredicates(), spec.output(), spec.share());
    }

    /** As {@link Choices#of}. It chooses afresh unless the plan is one that is kept. */
    <T> T choose(PhysicalPlan plan, Object part, Supplier<T> choose) {
        return choices.isPresent() ? choices.get().of(plan, part, choose) : choose.get();
    }

    Estimate estimate(Plan.Scan scan) {
        return estimate(scan.index(), new ScanSpec(scan.columns(), scan.filter(), List.of(), scan.output()));
    }

    /** A task of a divided join was planned on another node. */
    void noteScan(Pipeline.Scan scan) {
        scan.estimate().ifPresent(size -> noteScan(indexOf(scan), size.documents()));
    }

    private void noteScan(IndexInfo index, double count) {
        noteDocuments(index.name(), count);
        if (CpuScheduler.inheritedPriority() != Priority.BACKGROUND) {
            coordinator.guests().noteScan(index, query.cut().seqNos(index), count, mostDocuments);
        }
    }

    void noteDocuments(String index, double count) {
        mostDocuments = Math.max(mostDocuments, count);
        documents.merge(index, count, Math::max);
    }

    /** Counts on this node's own replicas, which takes no round trip. A node that has none uses its samples, or asks. */
    @Override
    public Estimate estimate(String name, ScanSpec open) {
        ScanSpec spec = filledIn(open);
        IndexInfo index = query.indices().get(name);
        Fragment.Target target = target(index);
        Sample sample = coordinator.worker().sample(target, spec, firstLocal(index));
        if (sample.shards() == 0) {
            sample = coordinator.samples().sample(target, spec, new SampledShard(index));
        }
        double scale = (double) index.settings().shards() / sample.shards();
        noteDocuments(name, sample.documents() * scale);
        // Finding nothing in the sample shows only that there is little in the rest.
        return new Estimate(
                sample.matches() * scale + (scale - 1) / 2,
                sample.documents() * scale,
                index.settings().shards());
    }

    private List<ShardCursor> firstLocal(IndexInfo index) {
        long[] seqNos = query.cut().seqNos(index);
        List<ShardCursor> local = new ArrayList<>(SAMPLED_SHARDS);
        for (GroupInfo group : index.groups()) {
            boolean isLocal = local.size() < SAMPLED_SHARDS && group.readers().contains(coordinator.self());
            for (int shard = group.firstShard();
                    isLocal && group.holds(shard) && local.size() < SAMPLED_SHARDS;
                    shard++) {
                local.add(ShardCursor.start(shard, seqNos[shard]));
            }
        }
        return local;
    }

    @Override
    public ColumnStatistics statistics(String name, Column column, double documents) {
        IndexInfo index = query.indices().get(name);
        return coordinator.samples().statistics(target(index), column, documents, new SampledShard(index));
    }

    /** Empty if the pipeline's keys are better sent as they are. */
    Optional<NumberedJoin> numbered(PhysicalPlan plan, Pipeline pipeline) {
        if (mayNumberAtPin()) {
            return NumberedJoin.ofOneSide(plan, pipeline, this)
                    .filter(join ->
                            PinnedJoins.canJoin(join.scan().spec()) && (isForced() || isLargeAtPin(join.scan())));
        }
        return mayNumber() ? NumberedJoin.of(plan, pipeline, this) : Optional.empty();
    }

    /** As {@link NumberedJoin#ofTotals}, for a pipeline that is not {@link #numbered}. */
    Optional<NumberedJoin> numberedIfTotalled(PhysicalPlan plan, Pipeline pipeline) {
        return mayNumber() ? NumberedJoin.ofTotals(plan, pipeline, this) : Optional.empty();
    }

    KeySet.Receivers receiversOf(Pipeline.Scan scan) {
        return new KeySet.Receivers(
                scan.estimate().map(Estimate::documents).orElse(0.0),
                scan.keys().isEmpty() ? 1 : workers(scan.index()));
    }

    /**
     * Runs a scan and the steps after it, each where it is cheapest, and finishes the sink.
     *
     * @param bloomPredicates that its rows must pass, beside those of its keys
     */
    void run(
            Pipeline.Scan scan,
            List<ScanSpec.BloomPredicate> bloomPredicates,
            List<Step> steps,
            Context context,
            Reader reader,
            Sink out) {
        noteScan(scan);
        new ScanRun(this, scan, steps, context, reader).run(bloomPredicates, out);
    }

    /**
     * Runs the first on a second thread of this query, and the other here. Both have ended when it returns or throws. It runs
     * neither if the query is short of memory or has a second thread already.
     *
     * @param aside is given its checkpoint
     */
    void sideBySide(Consumer<Runnable> aside, Runnable here) {
        Optional<Task> task = CpuScheduler.currentTask().filter(_ -> !onTwoThreads && !lowMemory);
        if (task.isEmpty()) {
            return;
        }
        onTwoThreads = true;
        var ended = CompletableFuture.runAsync(
                () -> aside.accept(control::checkpoint),
                work -> coordinator.cpu().start(task.get(), work));
        try {
            here.run();
        } finally {
            CpuScheduler.await(ended.exceptionally(_ -> null));
            onTwoThreads = false;
        }
        resultOf(ended);
    }

    /** Starts work that needs no table on a further thread of this query. */
    <T> CompletableFuture<T> aside(Task task, Function<Context, T> work) {
        var context = new Context(memory, control::checkpoint, _ -> null, Optional.empty());
        return CompletableFuture.supplyAsync(
                () -> work.apply(context), start -> coordinator.cpu().start(task, start));
    }

    <T> T resultOf(CompletableFuture<T> aside) {
        CpuScheduler.await(aside.exceptionally(_ -> null));
        if (aside.isCompletedExceptionally() && aside.exceptionNow() instanceof NumberedScans.Declined declined) {
            throw declined;
        }
        return control.await(aside);
    }

    /** Whether workers could be sent this table. */
    boolean canSend(BuildSide table) {
        return table instanceof InMemoryTable held && held.sizeInBytes() <= mostBytesSent;
    }

    int shardsOf(String name) {
        return query.indices().get(name).settings().shards();
    }

    /** Whether a scan should drop what it holds, and {@link #awaitReader}. */
    boolean shouldPause() {
        return !onTwoThreads && output.isPresent() && (output.get().isReaderIdle() || Chance.PAUSE.isForced());
    }

    void awaitReader() {
        output.orElseThrow().awaitReader();
    }

    /** Encodes the fragment once, for any number of jobs. */
    Function<List<ShardCursor>, ExchangeManager.Job> jobs(
            IndexInfo index, Fragment fragment, boolean ordered, List<NumberSet> fetched, Memory held) {
        Packed packed = ProgramCall.pack(fragment, held);
        held.add(packed.size());
        return cursors -> new ExchangeManager.Job(
                coordinator.exchanges().newScanId(),
                index,
                cursors,
                packed,
                ordered,
                fragment.shape(),
                fragment.merge(),
                query.memoryLimit(),
                fragment.readsJoinIndex(),
                fragment.replyBytes(),
                fetched,
                control::patienceMillis);
    }

    Pages pages(ExchangeManager.Job job, Memory held) {
        return new Pages(coordinator, control, job, held);
    }

    Coordinator coordinator() {
        return coordinator;
    }

    QueryControl control() {
        return control;
    }

    Engine.Query query() {
        return query;
    }

    Memory memory() {
        return memory;
    }

    /** Whether the last of its joins that tried numbers has not been declined. */
    boolean usesJoinIndex() {
        return usesJoinIndex;
    }

    void noteUseOfJoinIndex(boolean uses) {
        usesJoinIndex = uses;
    }

    boolean isLowOnMemory() {
        return lowMemory;
    }

    long mostBytesSent() {
        return mostBytesSent;
    }

    /** Each node has a shard of its own to ask, or one shard's replicas would hear of every query in the cluster. */
    private final class SampledShard implements SampleCache.Source {
        private final IndexInfo index;
        private final List<ShardCursor> cursor;

        SampledShard(IndexInfo index) {
            this.index = index;
            cursor = cursors(
                    index,
                    IntStream.of(
                            NodeHash.of(coordinator.self(), index.settings().shards())));
        }

        @Override
        public long seqNo() {
            return cursor.getFirst().cutSeqNo();
        }

        @Override
        public Sample sample(ScanSpec spec) {
            RowCollector rows = new RowCollector(memory);
            run(Fragment.Goal.SAMPLE, spec, List.of(), cursor, rows);
            return rows.batches().stream().map(Sample::fromRow).reduce(Sample.NONE, Sample::plus);
        }

        @Override
        public void scan(ScanSpec spec, List<Step> steps, int shards, Sink rows) {
            int first = cursor.getFirst().shard();
            IntStream some = IntStream.range(first, first + shards)
                    .map(shard -> shard % index.settings().shards());
            run(Fragment.Goal.ROWS, spec, steps, cursors(index, some.sorted()), rows);
        }

        private void run(Fragment.Goal goal, ScanSpec spec, List<Step> steps, List<ShardCursor> cursors, Sink rows) {
            var fragment = new Fragment(goal, target(index), spec, steps);
            try (Memory held = memory.part()) {
                pages(jobs(index, fragment, false, List.of(), held).apply(cursors), held)
                        .feedAll(() -> false, _ -> {}, rows);
            }
        }
    }

    List<ShardCursor> cursors(IndexInfo index, Pipeline.Scan scan) {
        return switch (scan.extent().orElse(null)) {
            case Pipeline.Shards(int from, int to) ->
                coordinator.cursors().of(index, query.cut()).subList(from, to);
            case Pipeline.Rest rest -> rest.cursors();
            case null -> coordinator.cursors().of(index, query.cut());
        };
    }

    private List<ShardCursor> cursors(IndexInfo index, IntStream shards) {
        long[] seqNos = query.cut().seqNos(index);
        return shards.mapToObj(shard -> ShardCursor.start(shard, seqNos[shard])).toList();
    }

    /** Empty if the scan's keys are better sent as they are. */
    Optional<LocatedScan> located(Pipeline pipeline, Context context) {
        return mayNumber() ? LocatedScan.of(pipeline, context, this, coordinator.locator(), control) : Optional.empty();
    }

    /** Of any one index that the query has counted. */
    long mostDocumentsOfAWorker() {
        return documents.entrySet().stream()
                .mapToLong(index -> (long) (index.getValue() / workers(index.getKey())))
                .max()
                .orElse(0);
    }

    void pause(long millis) {
        control.await(new CompletableFuture<Void>().completeOnTimeout(null, millis, TimeUnit.MILLISECONDS));
    }

    /** The largest index that the query has counted, if that is another than the scan's. */
    Optional<IndexInfo> largestBeside(Pipeline.Scan scan) {
        return documents.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(largest -> !largest.getKey().equals(scan.index()))
                .map(largest -> query.indices().get(largest.getKey()));
    }

    Origin originOf(Pipeline.Scan scan, Column key) {
        return new Origin(indexOf(scan).uuid(), indexOf(scan).settings().shards(), key);
    }

    Fragment.Target target(IndexInfo index) {
        Fragment.Target target = new Fragment.Target(index).at(query.cut());
        return query.ignoresMalformed() ? target : target.refusingMisfitsOf(index.name());
    }

    IndexInfo indexOf(Pipeline.Scan scan) {
        return query.indices().get(scan.index());
    }

    /** One of each set of nodes that hold the same shards. */
    @Override
    public int workers(String name) {
        return workers.computeIfAbsent(
                name, _ -> setsAmong(query.indices().get(name).groups()));
    }

    private static int setsAmong(List<GroupInfo> groups) {
        Set<String> readers = new HashSet<>();
        for (GroupInfo group : groups) {
            readers.addAll(group.readers());
        }
        int nodes = readers.size();
        return Math.clamp(nodes / Math.max(1, groups.getFirst().readers().size()), 1, groups.size());
    }

    /** Before it is planned. Keeps rows that the query leaves out from whatever can overflow. */
    void totalLate() {
        totalsLate = true;
        note("Started over with no early totals, since a value overflowed");
    }

    boolean totalsLate() {
        return totalsLate;
    }

    @Override
    public boolean mayTotalEarly(List<AggregateCall> calls) {
        return !totalsLate || calls.stream().noneMatch(AggregateCall::canOverflow);
    }

    /** Before it is planned. */
    void doWithoutNumbers() {
        withoutNumbers = true;
        note("Numbers were not tried, since they had been declined and another query was trying them");
    }

    /** In all the ways that there are. A named cut has only {@linkplain #mayNumberAtPin one}, which no plan counts on. */
    @Override
    public boolean mayNumber() {
        return allowsNumbers() && !isAtPin();
    }

    /** Whether {@link #numbered} may offer a join to the {@link PinnedJoins}. A node of an earlier level has none, and would not know it. */
    boolean mayNumberAtPin() {
        return isAtPin() && allowsNumbers() && WireLevel.allows(9);
    }

    boolean isAtPin() {
        return query.cut().name().isPresent();
    }

    /** Whether a scan at a named cut reads segments that have no postings there. */
    boolean isLargeAtPin(Pipeline.Scan scan) {
        return isAtPin()
                && scan.estimate().map(Estimate::documents).orElse(0.0) / workers(scan.index())
                        >= MANY_PINNED_DOCUMENTS.value();
    }

    /** A session that says how keys are to travel means the keys themselves. */
    private boolean allowsNumbers() {
        return !lowMemory
                && !withoutNumbers
                && coordinator.settings().numbering() != KeyNumbering.OFF
                && query.dynamicFilterMode() == Engine.DynamicFilterMode.AUTO;
    }

    @Override
    public int maxTerms(Pipeline.Scan scan) {
        return query.indices().get(scan.index()).settings().maxTermsCount();
    }

    @Override
    public boolean isForced() {
        return coordinator.settings().numbering().isForced();
    }

    /** For EXPLAIN ANALYZE. */
    void note(String line) {
        notes.add(line);
    }

    List<String> notes() {
        return notes;
    }

    List<ScanReport> reports() {
        return reports;
    }

    long cpuNanos() {
        long nanos = 0;
        for (ScanReport report : reports) {
            nanos += report.traffic().cpuNanos();
        }
        return nanos;
    }

    Execution.Stats stats(long bytesSpilled) {
        Map<String, Long> docsVisited = new TreeMap<>();
        query.indices().keySet().forEach(index -> docsVisited.put(index, 0L));
        long keys = 0;
        long bytes = 0;
        long retries = 0;
        long hedges = 0;
        long cpuNanos = 0;
        for (ScanReport report : reports) {
            Traffic traffic = report.traffic();
            docsVisited.merge(report.scan.index(), traffic.docsVisited(), Long::sum);
            keys += report.keysSent();
            bytes += traffic.bytesSent() + traffic.bytesReceived();
            retries += traffic.retries();
            hedges += traffic.hedges();
            cpuNanos += traffic.cpuNanos();
        }
        return new Execution.Stats(keys, docsVisited, bytes, bytesSpilled, retries, hedges).plusCpu(cpuNanos);
    }
}
