package io.cutline.exec.exchange;

/** How long something usually takes: a moving mean and deviation, as TCP keeps of round trips. Thread-safe. */
final class Ewma {
    static final int USUAL_DEVIATIONS = 4;

    /** One stall must not make the next look usual. A lasting change still shows within some dozen samples. */
    private static final int MOST_TIMES_LIMIT = 2;

    /** Lets a mean of nothing grow. */
    private static final double LEAST_STEP_NANOS = 1e5;

    private double meanNanos;
    private double deviationNanos;
    private boolean known;

    Ewma(double guessNanos) {
        meanNanos = guessNanos;
    }

    synchronized void record(double nanos) {
        if (known) {
            double bounded = Math.min(nanos, MOST_TIMES_LIMIT * limitNanos() + LEAST_STEP_NANOS);
            deviationNanos += (Math.abs(bounded - meanNanos) - deviationNanos) / 8;
            meanNanos += (bounded - meanNanos) / 8;
        } else {
            known = true;
            meanNanos = nanos;
            deviationNanos = nanos / 2;
        }
    }

    /** Few take longer than this. */
    double limitNanos() {
        return limitNanos(USUAL_DEVIATIONS);
    }

    synchronized double limitNanos(int deviations) {
        return meanNanos + deviations * deviationNanos;
    }
}
