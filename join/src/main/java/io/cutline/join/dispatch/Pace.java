package io.cutline.join.dispatch;

import io.cutline.join.worker.ScanReply;
import java.time.Duration;

/** How long a shard takes for fragments of one shape: a moving mean and deviation, as TCP keeps of round trips. */
final class Pace {
    private static final double UNKNOWN_NANOS = 1e6;
    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(15).toNanos();

    private double cpuNanos = UNKNOWN_NANOS;
    private double meanNanos = UNKNOWN_NANOS;
    private double deviationNanos;
    private boolean known;

    synchronized void record(ScanReply.Work work, int shards) {
        double nanos = (double) work.busyNanos() / shards;
        cpuNanos += ((double) work.cpuNanos() / shards - cpuNanos) / (known ? 8 : 1);
        if (known) {
            deviationNanos += (Math.abs(nanos - meanNanos) - deviationNanos) / 8;
            meanNanos += (nanos - meanNanos) / 8;
        } else {
            known = true;
            meanNanos = nanos;
            deviationNanos = nanos / 2;
        }
    }

    /** Time on a core, so that a busy cluster does not make scans look heavy, spread them, and grow busier. */
    synchronized double nanosPerShard() {
        return cpuNanos;
    }

    /** A request that has taken longer than this is worth a hedge. */
    synchronized long patienceNanos(int shards) {
        return LEAST_PATIENCE_NANOS + (long) (shards * (meanNanos + 4 * deviationNanos));
    }
}
