package io.cutline.cut;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.ErrorCode;
import java.util.Map;
import java.util.UUID;

/**
 * A sequence number for every shard of some indices, all as of one real instant.
 *
 * <p>A cut with a higher id contains one with a lower id, on the indices that they share.
 */
public record Cut(long id, Map<UUID, Numbers> indices) {
    /** For each shard of one index, the last sequence number included, or -1 for none. */
    public record Numbers(int epoch, long[] seqNos) {}

    public boolean covers(IndexInfo index) {
        Numbers numbers = indices.get(index.uuid());
        return numbers != null && numbers.epoch() == index.epoch();
    }

    public long[] seqNos(IndexInfo index) {
        if (!covers(index)) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error("cut ", id, " does not cover index ", index.name());
        }
        return indices.get(index.uuid()).seqNos();
    }
}
