package io.cutline.exec.exchange;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The tasks that an exchange sends first, all at once. Where they are many, they tell how long this very scan takes, which may
 * be far from what is usual for its shape. So a heavy scan is not run twice, and a light one does not wait long for one node.
 * They also tell slow machines from quick ones, whatever the scan weighs and however slow this node is.
 */
final class Siblings {
    private static final int MANY = 8;

    /** Machines may differ by a factor of two. */
    private static final double MOST_TIMES_MEDIAN = 2.5;

    private static final double LEAST_TIMES_MEDIAN = 1.5;
    private static final long SLACK_NANOS = Duration.ofMillis(10).toNanos();

    private record Time(Attempt attempt, long nanos) {}

    /** Those that wait for the median. */
    private final List<Time> unjudged = new ArrayList<>();

    private int sent;
    private int answered;
    private long medianNanos;

    /** Says whether the task is one of them. */
    boolean add() {
        sent += answered == 0 ? 1 : 0;
        return answered == 0;
    }

    void answeredAfter(Attempt attempt, long nanos) {
        if (!areHalfDone()) {
            medianNanos = nanos;
        }
        answered++;
        tookAtLeast(attempt, nanos);
    }

    /** Alone, for one that a hedge has overtaken. A relay's time is mostly that of its workers. */
    void tookAtLeast(Attempt attempt, long nanos) {
        if (sent >= MANY && !attempt.splits.getFirst().isRange()) {
            unjudged.add(new Time(attempt, nanos));
        }
        if (areHalfDone()) {
            for (Time time : unjudged) {
                time.attempt.peer.paced((double) time.nanos / (double) Math.max(1, medianNanos));
            }
            unjudged.clear();
        }
    }

    private boolean areHalfDone() {
        return 2 * answered >= sent;
    }

    /** When one of them is overdue, if a task of its shape usually is after so long. */
    long patienceNanos(long usualNanos) {
        if (sent < MANY) {
            return usualNanos;
        }
        return areHalfDone()
                ? Math.clamp(
                        usualNanos,
                        (long) (LEAST_TIMES_MEDIAN * (double) medianNanos),
                        (long) (MOST_TIMES_MEDIAN * (double) medianNanos) + SLACK_NANOS)
                : Long.MAX_VALUE;
    }
}
