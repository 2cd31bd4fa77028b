package io.cutline.exec.exchange;

import io.cutline.core.cpu.Priority;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Peer;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets a node earn an early end to its probation. One that was away answers probes long before it can scan in good time: it has writes to
 * catch up on, code to compile and caches to fill. So it is sent copies of light requests, whose rows nobody waits for,
 * until it has answered enough of them promptly. A real request that it misses keeps others away for a while. Thread-safe.
 */
final class ShadowTraffic {
    private static final int PASSES_NEEDED = 40;
    private static final int PASSES_LOST_BY_A_MISS = 8;
    private static final double LIGHT_NANOS = 50e6;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final ExchangeManager exchanges;
    private final Map<String, Trial> byNode = new ConcurrentHashMap<>();
    private final Map<String, Long> missedNanos = new ConcurrentHashMap<>();

    ShadowTraffic(ExchangeManager exchanges) {
        this.exchanges = exchanges;
    }

    /** One that has had too few requests to pass, or is simply slower than the rest, is judged like them when its probation ends. */
    boolean isOnTrial(String node, Peer peer, long nowNanos) {
        long sinceNanos = peer.wellSinceNanos();
        return nowNanos - sinceNanos < Peer.PROBATION.toNanos() && trial(node, sinceNanos).passes < PASSES_NEEDED;
    }

    /** Notes that a node has refused a request, or held one up in vain. Sound nodes do so too, so it counts only on probation. */
    void missed(String node) {
        if (!exchanges.health.peer(node).hasBeenWellFor(Peer.PROBATION)) {
            passOver(node);
        }
    }

    /** Keeps scans away from a node for some seconds, where another can do them. */
    void passOver(String node) {
        missedNanos.put(node, now());
    }

    boolean hasJustMissed(String node, long nowNanos) {
        Long lastNanos = missedNanos.get(node);
        return lastNanos != null && nowNanos - lastNanos < Peer.SETTLING.toNanos();
    }

    /** Sends a node on trial its part of this job, if it has no other and has room for work that nobody needs. */
    void offer(String node, ExchangeManager.Job job, LatencyTracker latency) {
        if (!job.isLarge() && !exchanges.health.peer(node).isOverloaded()) {
            byNode.get(node).offer(job, latency);
        }
    }

    /** Each new trouble starts a new one. */
    private Trial trial(String node, long wellSinceNanos) {
        return byNode.compute(
                node,
                (_, last) ->
                        last != null && last.wellSinceNanos == wellSinceNanos ? last : new Trial(node, wellSinceNanos));
    }

    private long now() {
        return exchanges.scheduler.nanoTime();
    }

    private final class Trial {
        private final String node;
        private final long wellSinceNanos;
        private final AtomicBoolean waiting = new AtomicBoolean();
        private volatile int passes;

        Trial(String node, long wellSinceNanos) {
            this.wellSinceNanos = wellSinceNanos;
            this.node = node;
        }

        void offer(ExchangeManager.Job job, LatencyTracker latency) {
            List<ShardCursor> cursors = job.cursors().stream()
                    .filter(cursor ->
                            job.index().groupOf(cursor.shard()).readers().contains(node))
                    .toList();
            boolean light = !cursors.isEmpty() && cursors.size() * latency.nanosPerShard() < LIGHT_NANOS;
            if (light && waiting.compareAndSet(false, true)) {
                long dueNanos = now() + latency.patienceNanos(cursors.size(), job.bytes(), Timings.DEFAULT);
                var request = new ScanRequest(
                        job.id(),
                        Optional.of(job.fragment()),
                        cursors,
                        false,
                        TIMEOUT.toMillis(),
                        1,
                        Priority.NORMAL,
                        true,
                        job.memoryLimit(),
                        job.fetchedAt(cursors),
                        Optional.empty(),
                        Optional.empty());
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
            waiting.set(false);
        }
    }
}
