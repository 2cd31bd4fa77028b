package io.cutline.harness.bench;

import io.cutline.harness.report.Recording;
import io.cutline.harness.report.Window;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;

/** Finds the highest rate of joins at which p99 stays within a limit and the writes keep up. */
final class RateSearch {
    private static final double PRECISION = 1.05;
    private static final double WRITES_KEPT_UP = 0.97;

    private final double limitMillis;
    private final int mostRuns;
    private final DoubleFunction<Recording> runAt;

    RateSearch(double limitMillis, int mostRuns, DoubleFunction<Recording> runAt) {
        this.limitMillis = limitMillis;
        this.mostRuns = mostRuns;
        this.runAt = runAt;
    }

    /** Doubles or halves the rate until one run passes and one fails, then bisects. Empty if none passes. */
    Optional<Recording> from(double firstRate) {
        Optional<Recording> best = Optional.empty();
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        double rate = firstRate;
        for (int runs = 0; runs < mostRuns && failed > passed * PRECISION; runs++) {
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

    /**
     * Tries rising rates in turn, since p99 need not rise with the rate where a run has few queries. It stops after a run that was
     * overloaded, in which even the median is over the limit, or after two in a row have failed above one that passed.
     */
    Optional<Recording> among(List<Double> rates) {
        Optional<Recording> best = Optional.empty();
        int failedInARow = 0;
        for (double rate : rates) {
            Recording run = runAt.apply(rate);
            Window timed = Window.of(run);
            if (passes(rate, timed)) {
                best = Optional.of(run);
                failedInARow = 0;
            } else if (timed.joins().p50() > limitMillis || (best.isPresent() && ++failedInARow == 2)) {
                break;
            }
        }
        return best;
    }

    private boolean passes(double rate, Window timed) {
        boolean passes = timed.joins().p99() <= limitMillis
                && timed.writesPerSecond() >= WRITES_KEPT_UP * timed.offeredWritesPerSecond();
        System.out.printf(
                "  p99 %.1f ms at %.1f joins/s beside %.0f writes/s: %s%n",
                timed.joins().p99(), rate, timed.writesPerSecond(), passes ? "passes" : "fails");
        System.out.printf(
                "    %.1f joins/s answered, p50 %.1f ms, %d failed; cut age p99 %.0f ms, bulk p99 %.0f ms%n",
                timed.joinsPerSecond(),
                timed.joins().p50(),
                timed.failedJoins(),
                timed.cutAge().p99(),
                timed.bulks().p99());
        timed.byQuery()
                .forEach((kind, spread) -> System.out.printf(
                        "    %-8s %5d, p50 %6.0f ms, p99 %6.0f ms%n",
                        kind, spread.count(), spread.p50(), spread.p99()));
        return passes;
    }
}
