package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.IndexInfo;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * How far back this node's replicas stay readable: to the oldest numbers that were needed of late, or may be needed unbeknown to it.
 *
 * <p>A node that is out of touch cannot say which cuts it holds, and silence does not tell a dead one from a paused one. So what was
 * needed when it went is kept as a precaution. Nobody may ever ask for that, so it is bounded in time, in memory and on disk.
 *
 * <p>Time is counted in steps of about a second, so nothing runs out while this node is itself paused.
 */
final class KeptHistory {
    /** An answer's cut is up to 4 s old and not leased, may be asked for 30 s later, and is leased some steps after that. */
    static final int RECENT_STEPS = 40;

    /** Longer than it takes a node that is back to lease its cuts again, with a failover in between. */
    private static final int RETURN_STEPS = 20;

    /** As long as a transaction holds its cut. */
    static final int PRECAUTION_STEPS = 600;

    /** Each step replaces the lease, so this need only outlast a pause. */
    private static final Duration LEASE = Duration.ofDays(1);

    private static final String HOLDER = "cuts";

    private static final class Precaution {
        final Map<UUID, Cut.Numbers> numbers;
        final Set<String> awaited;
        final long diskBytesAtStart;
        int stepsLeft = PRECAUTION_STEPS;

        Precaution(Map<UUID, Cut.Numbers> numbers, Set<String> awaited, long diskBytesAtStart) {
            this.numbers = numbers;
            this.awaited = awaited;
            this.diskBytesAtStart = diskBytesAtStart;
        }

        /** Those who are back get time to say what they still hold. */
        void step(Set<String> away) {
            awaited.retainAll(away);
            stepsLeft = Math.min(stepsLeft - 1, awaited.isEmpty() ? RETURN_STEPS : PRECAUTION_STEPS);
        }
    }

    private final Catalog catalog;
    private final LocalShards shards;
    private final Deque<Map<UUID, Cut.Numbers>> recent = new ArrayDeque<>();
    /** Oldest first. */
    private final Deque<Precaution> precautions = new ArrayDeque<>();

    private Map<UUID, Cut.Numbers> neededNow = Map.of();
    private Set<String> wereAway = Set.of();

    KeptHistory(Catalog catalog, LocalShards shards) {
        this.catalog = catalog;
        this.shards = shards;
    }

    void need(Map<UUID, Cut.Numbers> numbers) {
        neededNow = Cut.older(neededNow, numbers);
    }

    /** @param away the nodes that are out of touch, which may include this one */
    void step(Set<String> away) {
        recent.add(neededNow);
        neededNow = Map.of();
        if (recent.size() > RECENT_STEPS) {
            recent.removeFirst();
        }
        Map<UUID, Cut.Numbers> needed = oldest(recent.stream());
        reviewPrecautions(away, needed);
        forEachReplica(Cut.older(needed, precautionary()), (replica, seqNo) -> replica.lease(HOLDER, seqNo, LEASE));
    }

    private void reviewPrecautions(Set<String> away, Map<UUID, Cut.Numbers> needed) {
        LocalShards.Room room = shards.room();
        precautions.forEach(precaution -> precaution.step(away));
        Set<String> gone = new HashSet<>(away);
        gone.removeAll(wereAway);
        wereAway = away;
        if (!gone.isEmpty()) {
            precautions.add(new Precaution(needed, gone, room.diskBytes()));
        }
        precautions.removeIf(each -> each.stepsLeft == 0 || room.diskBytes() <= each.diskBytesAtStart / 2);
        while (!precautions.isEmpty() && writesSince(precautionary()) > room.writes()) {
            precautions.removeFirst();
        }
    }

    private Map<UUID, Cut.Numbers> precautionary() {
        return oldest(precautions.stream().map(precaution -> precaution.numbers));
    }

    private static Map<UUID, Cut.Numbers> oldest(Stream<Map<UUID, Cut.Numbers>> all) {
        return all.reduce(Cut::older).orElse(Map.of());
    }

    /** Each can have superseded one row. */
    private long writesSince(Map<UUID, Cut.Numbers> numbers) {
        long[] writes = {0};
        forEachReplica(numbers, (replica, seqNo) -> writes[0] += Math.max(0, replica.maxSeqNo() - seqNo));
        return writes[0];
    }

    /** A replica for which there is no number gets the highest of all, which keeps nothing. */
    private void forEachReplica(Map<UUID, Cut.Numbers> indices, ObjLongConsumer<Shard> action) {
        for (IndexInfo index : catalog.state().indices().values()) {
            Cut.Numbers numbers = indices.get(index.uuid());
            boolean known = numbers != null && numbers.epoch() == index.epoch();
            for (int shard = 0; shard < index.settings().shards(); shard++) {
                long seqNo = known ? numbers.seqNos()[shard] : Long.MAX_VALUE;
                shards.opened(index, shard).ifPresent(replica -> action.accept(replica, seqNo));
            }
        }
    }
}
