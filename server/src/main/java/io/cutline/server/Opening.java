package io.cutline.server;

import io.cutline.sql.session.QueryReplay;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Decides when a node that starts takes clients. Its ports open after one replay. Large shards may need all its cores for longer
 * than that, so meanwhile it tells load balancers that it is not ready, if clients have other nodes to go to. Thread-safe.
 */
final class Opening {
    static final Duration LONGEST_DEFERRAL = Duration.ofMinutes(2);

    private final long startNanos;
    private final BooleanSupplier isWarming;
    private final LongSupplier nanoTime;
    private boolean defers;

    /** @param isWarming whether such shards still lack what they had in memory */
    Opening(long startNanos, boolean othersTakeClients, BooleanSupplier isWarming, LongSupplier nanoTime) {
        this.startNanos = startNanos;
        this.isWarming = isWarming;
        this.nanoTime = nanoTime;
        defers = othersTakeClients;
    }

    /** @param replay runs queries for at most some time, and says how many were answered, as this does */
    int run(ToIntFunction<Duration> replay) {
        return replay.applyAsInt(QueryReplay.LONGEST.minus(elapsed()));
    }

    /** Once false, it stays so. */
    synchronized boolean defersToOthers() {
        defers = defers && elapsed().compareTo(LONGEST_DEFERRAL) < 0 && isWarming.getAsBoolean();
        return defers;
    }

    private Duration elapsed() {
        return Duration.ofNanos(nanoTime.getAsLong() - startNanos);
    }
}
