package io.cutline.cluster.data;

import io.cutline.shard.Shard;
import java.util.Optional;
import java.util.UUID;

/** The replicas on this node that may be read. A recovering replica is not among them. */
public interface LocalShards {
    Optional<Shard> shard(UUID index, int epoch, int shard);

    /** @param checkedNanos when, by {@code BootClock}, the index was last known to have lost no write. A replica may be doubtful since */
    default Optional<Shard> shard(UUID index, int epoch, int shard, long checkedNanos) {
        return shard(index, epoch, shard);
    }
}
