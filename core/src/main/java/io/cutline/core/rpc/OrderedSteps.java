package io.cutline.core.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Begins steps in the order in which they were given, though each first waits for something of its own. Thread-safe. */
public final class OrderedSteps {
    private final Executor executor;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    public OrderedSteps(Executor executor) {
        this.executor = executor;
    }

    /**
     * A later step waits until this one has begun, and not until its result is there.
     *
     * @param awaited must end in time. If it fails, the step is left out
     */
    public <T, R> CompletableFuture<R> after(CompletableFuture<T> awaited, Function<T, CompletableFuture<R>> step) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        CompletableFuture<?> before;
        synchronized (this) {
            before = last;
            last = over;
        }
        return before.thenCompose(_ -> awaited)
                // Unlike thenApplyAsync, it leaves the thread after a failure too, so a run of those deepens no stack.
                .handleAsync(
                        (value, failure) -> {
                            try {
                                return failure == null ? step.apply(value) : CompletableFuture.<R>failedFuture(failure);
                            } finally {
                                over.complete(null);
                            }
                        },
                        executor)
                .thenCompose(result -> result);
    }
}
