package io.cutline.shard.numbering;

import io.cutline.core.wire.Since;
import java.util.Optional;

/**
 * One node's part of a {@link ClassSet}. Its classes list every passing code that those shards have at their bases or at the cut.
 *
 * @param baseSeqNos one for each of the shards
 * @param size how many rows pass at the cut, unless their classes are too many to count
 */
@Since(9)
public record ClassSelection(
        PassingClasses classes, int[] shards, long[] baseSeqNos, ChangedKeys changed, Optional<Long> size) {
    public long sizeInBytes() {
        return classes.sizeInBytes() + changed.sizeInBytes() + 4L * shards.length;
    }
}
