package io.cutline.exec.admission;

import java.time.Duration;

/** How fast a total has been rising, as an exponential moving average over about the last two seconds. Not thread-safe. */
final class RecentRate {
    private static final double FADE_NANOS = Duration.ofSeconds(2).toNanos();

    private long total;
    private double perNano;

    void advance(long newTotal, long elapsedNanos) {
        double weight = -Math.expm1(-elapsedNanos / FADE_NANOS);
        perNano += weight * ((double) (newTotal - total) / elapsedNanos - perNano);
        total = newTotal;
    }

    double perNano() {
        return perNano;
    }
}
