package io.cutline.server;

import io.cutline.sql.session.QueryReplay;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Decides when a node that starts takes clients. Thread-safe.
 *
 * <p>While clients have other nodes to go to, its ports open after one replay. Large shards may need all its cores for longer than that,
 * so meanwhile it tells load balancers that it is not ready. Where they have none, a late answer is better than no answer, so the ports
 * open as soon as the replay goes fast enough for the load that is to come, and it goes on behind them. Any sooner, those clients would
 * pile up until they were refused. See journal/opening-early.md.
 */
final class Opening {
    static final Duration LONGEST_DEFERRAL = Duration.ofMinutes(2);

    /** The writers come back too, and the replay has more light queries than the clients do. */
    private static final int HEADROOM = 2;

    private final long startNanos;
    private final BooleanSupplier isWarming;
    private final LongSupplier nanoTime;
    private final boolean othersTakeClients;
    private final Deque<Long> answerNanos = new ArrayDeque<>();
    private volatile boolean wasReady;
    private boolean defers;

    /** @param isWarming whether such shards still lack what they had in memory */
    Opening(long startNanos, boolean othersTakeClients, BooleanSupplier isWarming, LongSupplier nanoTime) {
        this.startNanos = startNanos;
        this.isWarming = isWarming;
        this.nanoTime = nanoTime;
        this.othersTakeClients = othersTakeClients;
        defers = othersTakeClients;
    }

    /** @param replay runs queries for at most some time, and says how many were answered, as this does */
    int run(ToIntFunction<Duration> replay) {
        return replay.applyAsInt(QueryReplay.LONGEST.minus(elapsed()));
    }

    /**
     * For a replay to ask after each answer whether the shards are ready, or have been.
     *
     * @param perSecond how many queries this node had before
     */
    BooleanSupplier watching(BooleanSupplier shardsAreReady, double perSecond, Runnable openEarly) {
        return () -> {
            wasReady = wasReady || shardsAreReady.getAsBoolean();
            if (wasReady && !othersTakeClients && noteAnswer() >= HEADROOM * perSecond) {
                openEarly.run();
            }
            return wasReady;
        };
    }

    /** Gives how many the last second had. */
    private synchronized int noteAnswer() {
        long now = nanoTime.getAsLong();
        answerNanos.addLast(now);
        while (now - answerNanos.getFirst() >= TimeUnit.SECONDS.toNanos(1)) {
            answerNanos.removeFirst();
        }
        return answerNanos.size();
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
