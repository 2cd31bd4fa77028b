package io.cutline.cut;

import io.cutline.cluster.data.LedgerChecks;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.Timeline;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the metadata log holds of the cuts published so far, so that the next assembler goes on from them.
 *
 * @param highest for each index, the numbers of the last cut that covered it, or the start of the next epoch if this
 *     one has been ended
 * @param marks for each index, and each of its groups in turn, the last entry that those numbers hold
 * @param ancestors as in a {@link Cut}
 */
record Ledger(
        long lastId,
        Map<UUID, Cut.Numbers> highest,
        @Added(tag = 0, skippable = true) Map<UUID, List<LogLineage.Mark>> marks,
        @Added(tag = 6) List<Long> ancestors) {
    private static final Codec<Ledger> BYTES = Codec.of(Ledger.class);

    static Ledger read(byte[] posted) {
        return posted.length == 0 ? new Ledger(0, Map.of(), Map.of(), List.of()) : BYTES.decode(posted);
    }

    /** An accepted loss of metadata may have set this ledger back. Ids then go on in the new history's block. */
    Ledger resumedIn(long block) {
        return lastId >= block
                ? this
                : new Ledger(
                        block,
                        highest,
                        marks,
                        Stream.concat(ancestors.stream(), Stream.of(lastId)).toList());
    }

    byte[] toBytes() {
        return BYTES.encode(this);
    }

    /**
     * The next cut, from the answers for an instant later than every earlier cut's. A wide bracket can give a number lower
     * than before. The earlier number is then as good, since it was committed by the earlier instant.
     */
    Cut next(Map<UUID, Cut.Numbers> answers) {
        Map<UUID, Cut.Numbers> raised = new LinkedHashMap<>(answers);
        raised.replaceAll((index, numbers) -> {
            Cut.Numbers earlier = highest.get(index);
            if (earlier == null || earlier.epoch() != numbers.epoch()) {
                return numbers;
            }
            long[] seqNos = new long[numbers.seqNos().length];
            Arrays.setAll(seqNos, shard -> Math.max(numbers.seqNos()[shard], earlier.seqNos()[shard]));
            return new Cut.Numbers(numbers.epoch(), seqNos);
        });
        return new Cut(lastId + 1, raised, 0, ancestors);
    }

    /** This ledger with one more cut. Nodes that lag may still answer under an index's earlier epoch. */
    Ledger with(Cut cut) {
        Map<UUID, Cut.Numbers> merged = new LinkedHashMap<>(highest);
        cut.indices()
                .forEach((index, numbers) ->
                        merged.merge(index, numbers, (old, _) -> old.epoch() > numbers.epoch() ? old : numbers));
        Map<UUID, List<LogLineage.Mark>> sameEpoch = new LinkedHashMap<>(marks);
        sameEpoch
                .keySet()
                .removeIf(
                        index -> merged.get(index).epoch() != highest.get(index).epoch());
        return new Ledger(cut.id(), merged, sameEpoch, ancestors);
    }

    /** Notes the entries behind the numbers that the last cut has for these indices. */
    Ledger marking(List<IndexInfo> indices, Round round) {
        Map<UUID, List<LogLineage.Mark>> merged = new LinkedHashMap<>(marks);
        indices.stream()
                .filter(this::isInEpochOf)
                .forEach(index -> merged.merge(
                        index.uuid(),
                        round.marks(index),
                        (old, now) -> IntStream.range(0, now.size())
                                .mapToObj(i -> old.get(i).orLater(now.get(i)))
                                .toList()));
        return new Ledger(lastId, highest, merged, ancestors);
    }

    private boolean isInEpochOf(IndexInfo index) {
        Cut.Numbers published = highest.get(index.uuid());
        return published != null && published.epoch() == index.epoch();
    }

    /**
     * Whether the leader of the index's group at that place lacked a write of this ledger's last cut, when it answered for a later
     * instant. New writes can hide that from its numbers, but not from its lineage.
     */
    boolean showsLoss(IndexInfo index, int place, Round later) {
        GroupInfo group = index.groups().get(place);
        Cut.Numbers newest = later.newest(group).orElse(null);
        if (newest == null || newest.epoch() != index.epoch() || !isInEpochOf(index)) {
            return false;
        }
        return floorOf(index.uuid())
                .isMissedBy(place, group, newest.seqNos(), later.origin(group).map(Timeline.Origin::newest));
    }

    /** Whether that leader told too little of its lineage for {@link #showsLoss} to judge by. */
    boolean needsWholeLineage(IndexInfo index, int place, Round later) {
        return isInEpochOf(index)
                && later.origin(index.groups().get(place))
                        .filter(origin -> origin.abridged()
                                && !origin.newest()
                                        .reaches(floorOf(index.uuid()).markAt(place)))
                        .isPresent();
    }

    private LedgerChecks.Floor floorOf(UUID index) {
        Cut.Numbers numbers = highest.get(index);
        return new LedgerChecks.Floor(numbers.epoch(), numbers.seqNos(), marks.getOrDefault(index, List.of()));
    }

    Map<UUID, LedgerChecks.Floor> floors() {
        return highest.keySet().stream().collect(Collectors.toMap(index -> index, this::floorOf));
    }

    /** Gives up the index's epoch, since new writes would take the numbers of the lost ones. */
    Ledger ending(IndexInfo index) {
        long[] none = new long[index.settings().shards()];
        Arrays.fill(none, -1);
        return with(new Cut(lastId, Map.of(index.uuid(), new Cut.Numbers(index.epoch() + 1, none))));
    }

    boolean hasEnded(IndexInfo index) {
        Cut.Numbers numbers = highest.get(index.uuid());
        return numbers != null && numbers.epoch() > index.epoch();
    }

    /** Without the indices that are gone. The state must be at least as new as any that an earlier assembler saw. */
    Ledger prunedTo(ClusterState state) {
        Map<UUID, Cut.Numbers> kept = new LinkedHashMap<>(highest);
        kept.keySet()
                .retainAll(
                        state.indices().values().stream().map(IndexInfo::uuid).collect(Collectors.toSet()));
        Map<UUID, List<LogLineage.Mark>> keptMarks = new LinkedHashMap<>(marks);
        keptMarks.keySet().retainAll(kept.keySet());
        return new Ledger(lastId, kept, keptMarks, ancestors);
    }
}
