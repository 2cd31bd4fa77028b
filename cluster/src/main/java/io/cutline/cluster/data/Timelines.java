package io.cutline.cluster.data;

import io.cutline.metadata.LeaderTime;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** What the index tier offers whoever assembles cuts. */
public interface Timelines {
    /** Those of all replicas on this node. */
    ReplyGates gates();

    /** As {@link Timeline#committedAt}, for this node's replica of a group. Empty too if there is none. */
    CompletableFuture<Optional<Timeline.Vouched>> committedAt(UUID group, long early, long late);

    /** Has this node's replica of the group take that time for past, if it is of its present term. A write that expires then was given up. */
    default void skipTo(UUID group, LeaderTime expiry) {}
}
