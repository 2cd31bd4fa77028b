package io.cutline.shard.store;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.scan.ColumnScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a store's projections and join indices. Those are only a cache, so each method's default, which keeps nothing, gives the same
 * answers. Thread-safe.
 */
public interface JoinIndexProvider extends AutoCloseable {
    /** For a store that only reads its shards' own parts. */
    Factory NONE = _ -> new JoinIndexProvider() {};

    interface Factory {
        /** Is called once, before the store opens any shard. */
        JoinIndexProvider create(Host host);
    }

    /**
     * What a store lends its provider.
     *
     * @param manyRows from how many rows on a node an index counts as large
     * @param shards a live view of those that are open, or were until the last tick
     * @param checkTerms throws TOO_MANY_TERMS if a list is longer than the index allows
     */
    record Host(
            ProjectionMode mode,
            int manyRows,
            ColumnCache cache,
            ChildPool pool,
            Collection<LuceneShard> shards,
            Background background,
            BiConsumer<UUID, ScanSpec> checkTerms,
            LongSupplier nanoTime) {}

    /** Hears of each shard as it opens. It must see to it that the shard is {@linkplain LuceneShard#warmUp warmed}. */
    default void opened(LuceneShard shard, Path folder) {
        shard.warmUp();
    }

    /** A scanner with the same rows, which may read them from a projection. */
    default Scanner wrap(ColumnScanner parts) {
        return parts;
    }

    default JoinIndices joinIndices() {
        return JoinIndices.NONE;
    }

    /** Is called once a second, and must be quick. */
    default void tick() {}

    /** Is called about once a second on a builder's thread, and never twice at once. */
    default void maintain() {}

    /** Keeps join indices in this folder, and takes them from there as their shards open. Call it before any does. */
    default void saveIn(Path folder) throws IOException {}

    /** For a node that is about to stop, once its shards have committed. It gives up at that time. */
    default void saveUntil(long deadlineNanos) {}

    default long offHeapBytes() {
        return 0;
    }

    /** How many scans have read a projection. */
    default long scansServed() {
        return 0;
    }

    @Override
    default void close() {}
}
