package io.cutline.exec.task;

import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Batch;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Tag;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.ClassSummary;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.List;

/** A worker's answer. An error in the query, such as a division by zero, fails the call instead. */
public sealed interface ScanReply {
    /**
     * Exactly the result for what lies between the request's cursors and {@code remaining}.
     *
     * @param rows a {@link Rows}
     * @param remaining has no cursor for a shard that is finished, and an unchanged one for a shard that is refused. If
     *     it is not empty, the worker keeps the fragment
     * @param overflowed whether the result is too large to read out of order
     */
    @Tag(0)
    record Page(Packed rows, List<ShardCursor> remaining, List<Refusal> refusals, boolean overflowed, Work work)
            implements ScanReply {}

    /** The request left out a fragment that the worker no longer has. */
    @Tag(1)
    record Forgotten() implements ScanReply {}

    /**
     * A relay's answer.
     *
     * @param givenUp whether it could get no replica to serve some of what remains
     */
    @Tag(2)
    record Relayed(Page page, boolean givenUp, Traffic below) implements ScanReply {}

    /**
     * @param selections what a scan for numbers gives in place of batches
     * @param declined what remains of shards that cannot be read {@link ByNumbers}. The page counts them as finished
     */
    record Rows(
            List<Batch> batches,
            @Added(tag = 0) List<Selection> selections,
            @Added(tag = 1) List<ShardCursor> declined) {
        public Rows(List<Batch> batches) {
            this(batches, List.of(), List.of());
        }

        public static long bytesOf(Selection selection) {
            return selection.values().sizeInBytes()
                    + selection.classes().map(ClassSelection::sizeInBytes).orElse(0L)
                    + selection.summary().map(ClassSummary::sizeInBytes).orElse(0L)
                    + selection.sets().stream()
                            .mapToLong(NumberSet::sizeInBytes)
                            .sum();
        }
    }

    /**
     * @param cpuNanos the part of {@code busyNanos} for which the request's first thread had a core
     * @param queue the worker's as it replied, or that of the workers below a relay
     */
    record Work(long docsVisited, long busyNanos, long cpuNanos, QueueDelay queue) {}

    record Refusal(int shard, Reason reason) {}

    enum Reason {
        @Tag(0)
        BEHIND,
        @Tag(1)
        EXPIRED,
        @Tag(2)
        NO_TRUSTED_REPLICA,
        /** It has yet to build the projection without which this scan is slow. */
        @Tag(3)
        COLD
    }
}
