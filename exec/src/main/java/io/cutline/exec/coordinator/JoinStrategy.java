package io.cutline.exec.coordinator;

import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.JoinMethod;

/** One {@link JoinMethod}, made ready for one pipeline. Only the {@link JoinDriver} runs it, on the query's own thread. */
interface JoinStrategy {
    Outcome DONE = new Outcome.Done();

    /**
     * Gives the sink all the pipeline's rows and finishes it, or else gives it none and declines. A scan by numbers declines for it, by
     * throwing {@link NumberedScans.Declined}, and it may then be run again. A scan that is declined after rows have left reads its
     * rest by keys, as a {@link SpelledJoin}, so no outcome is partial.
     */
    Outcome run(Attempt attempt);

    /**
     * What one run is given.
     *
     * @param context whose memory is freed when the run ends, if its method may decline
     * @param numbered for all its scans by numbers
     */
    record Attempt(Context context, Sink out, NumberedScans numbered) {}

    sealed interface Outcome {
        record Done() implements Outcome {}

        /** @param explanation a line for EXPLAIN ANALYZE */
        record Declined(JoinMethod.Premise premise, String explanation) implements Outcome {}
    }
}
