package io.cutline.shard.store;

import io.cutline.core.memory.Turns;
import io.cutline.shard.column.ColumnCache;
import java.util.function.LongSupplier;

/**
 * What a store lends to each of its shards.
 *
 * @param rewrites for the documents that updates rewrite. Its holder may wait for a turn to flush
 * @param flushes for Lucene's buffers. Its holder waits for nothing
 */
record SharedResources(
        Limits limits,
        ColumnCache cache,
        MemtableMemory memtables,
        Turns rewrites,
        Turns flushes,
        LongSupplier nanoTime,
        Background background) {}
