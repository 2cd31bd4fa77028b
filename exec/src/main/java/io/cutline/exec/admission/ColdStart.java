package io.cutline.exec.admission;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * A node whose code is not yet compiled falls behind a load that it will serve with ease a few seconds later. So the first time
 * that queries queue on a fresh node, those whose wait is up begin beyond the window, and are slow instead of refused. The same
 * goes for the backlog that an outage leaves, and for one of the {@link UsualLoad} while another node is away or catches up. A real
 * flood looks just the same at first, so this is bounded in work, and goes on beyond its first seconds only until the queue has
 * emptied or a query is refused. For the holder of {@link Admission}'s lock.
 */
public final class ColdStart {
    private static final int WARM_AFTER_QUERIES = 2000;
    private static final long LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    /** A node may be away for good, and one coordinator can stay just under the bound on the room that the others give up. */
    private static final long MOST_FOR_RECOVERY_NANOS = Duration.ofSeconds(60).toNanos();

    /** What may run at once: this many, and as many more as would end in this time at the pace so far. */
    private static final int LEAST_BACKLOG = 32;

    private static final double BACKLOG_NANOS = Duration.ofSeconds(6).toNanos();

    /** A session that allows less than this would rather fail than wait. */
    private static final Duration LEAST_WAIT = Duration.ofSeconds(1);

    private final BooleanSupplier recovering;
    private final UsualLoad usualLoad = new UsualLoad();
    private long ended;
    private long endedBeforeQueue;
    private OptionalLong queuedNanos = OptionalLong.empty();
    private OptionalLong refusedNanos = OptionalLong.empty();
    private int stuck;
    private boolean catchingUp;
    private boolean dueToRecovery;

    private ColdStart(long ended, BooleanSupplier recovering) {
        this.recovering = recovering;
        this.ended = ended;
    }

    /** @param recovering whether some other node is away, or has only just returned */
    public static ColdStart ofFreshNode(BooleanSupplier recovering) {
        return new ColdStart(0, recovering);
    }

    public static ColdStart over() {
        return new ColdStart(WARM_AFTER_QUERIES, () -> false);
    }

    void noteArrival(int shape, long nowNanos) {
        usualLoad.note(shape, nowNanos);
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
        dueToRecovery = false;
    }

    private boolean isEarly(long nanos) {
        return queuedNanos.isPresent() && nanos - queuedNanos.getAsLong() <= LASTS_NANOS;
    }

    /** Whether a query that would otherwise be refused for its wait should begin beside those that are running. */
    boolean excuses(Ticket ticket, Duration maxWait, int running, long nowNanos) {
        if (maxWait.compareTo(LEAST_WAIT) < 0) {
            return false;
        }
        boolean begun = isEarly(ticket.sinceNanos) || catchingUp;
        if (!begun && isDueToRecovery(ticket, nowNanos)) {
            begin(running, nowNanos);
            dueToRecovery = true;
            return true;
        }
        boolean excused =
                begun && isBearable(running, nowNanos) && (!dueToRecovery || isStillRecovery(ticket, nowNanos));
        if (!excused) {
            catchingUp = false;
            refusedNanos = OptionalLong.of(nowNanos);
        }
        return excused;
    }

    /** A load that has lately been refused was too much already, however usual it has become. */
    private boolean isDueToRecovery(Ticket ticket, long nowNanos) {
        return (refusedNanos.isEmpty() || nowNanos - refusedNanos.getAsLong() > LASTS_NANOS)
                && usualLoad.includes(ticket)
                && recovering.getAsBoolean();
    }

    private boolean isStillRecovery(Ticket ticket, long nowNanos) {
        return usualLoad.includes(ticket) && nowNanos - queuedNanos.orElseThrow() <= MOST_FOR_RECOVERY_NANOS;
    }

    private boolean isBearable(int running, long nowNanos) {
        double perNano = (double) (ended - endedBeforeQueue) / Math.max(1, nowNanos - queuedNanos.orElseThrow());
        return running - stuck < LEAST_BACKLOG + perNano * BACKLOG_NANOS;
    }
}
