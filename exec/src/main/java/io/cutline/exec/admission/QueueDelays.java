package io.cutline.exec.admission;

import io.cutline.core.cpu.QueueDelay;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** What each worker last said of its queues. Thread-safe. */
public final class QueueDelays {
    private static final long FORGET_AFTER_NANOS = Duration.ofMillis(500).toNanos();

    /** The worst of this many nodes is ignored. */
    private static final int IGNORED_SHARE = 4;

    /** Replies from a bottleneck are as rare as they are late, so its word lasts for some multiple of its delay. */
    private static final int BOTTLENECK_LASTS_TIMES = 4;

    private record Report(QueueDelay delay, long heardNanos) {
        boolean isStale(long nowNanos) {
            return nowNanos - heardNanos
                    > FORGET_AFTER_NANOS
                            + BOTTLENECK_LASTS_TIMES * Math.min(delay.bottleneckNanos(), FORGET_AFTER_NANOS);
        }
    }

    private final Map<String, Report> byNode = new ConcurrentHashMap<>();

    public void note(String node, QueueDelay delay, long nowNanos) {
        byNode.put(node, new Report(delay, nowNanos));
    }

    /**
     * The cluster's delay is that of its worst node but one, or but a quarter. Scans go round a node that is slow, so it is no
     * reason to turn queries away. They cannot go round a bottleneck, so there the very worst counts.
     */
    public QueueDelay cluster(long nowNanos) {
        byNode.values().removeIf(report -> report.isStale(nowNanos));
        long bottleneckNanos = byNode.values().stream()
                .mapToLong(report -> report.delay.bottleneckNanos())
                .max()
                .orElse(0);
        return new QueueDelay(
                nearlyWorst(QueueDelay::lightNanos), nearlyWorst(QueueDelay::heavyNanos), bottleneckNanos);
    }

    private long nearlyWorst(ToLongFunction<QueueDelay> part) {
        long[] rising = byNode.values().stream()
                .map(Report::delay)
                .mapToLong(part)
                .sorted()
                .toArray();
        int ignored = Math.max(1, rising.length / IGNORED_SHARE);
        return rising.length == 0 ? 0 : rising[Math.max(0, rising.length - 1 - ignored)];
    }
}
