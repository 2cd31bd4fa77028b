package io.cutline.exec.exchange;

import io.cutline.exec.task.ScanReply;
import io.cutline.metadata.Timings;
import java.time.Duration;

/** How long requests take for fragments of one shape. Thread-safe. */
final class LatencyTracker {
    private static final double UNKNOWN_NANOS = 1e6;
    private static final double UNKNOWN_TRAVEL_NANOS = 15e6;
    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(2).toNanos();
    /** Time allowed for a fragment to travel and be decoded. */
    private static final long NANOS_PER_BYTE = 50;

    private final Ewma perShard = new Ewma(UNKNOWN_NANOS);
    private final Ewma travel = new Ewma(UNKNOWN_TRAVEL_NANOS);
    private double cpuNanos = UNKNOWN_NANOS;
    private boolean known;

    synchronized void record(ScanReply.Work work, int shards, long tookNanos) {
        cpuNanos += ((double) work.cpuNanos() / shards - cpuNanos) / (known ? 8 : 1);
        known = true;
        perShard.record((double) work.busyNanos() / shards);
        travel.record((double) Math.max(0, tookNanos - work.busyNanos()));
    }

    /** Time on a core, so that a busy cluster does not make scans look heavy, spread them, and grow busier. */
    synchronized double nanosPerShard() {
        return cpuNanos;
    }

    /** A request that has taken longer than this is worth a hedge. */
    long patienceNanos(int shards, long fragmentBytes, Timings timings) {
        // Among small nodes a scan waits for the last of hundreds.
        int deviations = timings.areSparing() ? Ewma.USUAL_DEVIATIONS / 2 : Ewma.USUAL_DEVIATIONS;
        return LEAST_PATIENCE_NANOS
                + NANOS_PER_BYTE * fragmentBytes
                + (long) (travel.limitNanos(deviations) + shards * perShard.limitNanos(deviations));
    }
}
