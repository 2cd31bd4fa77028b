package io.cutline.exec.admission;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells a backlog that will pass from an overload. A node whose JVM is still compiling falls behind a load that it will soon serve with
 * ease, and so does one that has just come out of an outage. There, queries whose wait is up begin beyond the window, and are slow
 * instead of refused. A real flood may come at such a time too. It shows by outgrowing a bound on the backlog, and is then
 * refused as on any node. For the holder of {@link Admission}'s lock.
 */
public final class ColdStart {
    /** A node is cold while its compiler works for at least this share of the time that its queries do. */
    private static final double COLD_SHARE = 0.3;

    /** The time allowed for catching up. */
    private static final long AFTER_COLD_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long AFTER_OUTAGE_NANOS = Duration.ofSeconds(20).toNanos();

    /**
     * So few queries at a node are a pool of clients that each wait for an answer, and would only ask again if refused. They are
     * excused for this much longer, since the compiler works in bursts.
     */
    private static final int FEW = 24;

    private static final long MORE_FOR_FEW_NANOS = Duration.ofSeconds(10).toNanos();

    /** A flood is taken to be over when nothing has been refused for this long. */
    private static final long AFTER_REFUSAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** As many queries may run at once as would end in this time, at the recent pace. */
    private static final double BACKLOG_NANOS = Duration.ofSeconds(8).toNanos();

    /** Or this many, since the first queries all wait for the same columns and code, and none ends for seconds. */
    private static final int LEAST_BACKLOG = 128;

    /** A session that allows less than this would rather fail than wait. */
    private static final Duration LEAST_WAIT = Duration.ofSeconds(1);

    private final LongSupplier compilerNanos;
    private final LongSupplier queryNanos;
    private final RecentRate compiling = new RecentRate();
    private final RecentRate querying = new RecentRate();
    private final RecentRate ending = new RecentRate();

    private long ended;
    private long excusedForNanos;
    private long fewExcusedForNanos;
    private long floodedForNanos;
    private int stuck;
    private double share = 1;

    /** Each gives the time for which its threads have worked so far. Both go by the clock, so a crowded machine inflates them alike. */
    public ColdStart(LongSupplier compilerNanos, LongSupplier queryNanos) {
        this.compilerNanos = compilerNanos;
        this.queryNanos = queryNanos;
    }

    /** For a node that has nothing to compile. */
    public static ColdStart over() {
        return new ColdStart(() -> 0, () -> 0);
    }

    /** This coordinator's part of the least backlog. */
    void setShare(double share) {
        this.share = share;
    }

    void noteEnd() {
        ended++;
    }

    /** @param stuck how many queries it holds up. They are no sign of a flood, so they do not count against the bound */
    void noteOutage(int stuck) {
        this.stuck = stuck;
        excusedForNanos = AFTER_OUTAGE_NANOS;
    }

    void advance(long elapsedNanos) {
        compiling.advance(compilerNanos.getAsLong(), elapsedNanos);
        querying.advance(queryNanos.getAsLong(), elapsedNanos);
        ending.advance(ended, elapsedNanos);
        floodedForNanos = Math.max(0, floodedForNanos - elapsedNanos);
        excusedForNanos = Math.max(compilerShare() > COLD_SHARE ? AFTER_COLD_NANOS : 0, excusedForNanos - elapsedNanos);
        fewExcusedForNanos = excusedForNanos > 0 ? MORE_FOR_FEW_NANOS : Math.max(0, fewExcusedForNanos - elapsedNanos);
        if (excusedForNanos == 0) {
            stuck = 0;
        }
    }

    /** The compiler's recent time, as a share of the queries'. */
    double compilerShare() {
        return compiling.perNano() / Math.max(querying.perNano(), Double.MIN_NORMAL);
    }

    /** Whether a query that would otherwise be refused may go on, beside those that are running and waiting. */
    boolean excuses(Duration maxWait, int running, int waiting) {
        if (maxWait.compareTo(LEAST_WAIT) < 0) {
            return false;
        }
        boolean few = running + waiting <= share * FEW;
        boolean bearable = running - stuck < Math.max(share * LEAST_BACKLOG, ending.perNano() * BACKLOG_NANOS);
        boolean excused = floodedForNanos == 0 && (few ? fewExcusedForNanos > 0 : bearable && excusedForNanos > 0);
        if (!excused && (!few || floodedForNanos > 0)) {
            floodedForNanos = AFTER_REFUSAL_NANOS;
        }
        return excused;
    }
}
