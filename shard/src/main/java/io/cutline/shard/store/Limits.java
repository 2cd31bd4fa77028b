package io.cutline.shard.store;

import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.time.Duration;
import java.util.Map;

/**
 * How much memory a store may use, and for how long.
 *
 * @param pool has children for its columns and its memtables
 * @param oneMemtableBytes past this a shard's memtable is flushed, and past twice this its writer waits for that
 * @param memtableAge a memtable is flushed at about this age. It is readable long before, so this only bounds memory
 */
record Limits(MemoryPool pool, long oneMemtableBytes, Duration memtableAge) {
    /**
     * For a store that shares no pool.
     *
     * @param columnBytes of the heap. A quarter more than that again may be taken outside it
     * @param allMemtablesBytes past this the larger memtables are flushed
     */
    Limits(long columnBytes, long allMemtablesBytes, long oneMemtableBytes, Duration memtableAge) {
        this(
                MemoryPool.withLimits(Map.of(
                        MemoryUse.COLUMNS,
                        columnBytes,
                        MemoryUse.OFF_HEAP_COLUMNS,
                        columnBytes / 4 * 5,
                        MemoryUse.PROJECTIONS,
                        columnBytes,
                        MemoryUse.MEMTABLES,
                        2 * allMemtablesBytes)),
                oneMemtableBytes,
                memtableAge);
    }

    static Limits in(MemoryPool pool) {
        long allBytes = pool.child(MemoryUse.MEMTABLES).limitBytes();
        return new Limits(pool, Math.min(allBytes / 16 * 3, 32 << 20), Duration.ofSeconds(60));
    }
}
