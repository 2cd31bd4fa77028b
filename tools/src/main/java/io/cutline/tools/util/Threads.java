package io.cutline.tools.util;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Runs tasks side by side. */
public final class Threads {
    /** Platform threads, which the system slices fairly: a long export must not hold up the clock of a short query. */
    private static final Executor POOL = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("load-", 0).daemon().factory());

    private Threads() {}

    public static CompletableFuture<Void> start(Runnable task) {
        return CompletableFuture.runAsync(task, POOL);
    }

    /** Starts all the tasks again after every gap, without waiting for them, until the spell is over. Then waits. */
    public static void repeatDuring(Runnable spell, Duration gap, List<Runnable> tasks) {
        List<CompletableFuture<Void>> started = new ArrayList<>(List.of(start(spell)));
        while (!started.getFirst().isDone()) {
            tasks.forEach(task -> started.add(start(task)));
            LockSupport.parkNanos(gap.toNanos());
        }
        started.forEach(CompletableFuture::join);
    }

    /** Waits for all the tasks, and throws if any did. */
    public static void runAll(List<Runnable> tasks) {
        CompletableFuture.allOf(tasks.stream().map(Threads::start).toArray(CompletableFuture[]::new))
                .join();
    }
}
