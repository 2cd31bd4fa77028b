package io.cutline.harness.bench;

import io.cutline.harness.report.Recording;
import io.cutline.harness.report.Window;
import java.util.Optional;
import java.util.function.DoubleFunction;

/** Finds the highest rate of joins at which p99 stays within a limit and the writes keep up. */
final class RateSearch {
    private static final double PRECISION = 1.05;
    private static final double WRITES_KEPT_UP = 0.97;
    private static final int MOST_RUNS = 12;

    private final double limitMillis;
    private final DoubleFunction<Recording> runAt;

    RateSearch(double limitMillis, DoubleFunction<Recording> runAt) {
        this.limitMillis = limitMillis;
        this.runAt = runAt;
    }

    /** Doubles or halves the rate until one run passes and one fails, then bisects. Empty if none passes. */
    Optional<Recording> from(double firstRate) {
        Optional<Recording> best = Optional.empty();
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        double rate = firstRate;
        for (int runs = 0; runs < MOST_RUNS && failed > passed * PRECISION; runs++) {
            Recording run = runAt.apply(rate);
            if (passes(rate, Window.of(run))) {
                best = Optional.of(run);
                passed = rate;
            } else {
                failed = rate;
            }
            rate = Math.min(2 * rate, (passed + failed) / 2);
        }
        return best;
    }

    private boolean passes(double rate, Window timed) {
        boolean passes = timed.joins().p99() <= limitMillis
                && timed.writesPerSecond() >= WRITES_KEPT_UP * timed.offeredWritesPerSecond();
        System.out.printf(
                "  p99 %.1f ms at %.1f joins/s beside %.0f writes/s: %s%n",
                timed.joins().p99(), rate, timed.writesPerSecond(), passes ? "passes" : "fails");
        return passes;
    }
}
