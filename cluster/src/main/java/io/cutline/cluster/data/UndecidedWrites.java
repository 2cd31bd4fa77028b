package io.cutline.cluster.data;

import io.cutline.metadata.LeaderTime;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The writes that a leader has logged and not yet revealed. Once one has expired, its client may have heard that it failed, and no read
 * may pass it. Thread-safe. See journal/bugs/193-failed-write-after-a-read.md.
 */
final class UndecidedWrites {
    private final Map<UUID, LeaderTime> expiries = new HashMap<>();

    /** When one was last decided with so many nanoseconds to spare, rounded down to a power of two. A late one had none. */
    private final NavigableMap<Long, LeaderTime> lastDecided = new TreeMap<>();

    synchronized void add(UUID request, LeaderTime expires) {
        expiries.put(request, expires);
    }

    /** For one that was left out of the log after all. */
    synchronized void remove(UUID request, LeaderTime expires) {
        expiries.remove(request, expires);
    }

    synchronized void decide(UUID request, LeaderTime expires, LeaderTime now) {
        if (expiries.remove(request, expires)) {
            lastDecided.merge(
                    Long.highestOneBit(Math.max(0, expires.nanos() - now.nanos())),
                    now,
                    (last, _) -> last.leadership() < now.leadership() || last.isBefore(now) ? now : last);
        }
    }

    /**
     * Whether one may have been both expired and undecided at some time from {@code early} to {@code late}. It errs towards true.
     *
     * @param lostNanos what the clock has been found to have missed since {@code early}. A decision may have been that much later than it seemed
     */
    synchronized boolean anyOverdueBetween(LeaderTime early, LeaderTime late, long lostNanos) {
        return lastDecided.headMap(lostNanos, true).values().stream().anyMatch(decided -> hasCome(early, decided))
                || expiries.values().stream().anyMatch(expires -> hasCome(expires, late));
    }

    private static boolean hasCome(LeaderTime time, LeaderTime by) {
        return time.equals(by) || time.isBefore(by);
    }
}
