package io.cutline.shard.numbering;

import io.cutline.core.wire.Since;

/**
 * One node's part of a {@link ClassSet}. Its classes list every passing code that those shards have at their bases or at the cut.
 *
 * @param baseSeqNos one for each of the shards
 */
@Since(9)
public record ClassSelection(PassingClasses classes, int[] shards, long[] baseSeqNos, ChangedKeys changed) {
    public long sizeInBytes() {
        return classes.sizeInBytes() + changed.sizeInBytes() + 4L * shards.length;
    }
}
