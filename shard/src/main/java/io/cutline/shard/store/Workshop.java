package io.cutline.shard.store;

import io.cutline.shard.column.ColumnCache;
import java.util.function.LongSupplier;

/** What a store lends to each of its shards. */
record Workshop(Limits limits, ColumnCache cache, TailMemory tails, LongSupplier nanoTime, Background background) {}
