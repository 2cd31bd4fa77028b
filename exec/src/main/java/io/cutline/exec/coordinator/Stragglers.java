package io.cutline.exec.coordinator;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** Finds the tasks of one join whose first reply takes far longer than most, as for speculative execution. Thread-safe. */
final class Stragglers {
    /** The tasks have equal shares of the shards, but not of the rows. */
    private static final int TIMES_USUAL = 5;

    private static final long LEAST_NANOS = Duration.ofMillis(400).toNanos();

    private final int tasks;
    private final LongSupplier clock;
    private final long startNanos;
    private final Set<String> answered = new HashSet<>();
    private long limitNanos = Long.MAX_VALUE;

    Stragglers(int tasks, LongSupplier clock) {
        this.tasks = tasks;
        this.clock = clock;
        startNanos = clock.getAsLong();
    }

    synchronized void answered(String task) {
        if (answered.add(task) && answered.size() == (tasks + 1) / 2) {
            limitNanos = Math.max(LEAST_NANOS, TIMES_USUAL * (clock.getAsLong() - startNanos));
        }
    }

    synchronized boolean includes(String task) {
        return !answered.contains(task) && clock.getAsLong() - startNanos > limitNanos;
    }
}
