package io.cutline.cut;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.CutIds;
import io.cutline.metadata.IndexInfo;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A sequence number for every shard of some indices, all as of one real instant.
 *
 * <p>A cut with a higher id contains one with a lower id, on the indices that they share. That holds among the cuts of one history of the
 * metadata, and those that it descends from.
 *
 * @param metadataVersion a version of the metadata from before the instant, whose aliases are the cut's. 0 if none is known
 * @param ancestors for each history that this cut's descends from, the last id that it is known to contain
 * @param name present if it is read by its pins, as a named cut is
 * @param postedVersion a version of the metadata from after the instant, which maps every field of the cut's rows. 0 if none is known
 */
public record Cut(
        long id,
        Map<UUID, Numbers> indices,
        @Added(tag = 1) long metadataVersion,
        @Added(tag = 6) List<Long> ancestors,
        @Added(tag = 30) Optional<Name> name,
        @Since(8) @Added(tag = 31, skippable = true) long postedVersion) {
    public record Name(String text, UUID pin) {}

    public Cut(long id, Map<UUID, Numbers> indices, long metadataVersion, List<Long> ancestors, Optional<Name> name) {
        this(id, indices, metadataVersion, ancestors, name, 0);
    }

    public Cut(long id, Map<UUID, Numbers> indices, long metadataVersion, List<Long> ancestors) {
        this(id, indices, metadataVersion, ancestors, Optional.empty());
    }

    /** Before any loss of the metadata. */
    public Cut(long id, Map<UUID, Numbers> indices) {
        this(id, indices, 0);
    }

    public Cut(long id, Map<UUID, Numbers> indices, long metadataVersion) {
        this(id, indices, metadataVersion, List.of());
    }

    Cut after(long version) {
        return new Cut(id, indices, version, ancestors);
    }

    Cut without(Predicate<UUID> isLeftOut) {
        Map<UUID, Numbers> rest = new LinkedHashMap<>(indices);
        rest.keySet().removeIf(isLeftOut);
        return new Cut(id, rest, metadataVersion, ancestors, name, postedVersion);
    }

    Cut postedIn(long version) {
        return new Cut(id, indices, metadataVersion, ancestors, name, version);
    }

    /** Whether that id can be compared with this cut's. */
    boolean sharesHistoryWith(long other) {
        long block = CutIds.blockOf(other);
        return block == CutIds.blockOf(id)
                || ancestors.stream().anyMatch(last -> block == CutIds.blockOf(last) && other <= last);
    }

    /** For each shard of one index, the last sequence number included, or -1 for none. */
    public record Numbers(int epoch, long[] seqNos) {
        boolean isNoLaterThan(Numbers other) {
            return epoch == other.epoch && Arrays.equals(older(other).seqNos, seqNos);
        }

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
