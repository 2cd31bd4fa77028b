package io.cutline.harness.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs tasks side by side. */
public final class Threads {
    /** Platform threads, which the system slices fairly: a long export must not hold up the clock of a short query. */
    private static final Executor POOL = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("load-", 0).daemon().factory());

    private Threads() {}

    public static CompletableFuture<Void> start(Runnable task) {
        return CompletableFuture.runAsync(task, POOL);
    }

    /** Waits for all the tasks, and throws if any did. */
    public static void runAll(List<Runnable> tasks) {
        CompletableFuture.allOf(tasks.stream().map(Threads::start).toArray(CompletableFuture[]::new))
                .join();
    }
}
