package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How far back this node's replicas stay readable: to the oldest numbers that were needed of late, or may be needed unbeknown to it.
 *
 * <p>A node that is out of touch cannot say which cuts it holds, and silence does not tell a dead one from a paused one. So what was
 * needed when it went is kept as a precaution. Nobody may ever ask for that, so it is bounded in time, in memory and on disk. A node
 * that has just started cannot tell what was needed, and takes that to be all that its replicas have.
 *
 * <p>A cut that is known to be held is given up only if its rows outgrow the node's room, and after every precaution.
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

    /** The room in memory allows each row nearly three times what it was seen to take. A cut that is known to be held may use that margin. */
    static final int MARGIN = 3;

    private static final String HOLDER = "cuts";

    /** So that a full disk can still be backed up. It is part of what a disk keeps in reserve. */
    private static final long LEAST_DISK_BYTES = 64 << 20;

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

    private final MetadataView catalog;
    private final LocalShards shards;
    private final Deque<Map<UUID, Cut.Numbers>> recent = new ArrayDeque<>();
    private final Deque<Map<UUID, Cut.Numbers>> recentOffers = new ArrayDeque<>();
    /** Oldest first. */
    private final Deque<Precaution> precautions = new ArrayDeque<>();

    private Map<UUID, Cut.Numbers> neededNow = Map.of();
    private Set<String> wereAway = Set.of();
    private boolean hasHadCut;

    KeptHistory(MetadataView catalog, LocalShards shards) {
        this.catalog = catalog;
        this.shards = shards;
    }

    void need(Map<UUID, Cut.Numbers> numbers) {
        neededNow = Cut.older(neededNow, numbers);
    }

    /** @param away the nodes that are out of touch, which may include this one */
    void step(Map<UUID, Cut.Numbers> onOffer, Set<String> away) {
        if (!hasHadCut) {
            Map<UUID, Cut.Numbers> everything = everything();
            need(everything);
            hasHadCut = !onOffer.isEmpty() && !everything.isEmpty();
        }
        Map<UUID, Cut.Numbers> offered = slide(recentOffers, onOffer);
        Map<UUID, Cut.Numbers> needed = Cut.older(offered, slide(recent, neededNow));
        neededNow = Map.of();
        LocalShards.Room room = shards.room();
        reviewPrecautions(away, needed, room);
        Map<UUID, Cut.Numbers> wanted = Cut.older(needed, precautionary());
        weighIfSuspect(wanted, offered, room);
        Map<UUID, Cut.Numbers> kept =
                partOfRoom(indices(), wanted, room, MARGIN) <= 1 ? wanted : Cut.older(offered, shortened(wanted, room));
        for (IndexInfo index : indices()) {
            replicasOf(index).forEach((shard, replica) -> replica.lease(HOLDER, seqNoIn(kept, index, shard), LEASE));
        }
    }

    /** Gives the oldest in the window. */
    private static Map<UUID, Cut.Numbers> slide(Deque<Map<UUID, Cut.Numbers>> window, Map<UUID, Cut.Numbers> newest) {
        window.add(newest);
        if (window.size() > RECENT_STEPS) {
            window.removeFirst();
        }
        return oldest(window.stream());
    }

    private Map<UUID, Cut.Numbers> everything() {
        Map<UUID, Cut.Numbers> all = new LinkedHashMap<>();
        for (IndexInfo index : indices()) {
            long[] seqNos = new long[index.settings().shards()];
            Arrays.fill(seqNos, -1);
            all.put(index.uuid(), new Cut.Numbers(index.epoch(), seqNos));
        }
        return all;
    }

    private void reviewPrecautions(Set<String> away, Map<UUID, Cut.Numbers> needed, LocalShards.Room room) {
        precautions.forEach(precaution -> precaution.step(away));
        Set<String> gone = new HashSet<>(away);
        gone.removeAll(wereAway);
        wereAway = away;
        if (!gone.isEmpty()) {
            precautions.add(new Precaution(needed, gone, room.diskBytes()));
        }
        precautions.removeIf(each -> each.stepsLeft == 0 || room.diskBytes() <= each.diskBytesAtStart / 2);
        while (!precautions.isEmpty() && partOfRoom(indices(), precautionary(), room, 1) > 1) {
            precautions.removeFirst();
        }
    }

    private Map<UUID, Cut.Numbers> precautionary() {
        return oldest(precautions.stream().map(precaution -> precaution.numbers));
    }

    private static Map<UUID, Cut.Numbers> oldest(Stream<Map<UUID, Cut.Numbers>> all) {
        return all.reduce(Cut::older).orElse(Map.of());
    }

    /** History that is given up is gone, so a suspicion only has it weighed, where there is any to give up. */
    private void weighIfSuspect(Map<UUID, Cut.Numbers> wanted, Map<UUID, Cut.Numbers> offered, LocalShards.Room room) {
        List<Shard> suspects = new ArrayList<>();
        double bytes = 0;
        for (IndexInfo index : indices()) {
            for (Map.Entry<Integer, Shard> replica : replicasOf(index).entrySet()) {
                long seqNo = seqNoIn(wanted, index, replica.getKey());
                long suspected = replica.getValue().historyFrom(seqNo).suspectedDiskBytes();
                bytes += (double) suspected;
                if (suspected > 0 && seqNo < seqNoIn(offered, index, replica.getKey())) {
                    suspects.add(replica.getValue());
                }
            }
        }
        if (bytes > diskBytesIn(room)) {
            suspects.forEach(Shard::weighHistory);
        }
    }

    /** A merge copies the rows that are kept, so they need as much again as they take. */
    private static double diskBytesIn(LocalShards.Room room) {
        return (double) Math.max(room.diskBytes(), LEAST_DISK_BYTES);
    }

    /** Of memory or of the disk, whichever is more. */
    private double partOfRoom(
            Collection<IndexInfo> indices, Map<UUID, Cut.Numbers> numbers, LocalShards.Room room, int margin) {
        double rows = 0;
        double bytes = 0;
        for (IndexInfo index : indices) {
            for (Map.Entry<Integer, Shard> replica : replicasOf(index).entrySet()) {
                Shard.History history = replica.getValue().historyFrom(seqNoIn(numbers, index, replica.getKey()));
                rows += (double) history.rows();
                bytes += (double) history.diskBytes();
            }
        }
        return Math.max(rows / margin / (double) room.rows(), bytes / diskBytesIn(room));
    }

    /** The index that keeps most loses the oldest eighth of that. A lease names only its oldest cut, and may hide younger ones that fit. */
    private Map<UUID, Cut.Numbers> shortened(Map<UUID, Cut.Numbers> numbers, LocalShards.Room room) {
        Map<UUID, Cut.Numbers> shorter = new LinkedHashMap<>(numbers);
        indices().stream()
                .max(Comparator.comparingDouble(index -> partOfRoom(List.of(index), numbers, room, MARGIN)))
                .ifPresent(index -> {
                    long[] seqNos = new long[index.settings().shards()];
                    replicasOf(index).forEach((shard, replica) -> {
                        long newest = replica.maxSeqNo();
                        long from = Math.min(
                                newest,
                                replica.historyFrom(seqNoIn(numbers, index, shard))
                                        .seqNo());
                        seqNos[shard] = from + Math.ceilDiv(newest - from, 8);
                    });
                    shorter.put(index.uuid(), new Cut.Numbers(index.epoch(), seqNos));
                });
        return shorter;
    }

    private Collection<IndexInfo> indices() {
        return catalog.state().indices().values();
    }

    /** By shard. */
    private Map<Integer, Shard> replicasOf(IndexInfo index) {
        Map<Integer, Shard> replicas = new LinkedHashMap<>();
        IntStream.range(0, index.settings().shards())
                .forEach(shard -> shards.opened(index, shard).ifPresent(replica -> replicas.put(shard, replica)));
        return replicas;
    }

    /** A replica for which there is no number gets the highest of all, which keeps nothing. */
    private static long seqNoIn(Map<UUID, Cut.Numbers> indices, IndexInfo index, int shard) {
        Cut.Numbers numbers = indices.get(index.uuid());
        return numbers != null && numbers.epoch() == index.epoch() ? numbers.seqNos()[shard] : Long.MAX_VALUE;
    }
}
