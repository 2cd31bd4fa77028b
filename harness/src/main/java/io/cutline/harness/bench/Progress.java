package io.cutline.harness.bench;

import io.cutline.harness.load.Sample;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.report.Spread;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Says every ten seconds what was completed in them, so that a long run which has gone wrong can be stopped. */
final class Progress {
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private Progress() {}

    /** Blocks until the schedule ends. The collections may grow meanwhile. */
    static void print(Schedule schedule, Collection<Sample.Join> joins, Collection<Sample.Bulk> bulks) {
        long first = (Math.floorDiv(schedule.now(), STEP_NANOS) + 1) * STEP_NANOS;
        for (long until = first; until <= schedule.end(); until += STEP_NANOS) {
            schedule.sleepUntil(until);
            System.out.printf(
                    "until %4d s: joins %s; bulks %s%n",
                    TimeUnit.NANOSECONDS.toSeconds(until), step(joins, until), step(bulks, until));
        }
    }

    private static String step(Collection<? extends Sample> samples, long until) {
        List<? extends Sample> done = samples.stream()
                .filter(sample -> sample.timing().done() >= until - STEP_NANOS)
                .toList();
        Spread spread = Spread.of(done.stream().filter(Sample::ok).mapToDouble(Sample::elapsedMillis));
        return "%4d answered, p50 %5.0f ms, p99 %5.0f ms, %d failed"
                .formatted(spread.count(), spread.p50(), spread.p99(), done.size() - spread.count());
    }
}
