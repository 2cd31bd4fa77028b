package io.cutline.exec.exchange;

/** Creeps towards the median of some times, so that one slow node does not move it. Thread-safe: a lost update does no harm. */
final class RunningMedian {
    private static final double LEAST_NANOS = 1e5;

    private volatile double nanos = LEAST_NANOS;

    void record(long sampleNanos) {
        double before = nanos;
        nanos = Math.max(LEAST_NANOS, before * (sampleNanos > before ? 1.03 : 0.97));
    }

    long nanos() {
        return (long) nanos;
    }
}
