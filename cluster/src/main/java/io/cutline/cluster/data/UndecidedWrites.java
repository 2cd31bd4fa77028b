package io.cutline.cluster.data;

import io.cutline.net.state.LeaderTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The writes that a leader has logged and not yet revealed. Once one has expired, its client may have heard that it failed, and no read
 * may pass it. Thread-safe. See journal/bugs/193-failed-write-after-a-read.md.
 */
final class UndecidedWrites {
    private final Map<UUID, LeaderTime> expiries = new HashMap<>();
    private Optional<LeaderTime> lastDecidedLate = Optional.empty();

    synchronized void add(UUID request, LeaderTime expires) {
        expiries.put(request, expires);
    }

    /** For one that was left out of the log after all. */
    synchronized void remove(UUID request, LeaderTime expires) {
        expiries.remove(request, expires);
    }

    synchronized void decide(UUID request, LeaderTime expires, LeaderTime now) {
        boolean isLast = lastDecidedLate
                .map(last -> last.leadership() < now.leadership() || last.isBefore(now))
                .orElse(true);
        if (expiries.remove(request, expires) && isLast && hasCome(expires, now)) {
            lastDecidedLate = Optional.of(now);
        }
    }

    /** Whether one may have been both expired and undecided at some time from {@code early} to {@code late}. It errs towards true. */
    synchronized boolean anyOverdueBetween(LeaderTime early, LeaderTime late) {
        return lastDecidedLate.filter(decided -> hasCome(early, decided)).isPresent()
                || expiries.values().stream().anyMatch(expires -> hasCome(expires, late));
    }

    private static boolean hasCome(LeaderTime time, LeaderTime by) {
        return time.equals(by) || time.isBefore(by);
    }
}
