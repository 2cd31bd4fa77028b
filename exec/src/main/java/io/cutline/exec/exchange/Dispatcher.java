package io.cutline.exec.exchange;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.physical.Cursor;
import io.cutline.plan.physical.Step;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Starts the scans of one node, as a coordinator or a relay, and holds what they learn and share. Thread-safe. */
public final class Dispatcher {
    private static final int SHAPES_KEPT = 4096;
    private static final double HEDGES_PER_REQUEST = 0.1;
    private static final double MOST_HEDGES_SAVED = 50;

    final Transport transport;
    final Scheduler scheduler;
    final Catalog catalog;
    final Peers peers;
    final Trials trials;
    final Parts parts;
    private final SequencedMap<Integer, Pace> paces = new LinkedHashMap<>(16, 0.75f, true);
    private double hedgesSaved = MOST_HEDGES_SAVED;

    public Dispatcher(Transport transport, Scheduler scheduler, Catalog catalog, Branching branching) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        parts = new Parts(branching, transport.self());
        trials = new Trials(this);
        peers = new Peers(transport, scheduler, trials::begin);
    }

    /**
     * One fragment to run on some shards.
     *
     * @param id never used before, by any node
     * @param cursors in rising order of shard
     * @param shape as {@code Fragment.shape} gives it
     * @param merge as {@code Fragment.merge} gives it
     */
    public record Job(UUID id, IndexInfo index, List<Cursor> cursors, Packed fragment, int shape, List<Step> merge) {}

    /** Takes the requests that are for this node, which need no transport. It must not block. */
    public interface LocalWorker {
        CompletableFuture<ScanReply> scan(ScanRequest request);
    }

    /** @param memory is charged for the pages that have arrived and are not yet taken */
    public FanOut open(Job job, LocalWorker local, Memory memory) {
        return new FanOut(
                this, job, new Requests(this, job, local, new Keepers(transport, job.id()), Optional.empty()), memory);
    }

    /** An index as it is now, if this node knows it. */
    Optional<IndexInfo> current(String name, UUID uuid) {
        return catalog.state().index(name).filter(index -> index.uuid().equals(uuid));
    }

    /** Pings a node, and says for how long it has been leaving pings unanswered. */
    public Duration silenceOf(String node) {
        Peers.Peer peer = peers.get(node);
        peer.ping();
        return Duration.ofNanos(peer.unansweredNanos());
    }

    synchronized Pace pace(int shape) {
        if (paces.size() > SHAPES_KEPT) {
            paces.pollFirstEntry();
        }
        return paces.computeIfAbsent(shape, _ -> new Pace());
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
