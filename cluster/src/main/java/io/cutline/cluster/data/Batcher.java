package io.cutline.cluster.data;

import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
 * overlap, batches that are not full are also kept {@code spacing} apart. Batches reach the sender in the order of their items.
 */
public final class Batcher<T, R> {
    /** Beyond this, sharing saves nothing that matters. An item is never divided, so a batch may be larger by one item. */
    static final int FULL_BYTES = 128 << 10;

    private final Scheduler scheduler;
    private final Duration mostWait;
    private final Supplier<Duration> spacing;
    private final Function<List<T>, CompletableFuture<List<R>>> sender;
    private Batch open = new Batch();

    /** The batch that left last, while the open one should wait for it. Otherwise null. */
    private Batch awaited;

    /** Closed, and not yet given to the sender. Whichever thread is sending takes them all, or two threads could swap them. */
    private final Queue<Batch> closed = new ArrayDeque<>();

    private boolean isSending;

    private final class Batch {
        final List<T> items = new ArrayList<>();
        final CompletableFuture<List<R>> results = new CompletableFuture<>();
        long bytes;

        long leftNanos;

        /** How long the next batch waits for this one, at most. The answer shortens it. */
        long holdsNanos;

        Scheduler.Timer timer = () -> {};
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
    }

    /** The item is sent exactly once, even if the future is cancelled. It fails if its batch does. */
    public CompletableFuture<R> add(T item, long bytes) {
        Batch batch;
        int place;
        boolean leaves;
        synchronized (this) {
            batch = open;
            place = batch.items.size();
            batch.items.add(item);
            batch.bytes += bytes;
            long waitNanos = awaited == null ? 0 : awaited.leftNanos + awaited.holdsNanos - scheduler.nanoTime();
            leaves = waitNanos <= 0 || batch.bytes >= FULL_BYTES;
            if (leaves) {
                close();
            } else if (place == 0) {

                batch.timer = scheduler.schedule(Duration.ofNanos(waitNanos), () -> sendIfOpen(batch));
            }
        }
        CompletableFuture<R> result = batch.results.thenApply(results -> results.get(place));
        if (leaves) {
            sendClosed();
        }
        return result;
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
        open.leftNanos = scheduler.nanoTime();
        open.holdsNanos = Math.max(mostWait.toNanos(), spacing.get().toNanos());
        awaited = open;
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
        synchronized (this) {
            if (!batch.equals(awaited)) {
                return;
            }
            batch.holdsNanos = spacing.get().toNanos();
            long waitNanos = batch.leftNanos + batch.holdsNanos - scheduler.nanoTime();
            if (open.items.isEmpty()) {
                awaited = waitNanos > 0 && batch.items.size() > 1 ? batch : null;
                return;
            }
            if (waitNanos > 0) {
                Batch waiting = open;
                waiting.timer.cancel();
                waiting.timer = scheduler.schedule(Duration.ofNanos(waitNanos), () -> sendIfOpen(waiting));
                return;
            }
            close();
        }
        sendClosed();
    }
}
