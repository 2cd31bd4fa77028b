package io.cutline.cut;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.wire.Codec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * What the metadata log holds of the cuts published so far, so that the next assembler goes on from them.
 *
 * @param highest for each index, the numbers of the last cut that covered it
 */
record Ledger(long lastId, Map<UUID, Cut.Numbers> highest) {
    private static final Codec<Ledger> BYTES = Codec.of(Ledger.class);

    static Ledger read(byte[] posted) {
        return posted.length == 0 ? new Ledger(0, Map.of()) : BYTES.decode(posted);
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

    /** This ledger with one more cut, and without the indices that are gone. */
    Ledger with(Cut cut, ClusterState state) {
        Map<UUID, Cut.Numbers> kept = new LinkedHashMap<>();
        for (IndexInfo index : state.indices().values()) {
            Optional.ofNullable(cut.indices().getOrDefault(index.uuid(), highest.get(index.uuid())))
                    .ifPresent(numbers -> kept.put(index.uuid(), numbers));
        }
        return new Ledger(cut.id(), kept);
    }
}
