package io.cutline.join;

import io.cutline.core.CutlineException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

/** Lets any thread stop a query, whether its own thread is computing or waiting. It uses no interrupt, which would close files. */
final class Control {
    private static final long TURN_NANOS = Duration.ofMillis(1).toNanos();

    private volatile CutlineException reason;
    private volatile CompletableFuture<?> awaited = new CompletableFuture<>();
    private long runningSinceNanos = System.nanoTime();

    synchronized void cancel(CutlineException why) {
        if (reason == null) {
            reason = why;
            awaited.completeExceptionally(why);
        }
    }

    /** Throws if cancelled. Nothing preempts a virtual thread, so it also lets others run now and then. */
    void checkpoint() {
        throwIfCancelled();
        if (System.nanoTime() - runningSinceNanos > TURN_NANOS) {
            yieldCarrier();
            runningSinceNanos = System.nanoTime();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private static void yieldCarrier() {
        Thread.yield();
    }

    <T> T await(CompletableFuture<T> future) {
        awaited = future;
        throwIfCancelled();
        if (future.state() == Future.State.SUCCESS) {
            return future.resultNow();
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        } finally {
            runningSinceNanos = System.nanoTime();
        }
    }

    private void throwIfCancelled() {
        if (reason != null) {
            throw reason;
        }
    }
}
