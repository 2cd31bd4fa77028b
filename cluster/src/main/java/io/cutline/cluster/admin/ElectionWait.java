package io.cutline.cluster.admin;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;

/**
 * Sees an election out. A survey asks each node at another moment, so beside a hand-over it may meet neither the old leader nor the
 * new one, though no request fails.
 */
final class ElectionWait {
    private static final Duration LONGEST = Duration.ofSeconds(2);

    @FunctionalInterface
    interface Surveyor {
        /** Pauses, and asks again. */
        Survey after(Survey last) throws InterruptedException, ExecutionException;
    }

    private ElectionWait() {}

    /** The first survey that shows no election, or the last for which there was time. */
    static Survey outwait(Survey first, Surveyor surveyor, LongSupplier clock)
            throws InterruptedException, ExecutionException {
        long startNanos = clock.getAsLong();
        Survey survey = first;
        while (showsIn(survey) && clock.getAsLong() - startNanos < LONGEST.toNanos()) {
            survey = surveyor.after(survey);
        }
        return survey;
    }

    private static boolean showsIn(Survey survey) {
        return survey.current()
                && survey.state()
                        .groups()
                        .anyMatch(
                                group -> group.started() && survey.leader(group).isEmpty() && survey.canElect(group));
    }
}
