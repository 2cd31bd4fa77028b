package io.cutline.exec.coordinator;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Finds the tasks of one join whose next reply takes far longer than most, as for speculative execution. Thread-safe. */
final class Stragglers {
    /** The tasks have equal shares of the shards, but not of the rows. */
    private static final int TIMES_USUAL = 5;

    private static final long LEAST_NANOS = Duration.ofMillis(400).toNanos();

    private final int tasks;
    private final LongSupplier clock;
    private final Map<String, Long> askedNanos = new HashMap<>();
    private final Map<String, Long> longestNanos = new HashMap<>();
    private long limitNanos = Long.MAX_VALUE;

    Stragglers(int tasks, LongSupplier clock) {
        this.tasks = tasks;
        this.clock = clock;
    }

    /** A chunk is timed from its first call, however many nodes are asked for it. */
    synchronized void asked(String task) {
        askedNanos.putIfAbsent(task, clock.getAsLong());
    }

    synchronized void answered(String task) {
        longestNanos.merge(task, waitedNanos(task), Math::max);
        askedNanos.remove(task);
        limitNanos = longestNanos.values().stream()
                .sorted()
                .skip((tasks - 1) / 2)
                .findFirst()
                .map(usual -> Math.max(LEAST_NANOS, TIMES_USUAL * usual))
                .orElse(Long.MAX_VALUE);
    }

    synchronized boolean includes(String task) {
        return waitedNanos(task) > limitNanos;
    }

    private long waitedNanos(String task) {
        long now = clock.getAsLong();
        return now - askedNanos.getOrDefault(task, now);
    }
}
