package io.cutline.cluster.data;

import java.util.concurrent.TimeUnit;

/**
 * The times that a leader gives the entries of one term. Tombstones age by their steps forward, so from any entry to a later one they
 * never advance by more than the time that has passed. See journal/bugs/138-clock-steps-end-tombstones.md.
 */
record TermClock(long firstMillis, long firstNanos) {
    /** Seven weeks. */
    private static final long MOST_STEP_BACK_MILLIS = 1L << 32;

    /**
     * A term begins before every earlier one did, since nothing says how long ago that was. The wall clock decides only how far before,
     * by which a {@link LogLineage} tells two leaders of one term apart.
     */
    static TermClock after(LogLineage earlier, long wallMillis, long nowNanos) {
        return new TermClock(
                earlier.last().termBeganMillis() - 1 - Math.floorMod(wallMillis, MOST_STEP_BACK_MILLIS), nowNanos);
    }

    /** The leader's clock may run a twentieth too fast. */
    long millisAt(long nowNanos) {
        return firstMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - firstNanos) * 20 / 21;
    }
}
