package io.cutline.exec.task;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Task;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.Codec;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.Scanner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Makes one page. It starts on one thread, and spreads over the node's cores only if it turns out to be long, or is
 * known to be heavy. It ends after a page's worth of rows or about a second, so that little is lost with the node.
 *
 * <p>A projection gives rows in no order, so a slice that reads one counts only if its whole result fits in the page. It is so much
 * faster that it is tried even for a scan in order. Only a slice that overflows is then read again from the shards' parts.
 */
final class ScanTask {
    private static final long ALONE_NANOS = Duration.ofMillis(5).toNanos();
    static final long PAGE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LOOK_AT_READERS_NANOS = Duration.ofMillis(100).toNanos();
    private static final int SMALL_SLICES_PER_CORE = 8;
    private static final int USUAL_ROW_BYTES = 64;
    private static final double MERGED_SHARE = 0.6;
    private static final int MERGE_BYTES_PER_BYTE = 6;

    private final ScanRequest request;
    private final OpenFragment fragment;
    private final CpuScheduler cpu;
    private final Task task = CpuScheduler.currentTask().orElseThrow();
    private final long pageBytes;
    private final Memory memory;
    private final BooleanSupplier abandoned;
    private final boolean heavy;

    private final Deque<ShardBatch> waiting = new ArrayDeque<>();
    /** What is left for the next page without being tried. */
    private final List<Readers.Position> deferred = new ArrayList<>();

    private final List<Batch> rows = new ArrayList<>();
    private final List<CompletableFuture<Void>> helpers = new ArrayList<>();
    /** Null unless the slices are key batches of the same shards. */
    private KeyBatchOrder batchOrder;

    /** Whether slices are read in order, or are read again so if they overflow. */
    private boolean ordered;

    private boolean projected;
    private Readers readers;
    private volatile long lookedAtReadersNanos;
    private volatile boolean overdue;
    private long workingSinceNanos;
    private int slicesRead;
    private long rowBytes;
    private long docsVisited;
    private boolean begun;
    private boolean overflowed;
    private volatile Throwable failure;

    ScanTask(ScanRequest request, OpenFragment fragment, CpuScheduler cpu, long pageBytes, BooleanSupplier abandoned) {
        this.request = request;
        this.fragment = fragment;
        this.cpu = cpu;
        this.pageBytes = pageBytes;
        this.abandoned = abandoned;
        memory = fragment.memory().part();
        heavy = request.ordered() || fragment.hasManyKeys();
    }

    /**
     * Empty if it gave up because its readers were overdue.
     *
     * @param stopwatch started by this thread when it began on the request
     * @param staysHere whether the page is for this node, and need not be encoded
     */
    Optional<ScanReply.Page> run(Readers readers, Stopwatch stopwatch, boolean staysHere) {
        this.readers = readers;
        try (memory) {
            ShardBatch first = new ShardBatch(readers.opened()).furthestBehind();
            Scanner.Sharing sharing = first.sharing(fragment);
            if (request.mayDecline() && (sharing == Scanner.Sharing.NONE_YET || fragment.isWarming())) {
                return Optional.of(declined(stopwatch));
            }
            projected = sharing == Scanner.Sharing.GROUP || sharing == Scanner.Sharing.NODE;
            ordered = request.ordered() || fragment.streams();
            workingSinceNanos = System.nanoTime();
            lookedAtReadersNanos = workingSinceNanos;
            if (heavy) {
                task.lowerTo(Priority.HEAVY);
            }
            if (projected && fragment.batchCount() > 1) {
                runByKeyBatch(first, readers.opened());
            } else {
                runAll(slices(readers.opened(), sharing), heavy);
            }
            if (overdue) {
                return Optional.empty();
            }
            if (failure != null) {
                throw CutlineException.of(failure);
            }
            mergeSlices();
            List<ShardCursor> remaining = new ArrayList<>(readers.unopened());
            deferred.forEach(shard -> remaining.add(shard.cursor()));
            waiting.forEach(slice -> slice.shards().forEach(shard -> remaining.add(shard.cursor())));
            var page = new ScanReply.Rows(rows);
            // An unordered page can far overshoot its size, and waits in less memory when it is encoded.
            Packed packed = staysHere && (request.ordered() || rowBytes <= pageBytes)
                    ? Packed.staying(page, rowBytes)
                    : Packed.of(Codec.of(ScanReply.Rows.class), page, memory);
            return Optional.of(new ScanReply.Page(
                    packed, remaining, readers.refusals(), overflowed, stopwatch.work(docsVisited, cpu.delay())));
        }
    }

