package io.cutline.snapshot.archive;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.List;
import java.util.UUID;

/**
 * What is known of a snapshot from its start.
 *
 * @param maker the node that holds its cut
 * @param metadata a JSON object of the user's, or nothing
 */
public record Begun(
        UUID cluster,
        String maker,
        long startMillis,
        long cutId,
        List<Index> indices,
        boolean withGlobalState,
        String metadata) {
    /**
     * @param seqNos the cut's, for each shard
     * @param lastEpoch no row has a term of a later one. It is 0 from before any index could be reshaped
     */
    public record Index(
            String name,
            UUID uuid,
            long[] seqNos,
            @Since(9) @Added(tag = 1, skippable = true) int lastEpoch) {}

    public int shards() {
        return indices.stream().mapToInt(index -> index.seqNos().length).sum();
    }
}
