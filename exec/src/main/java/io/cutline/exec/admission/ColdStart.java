package io.cutline.exec.admission;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * A node whose code is not yet compiled falls behind a load that it will serve with ease a few seconds later. So the first time
 * that queries queue on a fresh node, those whose wait is up begin beyond the window, and are slow instead of refused. The same
 * goes for the backlog that an outage leaves. A real flood looks just the same at first, so this is bounded in work, and goes on
 * beyond its first seconds only until the queue has emptied or that bound is met. Clients that each wait for their answer can stay
 * under the bound for ever, so it also ends once the node has had the queries or the time to get warm. For the holder of {@link Admission}'s lock.
 */
public final class ColdStart {
    private static final int WARM_AFTER_QUERIES = 2000;
    private static final long LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long LONGEST_NANOS = Duration.ofSeconds(20).toNanos();

    /** What may run at once: this many, and as many more as would end in this time at the pace so far. */
    private static final int LEAST_BACKLOG = 32;

    private static final double BACKLOG_NANOS = Duration.ofSeconds(6).toNanos();

    private long ended;
    private long endedBeforeQueue;
    private OptionalLong queuedNanos = OptionalLong.empty();
    private int stuck;
    private boolean catchingUp;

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

    /** Takes note that a query has to wait, beside this many others. */
    void noteQueue(int waiting, long nowNanos) {
        if (queuedNanos.isEmpty() && ended < WARM_AFTER_QUERIES) {
            begin(0, nowNanos);
        } else if (waiting == 0 && !isEarly(nowNanos)) {
            catchingUp = false;
        }
    }

    /** @param stuck how many queries an outage holds up. They are no sign of a flood, so they do not count against the bound */
    void begin(int stuck, long nowNanos) {
        this.stuck = stuck;
        queuedNanos = OptionalLong.of(nowNanos);
        endedBeforeQueue = ended;
        catchingUp = true;
    }

    private boolean isEarly(long nanos) {
        return queuedNanos.isPresent() && nanos - queuedNanos.getAsLong() <= LASTS_NANOS;
    }

    private boolean isOver(long nowNanos) {
        return ended - endedBeforeQueue - stuck > WARM_AFTER_QUERIES
                || nowNanos - queuedNanos.orElseThrow() > LONGEST_NANOS;
    }

    /** Whether a query that came then, and has waited for as long as it may, should begin beside those that are running. */
    boolean excuses(long cameNanos, int running, long nowNanos) {
        if (!(isEarly(cameNanos) || catchingUp) || isOver(nowNanos)) {
            return false;
        }
        double perNano = (double) (ended - endedBeforeQueue) / Math.max(1, nowNanos - queuedNanos.orElseThrow());
        boolean bearable = running - stuck < LEAST_BACKLOG + perNano * BACKLOG_NANOS;
        catchingUp &= bearable;
        return bearable;
    }
}
