package io.cutline.cluster.meta;

import io.cutline.raft.RaftReplica;
import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * The metadata's terms from one accepted loss to the next. Its versions start from the era's first term, so they lie above
 * those that were lost. That only keeps numbers apart: which history is whose successor goes by descent, and never by era.
 *
 * @param number 0 before any loss
 */
public record Era(int number) {
    private static final Instant CLOCK_ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    /** Room for a thousand million versions. */
    private static final int SKIPPED = 1000;

    /** Whatever a clock says, it leaves numbers for later losses. */
    private static final int LAST_BY_CLOCK = Integer.MAX_VALUE - 100_000 * SKIPPED;

    /** The era of a term or a version. */
    public static Era of(long count) {
        return new Era(Math.toIntExact(count / RaftReplica.TERMS_SKIPPED_BY_FORCE));
    }

    public long start() {
        return number * RaftReplica.TERMS_SKIPPED_BY_FORCE;
    }

    /**
     * The era for a loss that is accepted now, if this is the last that any node in reach knows of. They may all have missed a
     * later one, and only the clock can get past that. So an era does not run ahead of a right clock, and need not, since far fewer
     * than a million versions are used in a second. A clock that is behind even this era cannot say how many were, so then room is left,
     * and chance keeps two such eras apart.
     */
    public Era next(Instant now, RandomGenerator random) {
        int byClock = Math.clamp(Duration.between(CLOCK_ORIGIN, now).toSeconds(), 0, LAST_BY_CLOCK);
        boolean clockIsBehind = byClock < Math.max(number, SKIPPED);
        return new Era(clockIsBehind ? number + SKIPPED + random.nextInt(SKIPPED) : Math.max(byClock, number + 1));
    }
}
