package io.cutline.metadata;

import io.cutline.core.wire.Since;
import java.util.Optional;
import java.util.UUID;

/**
 * How an index came by its name. Only one that has been part of a {@link Reshape}, or has another index's terms in its rows, stores it.
 *
 * @param line the same for all the indices that have carried these documents: the uuid of the first
 * @param sinceVersion the version of the metadata in which it last took the name, or {@link #NEVER}. Older cuts may have it half filled
 * @param openTurn the turn in which its shards were last told to take clients' writes. Any node may tell them again
 * @param lastEpoch the highest that any index of the line has had, or the one that it was restored or adopted from. None is used twice, so no condition on a version is met by chance
 * @param reshape present only in the index that holds the name
 */
@Since(9)
public record Tenure(UUID line, long sinceVersion, long openTurn, int lastEpoch, Optional<Reshape> reshape) {
    public static final long NEVER = Long.MAX_VALUE;

    Tenure with(Optional<Reshape> next) {
        return new Tenure(line, sinceVersion, openTurn, lastEpoch, next);
    }

    Tenure since(long version) {
        return new Tenure(line, version, openTurn, lastEpoch, reshape);
    }

    Tenure openIn(long turn) {
        return new Tenure(line, sinceVersion, turn, lastEpoch, reshape);
    }

    Tenure reaching(int epoch) {
        return new Tenure(line, sinceVersion, openTurn, Math.max(lastEpoch, epoch), reshape);
    }
}
