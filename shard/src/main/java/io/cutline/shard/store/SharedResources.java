package io.cutline.shard.store;

<<<<<<< HEAD
import io.cutline.core.memory.Turns;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Workspace;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import io.cutline.shard.column.ColumnCache;
<<<<<<< HEAD
import io.cutline.shard.part.ChangeBacklog;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.util.concurrent.Semaphore;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.util.function.LongSupplier;

/**
 * What a store lends to each of its shards.
 *
<<<<<<< HEAD
 * @param rewrites for the documents that updates rewrite. Its holder may wait for a turn to flush
 * @param reads for the buffer by which one document is read. Its holder waits for nothing
 * @param flushes for Lucene's buffers. Its holder waits for nothing
 * @param merges for the buffers by which a merge reads its segments
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
/** What a store lends to each of its shards. */
=======
 * @param flushTurn held by the one flush that runs, of those that can wait. Several at once would take the cores from queries, and
 *     until Lucene's code is compiled they also slow one another down severalfold, since all update the same profiling counters
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
 */
record SharedResources(
        Limits limits,
        ColumnCache cache,
        MemtableMemory memtables,
<<<<<<< HEAD
        FieldMemory fields,
        WritePace pace,
        ChangeBacklog backlog,
        Turns rewrites,
        Turns reads,
        Turns flushes,
        Turns merges,
        LongSupplier nanoTime,
        Background background) {}
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        Limits limits, ColumnCache cache, MemtableMemory memtables, LongSupplier nanoTime, Background background) {}
=======
        LongSupplier nanoTime,
        Background background,
        FlushedMemtables flushed,
        Semaphore flushTurn) {
    /** For one flush, or for the writes of one entry. */
    Workspace newWorkspace() {
        return new Workspace(limits.pool().child(MemoryUse.INDEXING));
    }
}
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
