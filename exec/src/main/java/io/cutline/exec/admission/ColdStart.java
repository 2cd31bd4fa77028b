package io.cutline.exec.admission;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * A node whose code is not yet compiled falls behind a load that it will serve with ease a few seconds later. So the first time
 * that queries queue on a fresh node, those whose wait is up begin beyond the window, and are slow instead of refused. A real
 * flood looks just the same at first, so this is bounded in time and in work. For the holder of {@link Admission}'s lock.
 */
public final class ColdStart {
    private static final int WARM_AFTER_QUERIES = 2000;
    private static final long LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    /** What may run at once: this many, and as many more as would end in this time at the pace so far. */
    private static final int LEAST_BACKLOG = 32;

    private static final double BACKLOG_NANOS = Duration.ofSeconds(6).toNanos();

    /** A session that allows less than this would rather fail than wait. */
    private static final Duration LEAST_WAIT = Duration.ofSeconds(1);

    private long ended;
    private long endedBeforeQueue;
    private OptionalLong queuedNanos = OptionalLong.empty();

    private ColdStart(long ended) {
        this.ended = ended;
    }

    public static ColdStart ofFreshNode() {
        return new ColdStart(0);
    }

    public static ColdStart over() {
        return new ColdStart(WARM_AFTER_QUERIES);
    }

    void noteEnd() {
        ended++;
    }

    void noteQueue(long nowNanos) {
        if (queuedNanos.isEmpty() && ended < WARM_AFTER_QUERIES) {
            queuedNanos = OptionalLong.of(nowNanos);
            endedBeforeQueue = ended;
        }
    }

    /** Whether a query that came then, and has waited for as long as it may, should begin beside those that are running. */
    boolean excuses(long cameNanos, Duration maxWait, int running, long nowNanos) {
        if (queuedNanos.isEmpty()
                || cameNanos - queuedNanos.getAsLong() > LASTS_NANOS
                || maxWait.compareTo(LEAST_WAIT) < 0) {
            return false;
        }
        double perNano = (double) (ended - endedBeforeQueue) / (nowNanos - queuedNanos.getAsLong());
        return running < LEAST_BACKLOG + perNano * BACKLOG_NANOS;
    }
}
