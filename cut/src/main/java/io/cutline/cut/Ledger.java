package io.cutline.cut;

import io.cutline.cluster.raft.RaftReplica;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.wire.Codec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the metadata log holds of the cuts published so far, so that the next assembler goes on from them.
 *
 * @param highest for each index, the numbers of the last cut that covered it, or the start of the next epoch if this
 *     one has been ended
 */
record Ledger(long lastId, Map<UUID, Cut.Numbers> highest) {
    private static final Codec<Ledger> BYTES = Codec.of(Ledger.class);

    /** Enough for three thousand years. */
    private static final long IDS_BETWEEN_LOSSES = 1_000_000_000_000L;

    static Ledger read(byte[] posted) {
        return posted.length == 0 ? new Ledger(0, Map.of()) : BYTES.decode(posted);
    }

    /** An accepted loss of metadata may have set this ledger back. The term shows it, and ids go on above any that were lost. */
    Ledger resumedIn(long term) {
        long losses = term / RaftReplica.TERMS_SKIPPED_BY_FORCE;
        return new Ledger(Math.max(lastId, losses * IDS_BETWEEN_LOSSES), highest);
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
        return new Cut(lastId + 1, raised);
    }

    /** This ledger with one more cut. Nodes that lag may still answer under an index's earlier epoch. */
    Ledger with(Cut cut) {
        Map<UUID, Cut.Numbers> merged = new LinkedHashMap<>(highest);
        cut.indices()
                .forEach((index, numbers) ->
                        merged.merge(index, numbers, (old, _) -> old.epoch() > numbers.epoch() ? old : numbers));
        return new Ledger(cut.id(), merged);
    }

    /** Whether a leader that was asked after this ledger's last cut, and has {@code newest}, lacks a write of that cut. */
    boolean showsLoss(IndexInfo index, GroupInfo group, Cut.Numbers newest) {
        Cut.Numbers published = highest.get(index.uuid());
        return published != null
                && published.epoch() == index.epoch()
                && newest.epoch() == index.epoch()
                && IntStream.range(0, group.shardCount())
                        .anyMatch(i -> newest.seqNos()[i] < published.seqNos()[group.firstShard() + i]);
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
        return new Ledger(lastId, kept);
    }
}
