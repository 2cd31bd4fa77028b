package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Lets any thread stop a query, whether its own thread is computing or waiting. It uses no interrupt, which would close files. */
final class QueryControl {
    private volatile CutlineException reason;
    private volatile CompletableFuture<?> watched = new CompletableFuture<>();

    synchronized void cancel(CutlineException why) {
        if (reason == null) {
            reason = why;
            watched.completeExceptionally(why);
        }
    }

    boolean isCancelled() {
        return reason != null;
    }

    /** Throws if cancelled. */
    void checkpoint() {
        if (reason != null) {
            throw reason;
        }
    }

    /** Makes the future fail if the query is cancelled before another is watched. */
    <T> CompletableFuture<T> watch(CompletableFuture<T> future) {
        watched = future;
        if (reason != null) {
            future.completeExceptionally(reason);
        }
        return future;
    }

    <T> T await(CompletableFuture<T> future) {
        checkpoint();
        try {
            return watch(future).join();
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        }
    }
}
