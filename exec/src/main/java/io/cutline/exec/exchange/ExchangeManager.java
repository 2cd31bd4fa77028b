package io.cutline.exec.exchange;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.cutline.core.access.Limit;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.Step;
import io.cutline.shard.numbering.NumberSet;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Starts the exchanges of one node, as a coordinator or a relay, and holds what they learn and share. Thread-safe. */
public final class ExchangeManager {
    private static final int SHAPES_KEPT = 4096;

    /** Is told how long a worker says that a team's tasks are waiting. */
    public interface DelayListener {
        void heard(Team team, String node, QueueDelay delay);
    }

    final Transport transport;
    final Scheduler scheduler;
    final MetadataView catalog;
    final PeerHealth health;

    final RetryBudget budget;
    /** How long tasks have lately waited for a core, whichever node they went to. */
    final RunningMedian usualWait = new RunningMedian();

    final ShadowTraffic shadowTraffic;
    final Splits splits;
    final DelayListener queueDelays;
    private final UUID firstScanId = UUID.randomUUID();
    private final AtomicLong scans = new AtomicLong();
    private final LoadingCache<Integer, LatencyTracker> paces =
            CacheBuilder.newBuilder().maximumSize(SHAPES_KEPT).build(CacheLoader.from(LatencyTracker::new));

    public ExchangeManager(
            PeerHealth health,
            Scheduler scheduler,
            MetadataView catalog,
            Branching branching,
            DelayListener queueDelays) {
        this.queueDelays = queueDelays;
        this.health = health;

        transport = health.transport();
        this.scheduler = scheduler;
        this.catalog = catalog;
        splits = new Splits(branching, transport.self(), catalog);
        budget = new RetryBudget(health::timings);
        shadowTraffic = new ShadowTraffic(this);
    }

    /**
     * One fragment to run on some shards.
     *
     * @param id never used before, by any node
     * @param cursors in rising order of shard
     * @param ordered whether the rows are known to fill many pages, so that reading out of order would be wasted
     * @param shape as {@code Fragment.shape} gives it
     * @param merge as {@code Fragment.merge} gives it
     * @param byJoinIndex whether it reads a join index. That does the same walk for some of a node's shards as for all of them,
     *     and a node without one is far worse than any that has one
     * @param replyBytes about how large each node's page is, if that is known to be much
     * @param fetched as in a {@link ScanRequest}, for all its shards
     * @param patienceMillis likewise, as of now
     */
    public record Job(
            UUID id,
            IndexInfo index,
            List<ShardCursor> cursors,
            Packed fragment,

            boolean ordered,
            int shape,
            List<Step> merge,
            Optional<Limit> memoryLimit,
            boolean byJoinIndex,
            long replyBytes,
            List<NumberSet> fetched,
            LongSupplier patienceMillis) {
        List<NumberSet> fetchedAt(List<ShardCursor> some) {
            if (fetched.isEmpty()) {
                return fetched;
            }
            BitSet shards = new BitSet();
            some.forEach(cursor -> shards.set(cursor.shard()));
            return Lists.filter(fetched, set -> shards.get(set.extent().name().shard()));
        }

        boolean isLarge() {
            return fragment.isLarge();
        }

        long bytes() {
            return fragment.size();
        }
    }

    /** Takes the requests that are for this node, which need no transport. It must not block. */
    public interface LocalWorker {
        CompletableFuture<ScanReply> scan(ScanRequest request);
    }

    /**
     * Each page is a {@code ScanReply.Rows}.
     *
     * @param memory is charged for the pages that have arrived and are not yet taken
     */
    public Exchange<Packed> open(Job job, LocalWorker local, Memory memory) {
        return open(job, local, memory, CallObserver.NONE);
    }

    public Exchange<Packed> open(Job job, LocalWorker local, Memory memory, CallObserver observer) {
        var holders = new FragmentHolders(transport, job.id());
        return new Exchange<>(this, new ScanStage(this, job, local, holders, Optional.empty(), observer), memory);
    }

    /** @param cursors in rising order of shard, or {@link RemoteWork#WHOLE} */
    public <R> Exchange<RemoteWork.Answer<R>> open(
            RemoteWork<R> work, RemoteWork.Route route, List<ShardCursor> cursors, Memory memory) {
        return new Exchange<>(this, new RemoteWorkStage<>(health, work, route, cursors), memory);
    }

    /** The one of these that a scan of the caller's team would go to. */
    public Optional<String> quickestOf(List<String> nodes) {
        return new ReplicaSelector(this, Team.current(), 0, false).quickestOf(nodes);
    }

    /** One that no node has used. */
    public UUID newScanId() {
        return new UUID(
                firstScanId.getMostSignificantBits(), firstScanId.getLeastSignificantBits() + scans.getAndIncrement());
    }

    /** An index as it is now, if this node knows it. */
    Optional<IndexInfo> current(String name, UUID uuid) {
        return catalog.state().index(name, uuid);
    }

    LatencyTracker latency(int shape) {
        return paces.getUnchecked(shape);
    }
}
