package io.cutline.cluster.data;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** What the index tier offers whoever assembles cuts. */
public interface Timelines {
    /** Those of all replicas on this node. */
    ReplyGates gates();

    /** As {@link Timeline#committedAt}, for this node's replica of a group. Empty too if there is none. */
    CompletableFuture<Optional<Timeline.Vouched>> committedAt(UUID group, long early, long late);
}
