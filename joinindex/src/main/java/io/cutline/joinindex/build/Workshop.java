package io.cutline.joinindex.build;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.ElementShard;
import io.cutline.shard.part.LiveShard;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * What all a node's projections share.
 *
 * @param manyRows from this many on, a build takes seconds
 * @param pool for native memory
 * @param shards a live view of the node's
 * @param helper runs short tasks, which need not wait for a build
 */
record Workshop(
        ProjectionMode mode,
        int manyRows,
        ColumnCache cache,
        ChildPool pool,
        Collection<? extends LiveShard> shards,
        Executor helper,
        Projections.Builders builders,
        LongSupplier nanoTime) {
    private static final long VERY_MANY_FACTOR = 6;

    /** With less native memory than this for a row, a join index takes about half of it. */
    private static final long BYTES_PER_CROWDED_ROW = 48;

    List<LiveShard> shardsOf(UUID index) {
        return shards.stream()
                .filter(shard -> !shard.isClosed() && shard.settings().index().equals(index))
                .sorted(Comparator.comparingInt(shard -> shard.settings().shard()))
                .map(LiveShard.class::cast)
                .toList();
    }

    /** As the table that has this field sees them. */
    List<LiveShard> shardsOf(UUID index, SharedField field) {
        List<String> nesting = field.column().nesting();
        return shardsOf(index).stream()
                .map(shard -> nesting.isEmpty() ? shard : new ElementShard(shard, nesting))
                .filter(shard -> !shard.isClosed())
                .toList();
    }

    /** Whether a build takes tens of seconds, and so may a join by its keys, or the node has too little memory for both at once. */
    boolean areVeryMany(long rows) {
        return rows >= VERY_MANY_FACTOR * manyRows
                || (rows >= manyRows && rows >= pool.limitBytes() / BYTES_PER_CROWDED_ROW);
    }

    long tick() {
        return cache.tick();
    }

    static long rowsOf(List<LiveShard> some) {
        return some.stream().mapToLong(LiveShard::count).sum();
    }
}
