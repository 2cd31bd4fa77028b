package io.cutline.exec.exchange;

import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tries out nodes that have been away. Such a node answers pings long before it can scan in good time: it has writes to
 * catch up on, code to compile and caches to fill. So it is sent copies of light requests, whose rows nobody waits for,
 * until it has answered enough of them promptly. Thread-safe.
 */
final class ShadowTraffic {
    private static final int PASSES_NEEDED = 40;
    private static final int PASSES_LOST_BY_A_MISS = 8;
    private static final double LIGHT_NANOS = 50e6;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** A node that has had too few requests to pass, or is simply slower than the rest, is judged like them after this. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(30).toNanos();

    private final ExchangeManager exchanges;
    private final Map<String, Trial> byNode = new ConcurrentHashMap<>();

    ShadowTraffic(ExchangeManager exchanges) {
        this.exchanges = exchanges;
    }

    void begin(String node) {
        byNode.put(node, new Trial(node));
    }

    boolean isOn(String node) {
        return byNode.containsKey(node);
    }

    /** Sends each node on trial its part of this job, if it has no other. */
    void offer(ExchangeManager.Job job, LatencyTracker latency) {
        byNode.values().removeIf(trial -> now() - trial.beganNanos > LONGEST_NANOS);
        for (Trial trial : byNode.values()) {
            if (!job.fragment().isLarge() && !exchanges.peers.get(trial.node).isSuspect()) {
                trial.offer(job, latency);
            }
        }
    }

    private long now() {
        return exchanges.scheduler.nanoTime();
    }

    private final class Trial {
        private final String node;
        private final long beganNanos = now();
        private final AtomicBoolean waiting = new AtomicBoolean();
        private volatile int passes;

        Trial(String node) {
            this.node = node;
        }

        void offer(ExchangeManager.Job job, LatencyTracker latency) {
            List<ShardCursor> cursors = job.cursors().stream()
                    .filter(cursor ->
                            job.index().groupOf(cursor.shard()).members().contains(node))
                    .toList();
            boolean light = !cursors.isEmpty() && cursors.size() * latency.nanosPerShard() < LIGHT_NANOS;
            if (light && waiting.compareAndSet(false, true)) {
                long dueNanos = now()
                        + latency.patienceNanos(cursors.size(), job.fragment().size());
                var request =
                        new ScanRequest(job.id(), Optional.of(job.fragment()), cursors, false, TIMEOUT.toMillis(), 1);
                exchanges
                        .transport
                        .call(node, WorkerCalls.SCAN, request, TIMEOUT)
                        .whenComplete((reply, _) -> judge(reply instanceof ScanReply.Page page
                                && page.refusals().isEmpty()
                                && now() - dueNanos <= 0));
            }
        }

        private void judge(boolean passed) {
            passes = Math.max(0, passes + (passed ? 1 : -PASSES_LOST_BY_A_MISS));
            if (passes >= PASSES_NEEDED) {
                byNode.remove(node, this);
            }
            waiting.set(false);
        }
    }
}