    /**
     * Merges the slices' groups, so that fewer travel and the coordinator has less to do. Slices that found few repeats within
     * themselves will hardly have more in common. Nor do key batches, which have keys of their own.
     */
    private void mergeSlices() {
        boolean byKeyBatch = fragment.dividesFilter() ? projected : fragment.batchCount() > 1;
        if (slicesRead < 2 || !fragment.endsInAggregate() || byKeyBatch) {
            return;
        }
        long groups = rows.stream().mapToLong(Batch::rows).sum();
        try (Memory working = fragment.memory().part()) {
            if (groups < Batch.TARGET_ROWS
                    || groups > MERGED_SHARE * docsVisited
                    || !working.trySet(MERGE_BYTES_PER_BYTE * rowBytes)) {
                return;
            }
            working.set(0);
            RowCollector merged = new RowCollector(working);
            Context context = new Context(working, () -> checkpoint(abandoned), _ -> null, Optional.empty());
            Sink merge = context.open(fragment.fragment().merge(), merged);
            rows.forEach(batch -> context.emit(batch, merge));
            rows.clear();
            merge.finish();
            rows.addAll(merged.batches());
            rowBytes = working.used();
        }
    }

    private ScanReply.Page declined(Stopwatch stopwatch) {
        List<ScanReply.Refusal> refusals = request.cursors().stream()
                .map(cursor -> new ScanReply.Refusal(cursor.shard(), ScanReply.Reason.COLD))
                .toList();
        Packed none = Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of()), memory);
        return new ScanReply.Page(none, request.cursors(), refusals, false, stopwatch.work(0, cpu.delay()));
    }

    /**
     * Long lists are divided by key batch, since dividing the shards would repeat every look-up. Shards that are ahead of the
     * others wait for them.
     */
    private void runByKeyBatch(ShardBatch first, List<Readers.Position> all) {
        all.stream().filter(shard -> shard.cursor().batch() > first.batch()).forEach(deferred::add);
        List<Readers.Position> rest = first.shards();
        if (!first.isMidway()) {
            int end = deferred.stream()
                    .mapToInt(shard -> shard.cursor().batch())
                    .min()
                    .orElse(fragment.batchCount());
            batchOrder = new KeyBatchOrder(first);
            ordered = false;
            // Once one batch has overflowed the next may well, and all that helpers had done beside it would be lost.
            runAll(first.byKeyBatch(end), !fragment.hasOverflowed());
            waiting.clear();
            rest = batchOrder.rest();
            batchOrder = null;
            if (!overflowed || rest.isEmpty() || failure != null) {
                overflowed = false;
                deferred.addAll(rest);
                return;
            }
            fragment.noteOverflow();
        }
        ordered = true;
        overflowed = false;
        begun = false;
        rowBytes = rows.stream().mapToLong(Batch::sizeInBytes).sum();
        runAll(ShardBatch.of(rest, SMALL_SLICES_PER_CORE * cpu.cores()), true);
    }

    private void runAll(List<ShardBatch> slices, boolean withHelpers) {
        waiting.addAll(slices);
        if (withHelpers) {
            callHelpers();
        }
        work(false);
        // The readers must outlive every thread, so this waits after a failure too.
        helpers.forEach(CpuScheduler::await);
        helpers.clear();
    }

    private List<ShardBatch> slices(List<Readers.Position> shards, Scanner.Sharing sharing) {
        if (projected && !ordered) {
            return sharing == Scanner.Sharing.GROUP
                    ? ShardBatch.of(shards, 1, Long.MAX_VALUE)
                    : List.of(new ShardBatch(shards));
        }
        if (heavy && fragment.goesRowByRow()) {
            // The shares of a join arrive together. In one order they would all wait for whichever builds a column
            // first.
            List<ShardBatch> slices = ShardBatch.of(shards, smallSlicesOf(shards));
            Collections.shuffle(slices, new SplittableRandom(request.scan().hashCode()));
            return slices;
        }
        if (heavy || fragment.aggregatesMany()) {
            return ShardBatch.of(shards, cpu.cores());
        }
        return fragment.readsBestFirst() && !shards.isEmpty()
                ? List.of(new ShardBatch(shards))
                : ShardBatch.of(shards, 1);
    }

    /** Each slice of a projection looks up all the keys, and passes over the others' rows. So it takes as many shards as a page could hold. */
    private int smallSlicesOf(List<Readers.Position> shards) {
        int most = SMALL_SLICES_PER_CORE * cpu.cores();
        return projected
                ? Math.clamp(Math.ceilDiv(Readers.documentsOf(shards) * USUAL_ROW_BYTES, pageBytes), 1, most)
                : most;
    }

    private void work(boolean helper) {
        try {
            Effort.under(this::checkpoint, () -> takeSlices(helper));
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    private void takeSlices(boolean helper) {
        for (ShardBatch slice = take(); slice != null; slice = take()) {
            boolean triesProjection = ordered && projected && !slice.isMidway();
            if (!read(slice, ordered && !triesProjection)) {
                read(slice, true);
            }
            if (!helper && helpers.isEmpty() && System.nanoTime() - workingSinceNanos > ALONE_NANOS) {
                callHelpers();
            }
        }
    }

    /** False if it overflowed, and should be read in order instead. */
    private boolean read(ShardBatch slice, boolean inOrder) {
        Context context = new Context(memory.part(), this::checkpoint, fragment.fragment()::table, Optional.empty());
        checkpoint();
        ShardBatch.Outcome outcome = slice.run(fragment, context, inOrder, projected, pageBytes);
        if (ordered && !inOrder && outcome.overflowed()) {
            context.memory().close();
            addVisits(outcome);
            return false;
        }
        add(slice, outcome, context.memory().used());
        return true;
    }

    private synchronized void addVisits(ShardBatch.Outcome outcome) {
        docsVisited += outcome.docsVisited();
    }

    private void checkpoint() {
        checkpoint(() -> failure != null || abandoned.getAsBoolean() || areReadersOverdue());
    }

    /** There may be hundreds, so it looks only now and then. */
    private boolean areReadersOverdue() {
        long now = System.nanoTime();
        if (now - lookedAtReadersNanos > LOOK_AT_READERS_NANOS) {
            lookedAtReadersNanos = now;
            if (readers.areOverdue()) {
                overdue = true;
            }
        }
        return overdue;
    }

    static void checkpoint(BooleanSupplier abandoned) {
        CpuScheduler.checkpoint();
        if (abandoned.getAsBoolean()) {
            throw ErrorCode.CANCELLED.error("the scan was abandoned");
        }
    }

    private synchronized void callHelpers() {
        for (int i = Math.min(waiting.size() - 1, cpu.idleCores()); i > 0; i--) {
            CompletableFuture<Void> done = new CompletableFuture<>();
            helpers.add(done);
            cpu.start(task, () -> {
                work(true);
                done.complete(null);
            });
        }
    }

    /** The next slice, or null once it is time to reply. */
    private synchronized ShardBatch take() {
        boolean enough = overflowed || rowBytes > pageBytes || System.nanoTime() - workingSinceNanos > PAGE_NANOS;
        if (begun && enough) {
            return null;
        }
        begun = true;
        return waiting.poll();
    }

    private synchronized void add(ShardBatch slice, ShardBatch.Outcome outcome, long bytes) {
        slicesRead++;
        rowBytes += bytes;
        addVisits(outcome);
        overflowed |= outcome.overflowed();
        if (batchOrder == null) {
            rows.addAll(outcome.rows());
            if (projected && fragment.batchCount() > 1) {
                deferred.addAll(outcome.rest());
            } else {
                waiting.addAll(ShardBatch.of(outcome.rest(), 1));
            }
            return;
        }
        batchOrder.add(slice.batch(), outcome).forEach(counted -> rows.addAll(counted.rows()));
        if (outcome.rest().isEmpty()) {
            waiting.clear();
        }
    }

    private synchronized void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }
}
