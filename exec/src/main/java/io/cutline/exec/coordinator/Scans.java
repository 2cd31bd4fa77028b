package io.cutline.exec.coordinator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Task;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.Codec;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbering;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.ConciseTable;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.InMemoryTable;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.operator.SpilledTable;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.KeyLists;
import io.cutline.exec.task.NumberedRows;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.Sample;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.Traffic;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import io.cutline.plan.physical.Binding;
import io.cutline.plan.physical.ColumnStatistics;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.LateKey;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Replanner;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.Origin;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One query's dealings with the shards: the counts that it plans by, and its scans. */
final class Scans implements NumberedJoin.Facts {
    /** Documents are spread by a hash of their id, so any few shards are a fair sample of an index. */
    private static final int SAMPLED_SHARDS = 2;

    private static final int FEW_SHARDS_PART = 4;

    private static final long MOST_BYTES_SENT = 1L << 30;
    /** Every worker holds what is sent, for all the coordinators at once, and cannot spill it. */
    private static final int SHARE_SENT = 6;
    /** A filter of more keys than that allows gets no larger, and lets more false positives through. */
    private static final int MEMORY_PER_FILTERED_KEY = 64;

    /** A worker joins a whole batch before it sees that its page is full. */
    private static final int MOST_MATCHES_SENT = 64;

    private static final long MOST_UNCHARGED_PLAN_BYTES = 8 << 10;

    /** So many rows of a table are read in order from the start, since they are unlikely to fit in a page. */
    private static final int MANY_ROWS = 100_000;

    /** To fetch a row and join it here takes about as long as to send a table that takes so many bytes in memory. */
    private static final int BYTES_PER_FETCHED_ROW = 24;

    /** Relays make the further copies of a table, side by side. */
    private static final int MOST_COPIES_FELT = 16;

