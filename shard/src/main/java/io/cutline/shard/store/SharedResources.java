package io.cutline.shard.store;

import io.cutline.core.memory.Turns;
import io.cutline.shard.codec.CodeTables;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.numbering.LocalNumberings;
import java.util.function.LongSupplier;

/**
 * What a store lends to each of its shards.
 *
 * @param rewrites for the documents that updates rewrite. Its holder may wait for a turn to flush
 * @param reads for the buffer by which one document is read. Its holder waits for nothing
 * @param flushes for Lucene's buffers. Its holder waits for nothing
 * @param merges for the buffers by which a merge reads its segments
 */
record SharedResources(
        Limits limits,
        ColumnCache cache,
        PinnedReads pinnedReads,
        LocalNumberings numberings,
        MemtableMemory memtables,
        FieldMemory fields,
        CodeTables codeTables,
        WritePace pace,
        Turns rewrites,
        Turns reads,
        Turns flushes,
        Turns merges,
        LongSupplier nanoTime,
        Background background) {}
