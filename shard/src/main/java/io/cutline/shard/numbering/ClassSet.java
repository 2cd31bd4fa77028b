package io.cutline.shard.numbering;

import io.cutline.core.wire.Since;

/**
 * Exactly the keys of an origin's rows that pass a filter at a cut, each with a tag: those of the rows that were in some classes at each
 * shard's <i>base</i>, plus and minus the few that have changed since. A key is a member once for each of its rows.
 *
 * <p>A base is a little older than the cut, so that workers have heard of the classes as they were then. It need not be the point at
 * which a worker has laid out its rows. See {@code journal/class-sets.md}.
 *
 * @param history the origin's {@code IndexInfo.epoch}, within which a sequence number means one state of a shard
 * @param baseSeqNos by shard
 * @param cutSeqNos by shard, and none below its base
 * @param expectedSize how many members it has, if they were {@code counted}, and otherwise about how many. Rows without a key count
 * @param demand how many queries it speaks for: itself, and those by the same columns that have lately gone by numbers
 */
@Since(9)
public record ClassSet(
        PassingClasses classes,
        int history,
        long[] baseSeqNos,
        long[] cutSeqNos,
        ChangedKeys changed,
        int expectedSize,
        boolean counted,
        int demand) {

    public long sizeInBytes() {
        return classes.sizeInBytes() + changed.sizeInBytes() + 6L * baseSeqNos.length;
    }
}
