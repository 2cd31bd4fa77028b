package io.cutline.exec.coordinator;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Exprs;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.ConciseTable;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.InMemoryTable;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.operator.SpilledTable;
import io.cutline.exec.task.Fragment;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.LateKey;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Runs one scan and the steps after it, each where it is cheapest. For one thread. */
final class ScanRun {
    /** A filter of more keys than memory allows gets no larger, and lets more false positives through. */
    private static final int MEMORY_PER_FILTERED_KEY = 64;

    /** A worker joins a whole batch before it sees that its page is full. */
    private static final Knob MOST_MATCHES_SENT = new Knob("scan_run.most_matches_sent", 64, 2);

    /** So many rows of a table are read in order from the start, since they are unlikely to fit in a page. */
    private static final Knob MANY_ROWS = new Knob("scan_run.many_rows", 100_000, 4);

    /** To fetch a row and join it here takes about as long as to send a table that takes so many bytes in memory. */
    private static final int BYTES_PER_FETCHED_ROW = 24;

    /** So that a short row or group for each key of one batch of a Bloom filter fits in a page. */
    private static final int RESULT_BYTES_PER_FILTER_BYTE = 6;

    /** Each batch is a pass over all the keys that a worker knows. */
    private static final int MOST_FILTER_BATCHES = 32;

    private final Scans scans;
    private final Pipeline.Scan scan;
    private final List<Step> steps;
    private final Context context;
    private final Scans.Reader reader;
    private final IndexInfo index;
    private final ScanSpec filledIn;
    /** Whether its cursors must mean the same to another scan, which may have other batches of keys. */
    private final boolean sharesCursors;

    private final long mostBytesSent;

    ScanRun(Scans scans, Pipeline.Scan scan, List<Step> steps, Context context, Scans.Reader reader) {
        this.scans = scans;
        this.scan = scan;
        this.steps = steps;
        this.context = context;
        this.reader = reader;
        index = scans.indexOf(scan);
        filledIn = scans.filledIn(scan.spec());
        sharesCursors = scan.extent().orElse(null) instanceof Pipeline.Rest;
        mostBytesSent = sharesCursors ? 0 : scans.mostBytesSent();
    }

    /** As {@link Scans#run}. */
    void run(List<ScanSpec.BloomPredicate> bloomPredicates, Sink out) {
        SentKeys keys = scan.keys().isEmpty() ? SentKeys.NONE : chooseKeys();
        StageSplit split = split(
                keys.groupedFirst().isEmpty()
                        ? steps
                        : EarlyAggregate.byKeyOf(keys.groupedFirst()::contains, steps, context, scans),
                keys.unsent());
        List<KeyFilter> lists = keys.lists();
        Optional<KeyFilter> late = reader.numbered().isPresent() || lists.isEmpty() ? Optional.empty() : lateKey(lists);
        StageSplit running = late.map(key -> LateKey.rewrite(
                        split,
                        scan.spec().output().indexOf(key.column()),
                        key.table(),
                        table -> context.tables().apply(table).width()))
                .orElse(split);
        boolean ordered = reader.expectedRows() > MANY_ROWS.value()
                && keys.sets().stream().allMatch(set -> set.size() == 0)
                && running.onWorkers().stream().allMatch(Step.Project.class::isInstance);
        Sink sink = context.open(running.onCoordinator(), out);
        Branch taken = new Branch(sink.takesLargeBatches() ? sink : rows -> context.emit(rows, sink));
        try (Memory held = scans.memory().part()) {
            ScanSpec spec = RangeFilters.addTo(filledIn, steps, context, held)
                    .withBloomPredicates(Lists.concat(bloomPredicates, keys.bloomPredicates()));
            Fragment fragment = fragment(spec, lists, running.onWorkers(), late);
            ScanReport report = reader.numbered()
                    .map(numbered -> numbered.report(split, keys.sets()))
                    .orElseGet(() -> new ScanReport(scan, split, keys.sets()));
            scans.reports().add(report);
            var fetched = reader.numbered().map(NumberedScan::fetched).orElse(List.of());
            read(scans.jobs(index, fragment, ordered, fetched, held), report, held, taken);
            report.ended();
        }
        reader.numbered().ifPresent(numbered -> numbered.readDeclined(running.onWorkers(), taken));
        sink.finish();
    }

    /** If it stops for an idle reader, it drops the pages that have arrived, and later reads them again at the same cut. */
    private void read(
            Function<List<ShardCursor>, ExchangeManager.Job> jobs, ScanReport report, Memory held, Sink sink) {
        for (List<ShardCursor> rest = scans.cursors(index, scan); !rest.isEmpty(); ) {
            Pages pages = scans.pages(jobs.apply(rest), held);
            report.follow(pages.exchange()::traffic);
            rest = pages.feedAll(
                    () -> !sharesCursors && scans.shouldPause(),
                    page -> reader.numbered().ifPresent(numbered -> numbered.take(page)),
                    rows -> {
                        report.received(rows);
                        if (reader.chunk().filter(Chunk::isFull).isPresent()) {
                            pages.exchange().drain();
                        }
                        return sink.accept(rows);
                    });
            leaveUnread(pages.exchange().unread());
            if (!rest.isEmpty()) {
                scans.awaitReader();
            }
        }
    }

    private void leaveUnread(List<ShardCursor> cursors) {
        if (!cursors.isEmpty()) {
            reader.chunk()
                    .orElseThrow(
                            () -> ErrorCode.INTERNAL.error("a scan of ", scan.index(), " ended before its last row"))
                    .endAt(cursors);
        }
    }

