package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.CpuScheduler;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/** Lets any thread stop a query, whether its own thread is computing or waiting. It uses no interrupt, which would close files. */
final class QueryControl {
    private volatile CutlineException reason;
    private final Queue<CompletableFuture<?>> watched = new ConcurrentLinkedQueue<>();
    private final LongSupplier patienceMillis;
    private final Optional<QueryTimeline> timeline;

    /** For work that joins nothing. */
    QueryControl() {
        this(() -> 0, Optional.empty());
    }

    QueryControl(LongSupplier patienceMillis, Optional<QueryTimeline> timeline) {
        this.patienceMillis = patienceMillis;
        this.timeline = timeline;
    }

    Optional<QueryTimeline> timeline() {
        return timeline;
    }

    /** How much longer the query may wait for a join index or numbering that is being built. */
    long patienceMillis() {
        return patienceMillis.getAsLong();
    }

    synchronized void cancel(CutlineException why) {
        if (reason == null) {
            reason = why;
            watched.forEach(future -> future.completeExceptionally(why));
        }
    }

    boolean isCancelled() {
        return reason != null;
    }

    /** Lets other work have a turn, and throws if cancelled. */
    void checkpoint() {
        CpuScheduler.checkpoint();
        if (reason != null) {
            throw reason;
        }
    }

    /** Makes the future fail if the query is cancelled before it ends. */
    <T> CompletableFuture<T> watch(CompletableFuture<T> future) {
        watched.removeIf(CompletableFuture::isDone);
        watched.add(future);
        if (reason != null) {
            future.completeExceptionally(reason);
        }
        return future;
    }

    <T> T await(CompletableFuture<T> future) {
        checkpoint();
        try {
            return CpuScheduler.await(watch(future));
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        }
    }
}
