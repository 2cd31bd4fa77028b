package io.cutline.cluster.discovery;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The nodes with empty folders that have lately greeted this one. While they wait for a cluster to be founded, no state tells them how many
 * they are, and a thousand would leave a small seed no time to found it. Thread-safe.
 */
final class Newcomers {
    /** Longer than any of them waits for its turn. */
    private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int MOST = 4096;

    /** By address, the oldest first. */
    private final SequencedMap<String, Long> greetedNanos = new LinkedHashMap<>();

    synchronized void hear(Hello caller, long nowNanos) {
        if (caller.roster().isEmpty()) {
            greetedNanos.putLast(caller.address(), nowNanos);
        }
    }

    synchronized int count(long nowNanos) {
        while (greetedNanos.size() > MOST
                || (!greetedNanos.isEmpty()
                        && nowNanos - greetedNanos.firstEntry().getValue() > MEMORY_NANOS)) {
            greetedNanos.pollFirstEntry();
        }
        return greetedNanos.size();
    }
}
