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
 */
final class ScanTask {
    private static final long ALONE_NANOS = Duration.ofMillis(5).toNanos();
    private static final long PAGE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LOOK_AT_READERS_NANOS = Duration.ofMillis(100).toNanos();
    private static final int SMALL_SLICES_PER_CORE = 8;

    private final ScanRequest request;
    private final OpenFragment fragment;
    private final CpuScheduler cpu;
    private final Task task = CpuScheduler.currentTask().orElseThrow();
    private final long pageBytes;
    private final Memory memory;
    private final BooleanSupplier abandoned;
    private final boolean heavy;

    private final Deque<ShardBatch> waiting = new ArrayDeque<>();
    private final List<Batch> rows = new ArrayList<>();
    private final List<CompletableFuture<Void>> helpers = new ArrayList<>();
    /** Null unless the slices are key batches of the same shards. */
    private KeyBatchOrder batchOrder;

    private Readers readers;
    private volatile long lookedAtReadersNanos;
    private volatile boolean overdue;
    private long workingSinceNanos;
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
            waiting.addAll(slices(readers.opened()));
            workingSinceNanos = System.nanoTime();
            lookedAtReadersNanos = workingSinceNanos;
            if (heavy) {
                task.lowerTo(Priority.HEAVY);
                callHelpers();
            }
            work(false);
            // The readers must outlive every thread, so this waits after a failure too.
            helpers.forEach(CpuScheduler::await);
            if (overdue) {
                return Optional.empty();
            }
            if (failure != null) {
                throw CutlineException.of(failure);
            }
            List<ShardCursor> remaining = new ArrayList<>(readers.unopened());
            if (batchOrder != null) {
                batchOrder.rest().forEach(shard -> remaining.add(shard.cursor()));
            } else {
                waiting.forEach(slice -> slice.shards().forEach(shard -> remaining.add(shard.cursor())));
            }
            var page = new ScanReply.Rows(rows);
            // An unordered page can far overshoot its size, and waits in less memory when it is encoded.
            Packed packed = staysHere && (request.ordered() || rowBytes <= pageBytes)
                    ? Packed.staying(page, rowBytes)
                    : Packed.of(Codec.of(ScanReply.Rows.class), page, memory);
            return Optional.of(new ScanReply.Page(
                    packed, remaining, readers.refusals(), overflowed, stopwatch.work(docsVisited, cpu.delay())));
        }
    }

    private List<ShardBatch> slices(List<Readers.Position> shards) {
        ShardBatch all = new ShardBatch(shards);
        Scanner.Sharing sharing = request.ordered() ? Scanner.Sharing.NONE : all.sharing(fragment);
        if (sharing == Scanner.Sharing.GROUP && fragment.batchCount() == 1) {
            return ShardBatch.of(shards, 1, Long.MAX_VALUE);
        }
        if (sharing != Scanner.Sharing.NONE) {
            batchOrder = new KeyBatchOrder(all);
            return all.byKeyBatch(fragment.batchCount());
        }
        if (heavy && fragment.goesRowByRow()) {
            // The shares of a join arrive together. In one order they would all wait for whichever builds a column
            // first.
            List<ShardBatch> slices = ShardBatch.of(shards, SMALL_SLICES_PER_CORE * cpu.cores());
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

    private void work(boolean helper) {
        try {
            Effort.under(this::checkpoint, () -> takeSlices(helper));
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    private void takeSlices(boolean helper) {
        for (ShardBatch slice = take(); slice != null; slice = take()) {
            Context context = new Context(
                    memory.part(), this::checkpoint, fragment.fragment().tables()::get, Optional.empty());
            checkpoint();
            ShardBatch.Outcome outcome = slice.run(fragment, context, request.ordered(), pageBytes);
            add(slice, outcome, context.memory().used());
            if (!helper && helpers.isEmpty() && System.nanoTime() - workingSinceNanos > ALONE_NANOS) {
                callHelpers();
            }
        }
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
        rowBytes += bytes;
        docsVisited += outcome.docsVisited();
        overflowed |= outcome.overflowed();
        if (batchOrder == null) {
            rows.addAll(outcome.rows());
            waiting.addAll(ShardBatch.of(outcome.rest(), 1));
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
