package io.cutline.harness.history;

import io.cutline.harness.workload.Write;

/** Where a client notes the writes that it knows were applied. Implementations are thread-safe. */
@FunctionalInterface
public interface History {
    /** For writes that nobody will replay. */
    History NONE = (_, _, _) -> {};

    /** May be told of a write twice. */
    void applied(Write write, int shard, long seqNo);

    /** As {@link #applied}, for a write whose own answer said so, with the times of its request and that answer. */
    default void acknowledged(Write write, int shard, long seqNo, long sent, long done) {
        applied(write, shard, seqNo);
    }
}
