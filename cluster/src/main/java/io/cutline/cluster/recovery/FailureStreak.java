package io.cutline.cluster.recovery;

import java.time.Duration;
import java.util.Optional;

/** A replica's failures since it last ran well. Thread-safe. */
final class FailureStreak {
    /** Two may be chance, however far apart. */
    private static final int FEWEST = 3;

    private static final long WELL_NANOS = Duration.ofMinutes(1).toNanos();

    private int count;
    private long firstNanos;
    private long lastNanos;
    private boolean serving;
    private long servingSinceNanos;

    synchronized void failed(long nowNanos) {
        if (count++ == 0) {
            firstNanos = nowNanos;
        }
        lastNanos = nowNanos;
        serving = false;
    }

    synchronized void serves(long nowNanos) {
        if (!serving) {
            serving = true;
            servingSinceNanos = nowNanos;
        } else if (nowNanos - servingSinceNanos >= WELL_NANOS) {
            count = 0;
        }
    }

    /** From the first to the last, if it keeps failing. */
    synchronized Optional<Duration> length() {
        return count < FEWEST ? Optional.empty() : Optional.of(Duration.ofNanos(lastNanos - firstNanos));
    }
}