    /**
     * What is known of whoever takes a pipeline's rows.
     *
     * @param bound as in {@link Fragment}
     */
    record Reader(
            Optional<NumberedRows.Wanted> numbering,
            double expectedRows,
            Optional<Expr.Literal> bound,
            Optional<NumberedScan> numbered) {
        static final Reader PLAIN = new Reader(Optional.empty(), 0, Optional.empty());

        Reader(Optional<NumberedRows.Wanted> numbering, double expectedRows, Optional<Expr.Literal> bound) {
            this(numbering, expectedRows, bound, Optional.empty());
        }

        Reader(NumberedScan numbered) {
            this(Optional.empty(), 0, Optional.empty(), Optional.of(numbered));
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
    private volatile boolean draining;

    /** Only one thread can wait for an idle reader. */
    private volatile boolean onTwoThreads;

    private volatile List<ShardCursor> unread = List.of();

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
        return other;
    }

    /** @param subresults as in {@link Binding} */
    PhysicalPlan plan(Plan plan, Function<Expr.Subresult, Expr> subresults) {
        return planner(plan, subresults).current();
    }

    Replanner planner(Plan plan, Function<Expr.Subresult, Expr> subresults) {
        long boundBytes = PlanSize.of(plan, query.params()).heapBytes();
        memory.add(boundBytes > MOST_UNCHARGED_PLAN_BYTES ? boundBytes : 0);
        boolean alwaysFilter = query.dynamicFilterMode() == Engine.DynamicFilterMode.FILTER;
        return new Replanner(plan, new Binding(query.params(), nowMicros, subresults, memory), this, alwaysFilter);
    }

    /** Counts on this node's own replicas, which takes no round trip. A node that has none uses its samples, or asks. */
    @Override
    public Estimate estimate(String name, ScanSpec spec) {
        IndexInfo index = query.indices().get(name);
        Fragment.Target target = new Fragment.Target(index);
        IntStream local = index.groups().stream()
                .filter(group -> group.readers().contains(coordinator.self()))
                .flatMapToInt(group -> IntStream.range(group.firstShard(), group.firstShard() + group.shardCount()));
        Sample sample = coordinator.worker().sample(target, spec, cursors(index, local.limit(SAMPLED_SHARDS)));
        if (sample.shards() == 0) {
            sample = coordinator.samples().sample(target, spec, new SampledShard(index));
        }
        double scale = (double) index.settings().shards() / sample.shards();
        // Finding nothing in the sample shows only that there is little in the rest.
        return new Estimate(
                sample.matches() * scale + (scale - 1) / 2,
                sample.documents() * scale,
                index.settings().shards());
    }

    @Override
    public ColumnStatistics statistics(String name, Column column, double documents) {
        IndexInfo index = query.indices().get(name);
        return coordinator.samples().statistics(new Fragment.Target(index), column, documents, new SampledShard(index));
    }

    NumberedKeys numberedKeys(PhysicalPlan plan) {
        return new NumberedKeys(
                plan,
                query,
                lowMemory ? KeyNumbering.OFF : coordinator.settings().numbering(),
                coordinator.self());
    }

    /** For the pipeline that fills a table. */
    Reader readerOf(PhysicalPlan plan, int table) {
        return new Reader(numberedKeys(plan).of(table), plan.tables().get(table).expectedRows(), Optional.empty());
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
        IndexInfo index = query.indices().get(scan.index());
        IntFunction<InMemoryTable> tables =
                table -> (InMemoryTable) context.tables().apply(table);
        boolean resumable = scan.extent().orElse(null) instanceof Pipeline.Rest;
        long mostBytes = resumable ? 0 : mostBytesSent;
        IntPredicate sendable = table -> context.tables().apply(table) instanceof InMemoryTable held
                && held.sizeInBytes() <= mostBytes
                && repaysSending(held, table, steps, scan);
        IntPredicate hasHotKey =
                table -> tables.apply(table).rowsOfRepeatedKeys().anyMatch(rows -> rows > MOST_MATCHES_SENT)
                        || tables.apply(table).hasWideValue();
        var choice = new DynamicFilterChoice(
                scan,
                context.tables(),
                query.dynamicFilterMode(),
                spec -> estimate(scan.index(), spec).rows(),
                column -> scan.estimate()
                        .filter(_ -> !column.equals(Column.ID))
                        .map(size -> statistics(scan.index(), column, size.documents())
                                .distinct())
                        .orElse(Double.POSITIVE_INFINITY));
        SentKeys keys = choice.choose(
                split(steps, sendable, hasHotKey).joinedOnWorkers(),
                index.settings().maxTermsCount(),
                mostBytes,
                reader.numbered().isEmpty());
        addSpilledKeys(scan, context, keys);
        StageSplit split = split(steps, sendable.and(table -> !keys.unsent().contains(table)), hasHotKey);
        Optional<KeyFilter> late = lateKey(
                        scan.spec(), keys, tables, index.settings().maxTermsCount())
                .filter(_ -> reader.numbered().isEmpty());
        List<KeyFilter> lists = List.copyOf(keys.lists().keySet());
        StageSplit running = late.map(key -> LateKey.rewrite(
                        split,
                        scan.spec().output().indexOf(key.column()),
                        key.table(),
                        table -> context.tables().apply(table).width()))
                .orElse(split);
        Optional<NumberedRows.Wanted> numbering =
                reader.numbering().flatMap(wanted -> NumberedKeys.onWorkers(wanted, running.onCoordinator()));
        boolean ordered = keys.total() == 0
                && reader.expectedRows() > MANY_ROWS
                && (numbering.isPresent() || running.onWorkers().stream().allMatch(Step.Project.class::isInstance));
        Sink sink = context.open(running.onCoordinator(), out);
        Branch taken = new Branch(sink);
        try (Memory held = memory.part()) {
            Fragment fragment = fragment(
                    index,
                    RangeFilters.addTo(scan.spec(), steps, context, held)
                            .withBloomPredicates(
                                    Stream.concat(bloomPredicates.stream(), keys.bloomPredicates().stream())
                                            .toList()),
                    lists,
                    running.onWorkers(),
                    late,
                    reader,
                    tables);
            ScanReport report = reader.numbered()
                    .map(numbered -> numbered.report(split, keys))
                    .orElseGet(() -> new ScanReport(scan, split, keys, List.of()));
            reports.add(report);
            Function<List<ShardCursor>, ExchangeManager.Job> jobs = jobs(index, fragment, numbering, ordered, held);
            for (List<ShardCursor> rest = cursors(index, scan); !rest.isEmpty(); ) {
                Pages pages = new Pages(coordinator, control, jobs.apply(rest), held);
                report.follow(pages.exchange()::traffic);
                rest = feedAll(
                        pages,
                        !resumable,
                        page -> reader.numbered().ifPresent(numbered -> numbered.take(page)),
                        rows -> {
                            report.received(rows);
                            if (resumable && draining) {
                                pages.exchange().drain();
                            }
                            // A table would only put the pieces of a large page together again.
                            return sink instanceof HashBuilder ? taken.accept(rows) : context.emit(rows, taken);
                        });
                unread = pages.exchange().unread();
                if (!rest.isEmpty()) {
                    output.orElseThrow().awaitReader();
                }
            }
            report.ended();
        }
        reader.numbered().ifPresent(numbered -> numbered.readDeclined(running.onWorkers(), taken));
        sink.finish();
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
        if (ended.isCompletedExceptionally() && ended.exceptionNow() instanceof NumberedScans.Declined declined) {
            throw declined;
        }
        control.await(ended);
    }

    /** Whether workers could be sent this table. */
    boolean canSend(BuildSide table) {
        return table instanceof InMemoryTable held && held.sizeInBytes() <= mostBytesSent;
    }

    /** A table that filters no scan goes to every worker only to save fetching the rows that would meet it. */
    private boolean repaysSending(InMemoryTable table, int number, List<Step> steps, Pipeline.Scan scan) {
        IndexInfo index = query.indices().get(scan.index());
        double share = scan.extent().orElse(null) instanceof Pipeline.Shards(int from, int to)
                ? (double) (to - from) / index.settings().shards()
                : 1;
        double copies = Math.min(MOST_COPIES_FELT, share * index.groups().size());
        return steps.stream()
                .noneMatch(step -> step instanceof Step.Probe probe
                        && probe.table() == number
                        && probe.isLookup()
                        && share * (double) probe.lookups() * BYTES_PER_FETCHED_ROW
                                < (double) table.sizeInBytes() * copies);
    }

    /** The longest list of text whose column the scan gives once, and does not check again after the shards have. */
    private static Optional<KeyFilter> lateKey(
            ScanSpec spec, SentKeys keys, IntFunction<InMemoryTable> tables, int cap) {
        return keys.lists().keySet().stream()
                .filter(key -> {
                    Column column = spec.columns().get(key.column());
                    return column.type() == Type.TEXT
                            && !column.isId()
                            && ((JoinTable) tables.apply(key.table())).hasSingleKey()
                            && spec.output().contains(key.column())
                            && spec.output().stream()
                                            .map(spec.columns()::get)
                                            .filter(column::equals)
                                            .count()
                                    == 1
                            && (spec.mostTerms() <= cap
                                    || Exprs.columns(spec.filter()).stream()
                                            .mapToObj(spec.columns()::get)
                                            .noneMatch(column::equals));
                })
                .max(Comparator.comparing(keys.lists()::get));
    }

    private StageSplit split(List<Step> steps, IntPredicate sendable, IntPredicate hasHotKey) {
        StageSplit split = StageSplit.of(steps, sendable, hasHotKey);
        return lowMemory ? split.withTextMadeOnCoordinator(steps) : split;
    }

    /**
     * Some shards that hold about this share of an index, and that other coordinators are unlikely to choose. Empty unless they
     * are a small part of it, and it lies in several groups.
     */
    Optional<Pipeline.Shards> fewShards(String name, double share) {
        IndexInfo index = query.indices().get(name);
        int shards = index.settings().shards();
        int count = (int) Math.ceil(share * shards);
        int from = Math.min(index.shardOf(coordinator.self()), shards - count);
        return index.groups().size() >= FEW_SHARDS_PART && FEW_SHARDS_PART * count <= shards
                ? Optional.of(new Pipeline.Shards(from, from + count))
                : Optional.empty();
    }

    int shardsOf(String name) {
        return query.indices().get(name).settings().shards();
    }

    /** From any thread: makes a scan of a {@link Pipeline.Rest} end soon, with every row that it has read handed on. */
    void drain() {
        draining = true;
    }

    /** What the last scan left unread because it was drained. */
    List<ShardCursor> unread() {
        return unread;
    }

    private void addSpilledKeys(Pipeline.Scan scan, Context context, SentKeys keys) {
        for (KeyFilter key : scan.keys()) {
            if (context.tables().apply(key.table()) instanceof SpilledTable table) {
                int count = (int) Math.min(Integer.MAX_VALUE, table.rows());
                long sizedFor = Math.min(count, coordinator.settings().queryMemoryBytes() / MEMORY_PER_FILTERED_KEY);
                table.filter(key.key(), sizedFor, context)
                        .ifPresent(bits -> keys.filters().put(key, new SentKeys.Filter(count, bits)));
            }
        }
    }

    private static Fragment fragment(
            IndexInfo index,
            ScanSpec spec,
            List<KeyFilter> keys,
            List<Step> steps,
            Optional<KeyFilter> late,
            Reader reader,
            IntFunction<InMemoryTable> tables) {
        Map<Integer, ConciseTable> concise = new TreeMap<>();
        Map<Integer, JoinTable> sent = new TreeMap<>();
        for (Step step : steps) {
            if (step instanceof Step.Probe probe) {
                switch (tables.apply(probe.table())) {
                    case JoinTable table -> sent.put(probe.table(), table);
                    case ConciseTable table -> concise.put(probe.table(), table);
                }
            }
        }
        keys.forEach(key -> sent.computeIfAbsent(key.table(), table -> ((JoinTable) tables.apply(table)).keysOnly()));
        return new Fragment(
                Fragment.Goal.ROWS,
                new Fragment.Target(index),
                spec,
                keys,
                sent,
                List.copyOf(steps),
                late,
                reader.bound(),
                concise,
                reader.numbered().map(NumberedScan::asked));
    }

    /** Encodes the fragment once, for any number of jobs. Keys that can travel as numbers go beside it. */
    private Function<List<ShardCursor>, ExchangeManager.Job> jobs(
            IndexInfo index, Fragment fragment, Optional<NumberedRows.Wanted> numbering, boolean ordered, Memory held) {
        Map<Integer, JoinTable> tables = new TreeMap<>(fragment.tables());
        Map<Integer, Vector> numbered = new TreeMap<>();

        Map<Integer, Column> met = NumberedKeys.keywordsMet(fragment.scan(), fragment.keys(), fragment.steps());
        for (int number : met.keySet()) {
            JoinTable table = tables.get(number);
            table.numberedKeys().ifPresent(column -> {
                numbered.put(number, column);
                tables.put(number, table.withoutKeyColumn());
            });
        }
        KeyLists keys = KeyLists.of(numbered, number -> new KeyField(index.uuid(), met.get(number)));
        Packed packed = Packed.of(Codec.of(Fragment.class), fragment.withTables(tables), held);
        held.add(packed.size() + KeyLists.bytesOf(keys.toSend()));
        return cursors -> new ExchangeManager.Job(
                UUID.randomUUID(),
                index,
                cursors,
                packed,
                keys,
                numbering,
                ordered,
                fragment.shape(),
                fragment.merge(),
                query.memoryLimit());
    }

    /**
     * Gives nothing once the scan is over. If it stops for an idle reader, it drops the pages that have arrived, and gives the
     * cursors from which to read them again at the same cut.
     */
    private List<ShardCursor> feedAll(Pages pages, boolean mayPause, Consumer<ScanReply.Rows> besideRows, Sink sink) {
        try (pages;
                Memory decoded = memory.part()) {
            while (pages.next()
                    .filter(page -> feed(page, besideRows, sink, decoded))
                    .isPresent()) {
                if (mayPause
                        && !onTwoThreads
                        && output.isPresent()
                        && output.get().isReaderIdle()) {
                    return control.await(pages.exchange().closeAndRewind());
                }
            }
            return List.of();
        }
    }

    static boolean feed(Packed packed, Consumer<ScanReply.Rows> besideRows, Sink sink, Memory decoded) {
        decoded.set(2L * packed.encodedSize());
        ScanReply.Rows whole = packed.unpack(ScanReply.Rows.class);
        besideRows.accept(whole);
        List<Batch> page = whole.batches();
        decoded.set(page.stream().mapToLong(Batch::sizeInBytes).sum());
        for (Batch rows : page) {
            if (!sink.accept(rows)) {
                return false;
            }
        }
        return true;
    }

    /** Each node has a shard of its own to ask, or one shard's replicas would hear of every query in the cluster. */
    private final class SampledShard implements SampleCache.Source {
        private final IndexInfo index;
        private final List<ShardCursor> cursor;

        SampledShard(IndexInfo index) {
            this.index = index;
            cursor = cursors(index, IntStream.of(index.shardOf(coordinator.self())));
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
            var fragment = new Fragment(goal, new Fragment.Target(index), spec, steps);
            try (Memory held = memory.part()) {
                var job = jobs(index, fragment, Optional.empty(), false, held).apply(cursors);
                feedAll(new Pages(coordinator, control, job, held), false, _ -> {}, rows);
            }
        }
    }

    private static IntStream allShards(IndexInfo index) {
        return IntStream.range(0, index.settings().shards());
    }

    private List<ShardCursor> cursors(IndexInfo index, Pipeline.Scan scan) {
        return switch (scan.extent().orElse(null)) {
            case Pipeline.Shards(int from, int to) -> cursors(index, IntStream.range(from, to));
            case Pipeline.Rest rest -> rest.cursors();
            case null -> cursors(index, allShards(index));
        };
    }

    private List<ShardCursor> cursors(IndexInfo index, IntStream shards) {
        long[] seqNos = query.cut().seqNos(index);
        return shards.mapToObj(shard -> ShardCursor.start(shard, seqNos[shard])).toList();
    }

    /** Empty if the scan's keys are better sent as they are. */
    Optional<LocatedScan> located(Pipeline pipeline, Context context) {
        return mayNumber()
                ? LocatedScan.of(pipeline, context, query, this, coordinator.locator(), control)
                : Optional.empty();
    }

    Origin originOf(Pipeline.Scan scan, Column key) {
        return new Origin(indexOf(scan).uuid(), indexOf(scan).settings().shards(), key);
    }

    private IndexInfo indexOf(Pipeline.Scan scan) {
        return query.indices().get(scan.index());
    }

    /** One of each set of nodes that hold the same shards. */
    @Override
    public int workers(String name) {
        List<GroupInfo> groups = query.indices().get(name).groups();
        long nodes = groups.stream()
                .flatMap(group -> group.readers().stream())
                .distinct()
                .count();
        return Math.clamp(nodes / Math.max(1, groups.getFirst().readers().size()), 1, groups.size());
    }

    /** A session that says how keys are to travel means the keys themselves. */
    @Override
    public boolean mayNumber() {
        return !lowMemory
                && coordinator.settings().numbering() != KeyNumbering.OFF
                && !coordinator.host().store().joinIndices().equals(JoinIndices.NONE)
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
            keys += report.declined ? 0 : report.keysSent;
            bytes += traffic.bytesSent() + traffic.bytesReceived();
            retries += traffic.retries();
            hedges += traffic.hedges();
            cpuNanos += traffic.cpuNanos();
        }
        return new Execution.Stats(keys, docsVisited, bytes, bytesSpilled, retries, hedges).plusCpu(cpuNanos);
    }
}
