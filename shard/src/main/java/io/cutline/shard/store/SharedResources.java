package io.cutline.shard.store;

import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Workspace;
import io.cutline.shard.column.ColumnCache;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * What a store lends to each of its shards.
 *
 * @param flushTurn held by the one flush that runs, of those that can wait. Several at once would take the cores from queries, and
 *     until Lucene's code is compiled they also slow one another down severalfold, since all update the same profiling counters
 */
record SharedResources(
        Limits limits,
        ColumnCache cache,
        MemtableMemory memtables,
        LongSupplier nanoTime,
        Background background,
        FlushedMemtables flushed,
        Semaphore flushTurn) {
    /** For one flush, or for the writes of one entry. */
    Workspace newWorkspace() {
        return new Workspace(limits.pool().child(MemoryUse.INDEXING));
    }
}
