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
 * @param memtableAge a memtable is flushed at about this age, if no checkpoint comes first. It is readable long before, so this only bounds memory
 * @param manyRows from this many of one index on a node, a projection takes seconds to build
 */
record Limits(MemoryPool pool, long oneMemtableBytes, Duration memtableAge, int manyRows) {
    /** With much less, each document would become a segment. */
    private static final long LEAST_BUFFER_BYTES = 256 << 10;

    private static final long LEAST_WORD_BYTES = 8 << 20;

    Limits(MemoryPool pool, long oneMemtableBytes, Duration memtableAge) {
        this(pool, oneMemtableBytes, memtableAge, 8_000_000);
    }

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

    /** The most that Lucene buffers, but for one document. A memtable fits, unless its texts have very many different words. */
    long bufferBytes() {
        return Math.max(2 * oneMemtableBytes, LEAST_BUFFER_BYTES);
    }

    /** The most that Lucene's tables of words may take, even for one document. The rest of its words are not indexed. */
    long wordBytes() {
        return Math.max(pool.child(MemoryUse.MEMTABLES).limitBytes(), LEAST_WORD_BYTES);
    }

    static Limits in(MemoryPool pool) {
        long allBytes = pool.child(MemoryUse.MEMTABLES).limitBytes();
        return new Limits(pool, Math.min(allBytes / 16 * 3, 32 << 20), Duration.ofMinutes(10));
    }
}
