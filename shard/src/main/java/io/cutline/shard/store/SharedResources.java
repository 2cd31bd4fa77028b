package io.cutline.shard.store;

import io.cutline.shard.column.ColumnCache;
import java.util.function.LongSupplier;

/** What a store lends to each of its shards. */
record SharedResources(
        Limits limits, ColumnCache cache, MemtableMemory memtables, LongSupplier nanoTime, Background background) {}