    private SentKeys chooseKeys() {
        var choice = new DynamicFilterChoice(
                scan,
                scans.receiversOf(scan),
                context.tables(),
                scans.query().dynamicFilterMode(),
                spec -> scans.estimate(scan.index(), spec).rows(),
                column -> scan.estimate()
                        .filter(_ -> !column.equals(Column.ID))
                        .map(size -> scans.statistics(scan.index(), column, size.documents())
                                .distinct())
                        .orElse(Double.POSITIVE_INFINITY));
        SentKeys keys = choice.choose(
                split(steps, Set.of()).joinedOnWorkers(),
                this::canGroupFirst,
                scans.maxTerms(scan),
                mostBytesSent,
                reader.numbered().isEmpty() && !readsAllForEachBatch());
        for (KeyFilter key : scan.keys()) {
            if (context.tables().apply(key.table()) instanceof SpilledTable table) {
                int count = (int) Math.min(Integer.MAX_VALUE, table.rows());
                long sizedFor =
                        Math.min(count, scans.coordinator().settings().queryMemoryBytes() / MEMORY_PER_FILTERED_KEY);
                table.filter(key.key(), sizedFor, context).ifPresent(bits -> keys.addFilter(key, count, bits));
            }
        }
        return keys;
    }

    /** At a named cut, large segments have no postings. So a Bloom filter takes one pass over them, and a list one for each of its batches. */
    private boolean readsAllForEachBatch() {
        return scans.isLargeAtPin(scan)
                && scan.keys().stream()
                        .noneMatch(
                                key -> scan.spec().columns().get(key.column()).isId());
    }

    private boolean canGroupFirst(int table) {
        return reader.numbered().isEmpty()
                && !EarlyAggregate.byKeyOf(other -> other == table, steps, context, scans)
                        .equals(steps);
    }

    private StageSplit split(List<Step> all, Set<Integer> unsent) {
        StageSplit split = StageSplit.of(all, table -> isSendable(table) && !unsent.contains(table), this::hasHotKey);
        return scans.isLowOnMemory() ? split.withTextMadeOnCoordinator(all) : split;
    }

    private boolean isSendable(int number) {
        return context.tables().apply(number) instanceof InMemoryTable held
                && held.sizeInBytes() <= mostBytesSent
                && repaysSending(held, number);
    }

    private boolean hasHotKey(int number) {
        return table(number).rowsOfRepeatedKeys().anyMatch(rows -> rows > MOST_MATCHES_SENT.value())
                || table(number).hasWideValue();
    }

    private InMemoryTable table(int number) {
        return (InMemoryTable) context.tables().apply(number);
    }

    /** A table that filters no scan goes to every worker only to save fetching the rows that would meet it. */
    private boolean repaysSending(InMemoryTable table, int number) {
        double share = scan.extent().orElse(null) instanceof Pipeline.Shards(int from, int to)
                ? (double) (to - from) / index.settings().shards()
                : 1;
        double copies =
                Math.min(KeySet.Receivers.MOST_FELT, share * index.groups().size());
        return !Lists.any(
                steps,
                step -> step instanceof Step.Probe probe
                        && probe.table() == number
                        && probe.isLookup()
                        && share * (double) probe.lookups() * BYTES_PER_FETCHED_ROW
                                < (double) table.sizeInBytes() * copies);
    }

    /** The longest list of text whose column the scan gives once, and does not check again after the shards have. */
    private Optional<KeyFilter> lateKey(List<KeyFilter> shortestFirst) {
        ScanSpec spec = filledIn;
        for (KeyFilter key : shortestFirst.reversed()) {
            Column column = spec.columns().get(key.column());
            if (column.type() == Type.TEXT
                    && !column.isId()
                    && ((JoinTable) table(key.table())).hasSingleKey()
                    && spec.output().contains(key.column())
                    && Collections.frequency(Lists.map(spec.output(), spec.columns()::get), column) == 1
                    && (spec.mostTerms() <= scans.maxTerms(scan)
                            || Exprs.columns(spec.filter()).stream()
                                    .mapToObj(spec.columns()::get)
                                    .noneMatch(column::equals))) {
                return Optional.of(key);
            }
        }
        return Optional.empty();
    }

    private Fragment fragment(ScanSpec spec, List<KeyFilter> keys, List<Step> onWorkers, Optional<KeyFilter> late) {
        Map<Integer, ConciseTable> concise = new TreeMap<>();
        Map<Integer, JoinTable> sent = new TreeMap<>();
        for (Step step : onWorkers) {
            if (step instanceof Step.Probe probe) {
                switch (table(probe.table())) {
                    case JoinTable table -> sent.put(probe.table(), table);
                    case ConciseTable table -> concise.put(probe.table(), table);
                }
            }
        }
        keys.forEach(key -> sent.computeIfAbsent(key.table(), number -> ((JoinTable) table(number)).keysOnly()));
        return new Fragment(
                Fragment.Goal.ROWS,
                scans.target(index),
                spec,
                keys,
                sent,
                List.copyOf(onWorkers),
                late,
                reader.bound(),
                concise,
                reader.numbered().map(NumberedScan::asked),
                filterBatches(spec));
    }

    /** Another node that goes on from its cursors might not have the same filter. */
    private int filterBatches(ScanSpec spec) {
        if (sharesCursors
                || spec.bloomPredicates().isEmpty()
                || reader.numbered().isPresent()) {
            return 0;
        }
        long bytes = (long) RESULT_BYTES_PER_FILTER_BYTE
                * spec.bloomPredicates().getFirst().filter().sizeInBytes();
        return (int) Math.min(
                MOST_FILTER_BATCHES,
                Math.ceilDiv(bytes, scans.coordinator().settings().pageBytes()));
    }
}
