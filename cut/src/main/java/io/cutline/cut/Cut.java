package io.cutline.cut;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * A sequence number for every shard of some indices, all as of one real instant.
 *
 * <p>A cut with a higher id contains one with a lower id, on the indices that they share.
 *
 * @param metadataVersion a version of the metadata from before the instant, whose aliases are the cut's. 0 if none is known
 */
public record Cut(
        long id, Map<UUID, Numbers> indices, @Added(tag = 1) long metadataVersion) {
    public Cut(long id, Map<UUID, Numbers> indices) {
        this(id, indices, 0);
    }

    Cut after(long version) {
        return new Cut(id, indices, version);
    }

    /** For each shard of one index, the last sequence number included, or -1 for none. */
    public record Numbers(int epoch, long[] seqNos) {
        /** Only the later epoch can still be read. */
        private Numbers older(Numbers other) {
            if (epoch != other.epoch) {
                return epoch > other.epoch ? this : other;
            }
            long[] lower = new long[seqNos.length];
            Arrays.setAll(lower, shard -> Math.min(seqNos[shard], other.seqNos[shard]));
            return new Numbers(epoch, lower);
        }
    }

    /** The lower number for each shard of each index. That is what both need kept, and is no cut itself. */
    static Map<UUID, Numbers> older(Map<UUID, Numbers> some, Map<UUID, Numbers> others) {
        Map<UUID, Numbers> merged = new LinkedHashMap<>(some);
        others.forEach((index, numbers) -> merged.merge(index, numbers, Numbers::older));
        return merged;
    }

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
