package io.cutline.shard.store;

import java.time.Duration;

/**
 * How much memory a store may use, and for how long.
 *
 * @param columnBytes for column arrays, postings and dictionaries together
 * @param allMemtablesBytes past this the larger memtables are flushed, and past twice this their writers wait for it
 * @param oneMemtableBytes the same for one shard
 * @param memtableAge a memtable is flushed at about this age. It is readable long before, so this only bounds memory
 */
record Limits(long columnBytes, long allMemtablesBytes, long oneMemtableBytes, Duration memtableAge) {
    static Limits forHeap(long heapBytes) {
        return new Limits(
                heapBytes / 5 * 2, heapBytes / 12, Math.min(heapBytes / 32, 32 << 20), Duration.ofSeconds(60));
    }
}
