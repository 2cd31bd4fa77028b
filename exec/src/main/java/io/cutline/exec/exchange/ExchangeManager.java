package io.cutline.exec.exchange;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Starts the scans of one node, as a coordinator or a relay, and holds what they learn and share. Thread-safe. */
public final class ExchangeManager {
    private static final int SHAPES_KEPT = 4096;
    private static final double HEDGES_PER_REQUEST = 0.1;
    private static final double MOST_HEDGES_SAVED = 50;

    final Transport transport;
    final Scheduler scheduler;
    final Catalog catalog;
    final WorkerHealth peers;
    final ShadowTraffic shadowTraffic;
    final Splits parts;
    private final SequencedMap<Integer, LatencyTracker> paces = new LinkedHashMap<>(16, 0.75f, true);
    private double hedgesSaved = MOST_HEDGES_SAVED;

    public ExchangeManager(Transport transport, Scheduler scheduler, Catalog catalog, Branching branching) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        parts = new Splits(branching, transport.self());
        shadowTraffic = new ShadowTraffic(this);
        peers = new WorkerHealth(transport, scheduler, shadowTraffic::begin);
    }

    /**
     * One fragment to run on some shards.
     *
     * @param id never used before, by any node
     * @param cursors in rising order of shard
     * @param shape as {@code Fragment.shape} gives it
     * @param merge as {@code Fragment.merge} gives it
     */
    public record Job(
            UUID id, IndexInfo index, List<ShardCursor> cursors, Packed fragment, int shape, List<Step> merge) {}

    /** Takes the requests that are for this node, which need no transport. It must not block. */
    public interface LocalWorker {
        CompletableFuture<ScanReply> scan(ScanRequest request);
    }

    /** @param memory is charged for the pages that have arrived and are not yet taken */
    public Exchange open(Job job, LocalWorker local, Memory memory) {
        return new Exchange(
                this,
                job,
                new Requests(this, job, local, new FragmentHolders(transport, job.id()), Optional.empty()),
                memory);
    }

    /** An index as it is now, if this node knows it. */
    Optional<IndexInfo> current(String name, UUID uuid) {
        return catalog.state().index(name).filter(index -> index.uuid().equals(uuid));
    }

    /** Pings a node, and says for how long it has been leaving pings unanswered. */
    public Duration silenceOf(String node) {
        WorkerHealth.Peer peer = peers.get(node);
        peer.ping();
        return Duration.ofNanos(peer.unansweredNanos());
    }

    synchronized LatencyTracker latency(int shape) {
        if (paces.size() > SHAPES_KEPT) {
            paces.pollFirstEntry();
        }
        return paces.computeIfAbsent(shape, _ -> new LatencyTracker());
    }

    synchronized void earnHedge() {
        hedgesSaved = Math.min(MOST_HEDGES_SAVED, hedgesSaved + HEDGES_PER_REQUEST);
    }

    /**
     * The budget keeps hedges from doubling the load of a cluster that is slow because it is overloaded. Half of it is
     * kept for requests to nodes that are suspect.
     */
    synchronized boolean spendHedge(boolean suspect) {
        if (hedgesSaved < (suspect ? 1 : MOST_HEDGES_SAVED / 2)) {
            return false;
        }
        hedgesSaved--;
        return true;
    }
}
