package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;

/** One conjunct of a filter, on one column. It never fails, so it may be tested on any row, visible or not. */
public sealed interface Condition permits AnyOf, CodeCondition, HasElement, HasWords, NearText {
    /** Null if no row of the slice can pass. The test charges {@code memory} for any text that it reads.
     * @param scratch has room for a run of rows, and is shared by all of a scan's tests */
    RowTest bind(Slice slice, MemoryAccount memory, long[] scratch);

    /** Whether it admits a set of values, whose postings can therefore give its rows. */
    default boolean isList() {
        return this instanceof InBloomFilter || (this instanceof InList list && !list.negated());
    }
}
