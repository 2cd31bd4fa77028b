package io.cutline.raft;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Between futures and the blocking calls that Ratis makes and offers. */
final class Futures {
    private Futures() {}

    /** The result, or empty if it does not come in time. */
    static <T> Optional<T> poll(Future<T> future, Duration timeout) throws IOException {
        try {
            return Optional.of(future.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException e) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage(), e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** For a future that has a timeout of its own. */
    static <T> T await(Future<T> future) throws IOException {
        return poll(future, Duration.ofDays(1)).orElseThrow();
    }

    static <T> T unchecked(Callable<T> task) {
        try {
            return task.call();
        } catch (CutlineException e) {
            throw e;
        } catch (Exception e) {
            throw new CutlineException(ErrorCode.UNAVAILABLE, e.toString(), e);
        }
    }

    /** Whatever goes wrong, a full queue too, fails the future. */
    static <T> CompletableFuture<T> on(Executor executor, Callable<T> task) {
        try {
            return CompletableFuture.supplyAsync(() -> unchecked(task), executor);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    ErrorCode.UNAVAILABLE.error("the Raft replica is closed or overloaded"));
        }
    }
}
