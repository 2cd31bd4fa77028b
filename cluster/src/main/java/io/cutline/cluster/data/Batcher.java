package io.cutline.cluster.data;

import com.google.common.primitives.Longs;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Group commit: what arrives while a batch is under way leaves together, as the next batch. So a lone writer never waits, and
 * many writers share the cost of a call or a log entry. Thread-safe.
 *
 * <p>A batch leaves when the one before it has been answered, when that one has been under way for {@code mostWait}, or when it
 * is full. A slow batch therefore holds up the next only briefly, and several may be under way at once. Once writers are seen to
 * overlap, batches that are not full are also kept {@code spacing} apart, and small ones as far as the patience of all their items allows.
 * Batches reach the sender in the order of their items.
 */
public final class Batcher<T, R> {
    /** Beyond this, sharing saves nothing that matters. An item is never divided, so a batch may be larger by one item. */
    static final int FULL_BYTES = 128 << 10;

    /** The work on this much is about what a batch costs by itself, so nobody's patience is used to gather more. */
    static final int SMALL_BYTES = 8 << 10;

    /** Writers that come at random often miss one another for a batch or two. */
    private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(500).toNanos();

    private final Scheduler scheduler;
    private final Duration mostWait;
    private final Supplier<Duration> spacing;
    private final Function<List<T>, CompletableFuture<List<R>>> sender;
    private Batch open = new Batch();

    /** Of the batch that left last. Null until one has. */
    private Departure last;

    /** Until when the items' patience is used, since writers have lately overlapped. */
    private long overlapUntilNanos;

    /** Closed, and not yet given to the sender. Whichever thread is sending takes them all, or two threads could swap them. */
    private final Queue<Batch> closed = new ArrayDeque<>();

    private boolean isSending;

    private final class Batch {
        final List<T> items = new ArrayList<>();
        final CompletableFuture<List<R>> results = new CompletableFuture<>();
        long bytes;

        /** The least of its items'. */
        long patienceNanos = Long.MAX_VALUE;

        Departure departure;

        /** Present while the timer is set. */
        OptionalLong dueNanos = OptionalLong.empty();

        Scheduler.Timer timer = () -> {};
    }

    private static final class Departure {
        final long nanos;
        boolean isAnswered;

        /** Whether the batch had several items, or one came while it was under way. */
        boolean isOverlapped;

        Departure(long nanos, boolean isOverlapped) {
            this.nanos = nanos;
            this.isOverlapped = isOverlapped;
        }
    }

    public Batcher(Scheduler scheduler, Duration mostWait, Function<List<T>, CompletableFuture<List<R>>> sender) {
        this(scheduler, mostWait, () -> Duration.ZERO, sender);
    }

    /** @param sender gives one result for each item, in order. It runs on any thread, and must not block */
    public Batcher(
            Scheduler scheduler,
            Duration mostWait,
            Supplier<Duration> spacing,
            Function<List<T>, CompletableFuture<List<R>>> sender) {
        this.spacing = spacing;
        this.scheduler = scheduler;
        this.mostWait = mostWait;
        this.sender = sender;
        overlapUntilNanos = scheduler.nanoTime();
    }

    /** The item is sent exactly once, even if the future is cancelled. It fails if its batch does. */
    public CompletableFuture<R> add(T item, long bytes) {
        return add(item, bytes, Duration.ZERO);
    }

    /** @param patience how long after the last batch this item may leave, for the sake of company */
    public CompletableFuture<R> add(T item, long bytes, Duration patience) {
        Batch batch;
        int place;
        boolean leaves;
        synchronized (this) {
            batch = open;
            place = batch.items.size();
            batch.items.add(item);
            batch.bytes += bytes;
            batch.patienceNanos = batch.bytes < SMALL_BYTES ? Math.min(batch.patienceNanos, patience.toNanos()) : 0;
            if (last != null && !last.isAnswered) {
                last.isOverlapped = true;
            }
            if (place > 0 || (last != null && !last.isAnswered)) {
                overlapUntilNanos = scheduler.nanoTime() + OVERLAP_REMEMBERED_NANOS;
            }
            leaves = closeOrWait();
        }
        CompletableFuture<R> result = batch.results.thenApply(results -> results.get(place));
        if (leaves) {
            sendClosed();
        }
        return result;
    }

    /** True if the open batch is due, and has been closed. Otherwise its timer is set. */
    private boolean closeOrWait() {
        Batch batch = open;
        if (last != null && batch.bytes < FULL_BYTES) {
            long dueNanos = last.nanos + gapNanos();
            long waitNanos = dueNanos - scheduler.nanoTime();
            if (waitNanos > 0) {
                if (!batch.dueNanos.equals(OptionalLong.of(dueNanos))) {
                    batch.timer.cancel();
                    batch.dueNanos = OptionalLong.of(dueNanos);
                    batch.timer = scheduler.schedule(Duration.ofNanos(waitNanos), () -> sendIfOpen(batch));
                }
                return false;
            }
        }
        close();
        return true;
    }

    /** From the last batch to the open one. */
    private long gapNanos() {
        return Longs.max(
                last.isAnswered ? 0 : mostWait.toNanos(),
                last.isOverlapped ? spacing.get().toNanos() : 0,
                scheduler.nanoTime() - overlapUntilNanos < 0 ? open.patienceNanos : 0);
    }

    private void sendIfOpen(Batch batch) {
        synchronized (this) {
            if (!batch.equals(open)) {
                return;
            }
            close();
        }
        sendClosed();
    }

    private void close() {
        assert Thread.holdsLock(this) && !open.items.isEmpty();
        open.timer.cancel();
        open.departure = new Departure(scheduler.nanoTime(), open.items.size() > 1);
        last = open.departure;
        closed.add(open);
        open = new Batch();
    }

    private void sendClosed() {
        synchronized (this) {
            if (isSending) {
                return;
            }
            isSending = true;
        }
        for (Batch batch = nextToSend(); batch != null; batch = nextToSend()) {
            send(batch);
        }
    }

    private synchronized Batch nextToSend() {
        isSending = !closed.isEmpty();
        return closed.poll();
    }

    private void send(Batch batch) {
        CompletableFuture.completedFuture(batch.items).thenCompose(sender).whenComplete((results, failure) -> {
            answered(batch);
            if (failure == null) {
                batch.results.complete(results);
            } else {
                batch.results.completeExceptionally(failure);
            }
        });
    }

    private void answered(Batch batch) {
        boolean leaves;
        synchronized (this) {
            batch.departure.isAnswered = true;
            leaves = batch.departure.equals(last) && !open.items.isEmpty() && closeOrWait();
        }
        if (leaves) {
            sendClosed();
        }
    }
}
