package io.cutline.exec.task;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.plan.physical.Pipeline;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.numbering.ClassShape;
import java.util.List;
import java.util.Optional;

/** How a fragment's scan deals in the numbers that shards give to keys. A node that cannot do it declines. */
public sealed interface ByNumbers {
    /** How many numbers it carries. */
    long size();

    /**
     * In place of rows, the numbers of their keys in this column.
     *
     * @param only if present, any other shard gives an empty set, which tells workers of its numbering
     * @param takesClasses whether a node may give the rows as classes instead, where it can
     * @param summarized if there are any, a node gives the summary for these shapes instead, where it can
     */
    @Tag(0)
    record Select(
            Column key,
            Optional<Pipeline.Shards> only,
            @Since(9) @Added(tag = 0) boolean takesClasses,

            @Since(value = 10, early = true) @Added(tag = 1, skippable = true)
            List<ClassShape> summarized)
            implements ByNumbers {
        public Select(Column key, Optional<Pipeline.Shards> only, boolean takesClasses) {
            this(key, only, takesClasses, List.of());
        }

        @Override
        public long size() {
            return 0;
        }
    }

    /**
     * As {@link Select}, among some numbers only. Those come with the requests, so that each node gets only its own.
     *
     * @param withNewer whether all the numbers beyond a set's extent are among them too
     * @param keys if present, no numbers come, and each shard finds those that spell these
     * @param knowsKeys whether NULL will do for the key of a number that was sent
     */
    @Tag(1)
    record Fetch(
            Column key,
            long size,
            boolean withNewer,
            @Added(tag = 0) Optional<Vector> keys,
            @Since(7) @Added(tag = 1, skippable = true) boolean knowsKeys)
            implements ByNumbers {}

    /** The rows that join some numbers of other indices. A cursor's batch is then a place of the first join. */
    @Tag(2)
    record Join(List<IndexJoin> joins) implements ByNumbers {
        @Override
        public long size() {
            return joins.stream().mapToLong(IndexJoin::members).sum();
        }
    }
}
