package io.cutline.exec.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Finds the tasks of one join whose next reply takes far longer than most, as for speculative execution. Thread-safe. */
final class Stragglers {
    /** The tasks have equal shares of the shards, but not of the rows. */
    private static final int TIMES_USUAL = 5;

    private static final long LEAST_NANOS = Duration.ofMillis(400).toNanos();

    private final int tasks;
    private final LongSupplier clock;
    private final Map<String, Long> askedNanos = new HashMap<>();
    private final Map<String, Long> longestNanos = new HashMap<>();
    private final Map<String, Long> declinedNanos = new HashMap<>();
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
        setLimit();
    }

    /** Its node had no room for it, so it will not be asked for again. */
    synchronized void declined(String task) {
        if (!longestNanos.containsKey(task)) {
            declinedNanos.putIfAbsent(task, waitedNanos(task));
        }
        askedNanos.remove(task);
        setLimit();
    }

    /** A refusal may come long before an answer would. So refusals are a measure only for a task that has no other left. */
    private void setLimit() {
        int running = tasks - declinedNanos.size();
        Stream<Long> usualFirst = running > 1
                ? longestNanos.values().stream().sorted().skip((running - 1) / 2)
                : Stream.concat(longestNanos.values().stream(), declinedNanos.values().stream())
                        .sorted(Comparator.reverseOrder());
        limitNanos = usualFirst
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
