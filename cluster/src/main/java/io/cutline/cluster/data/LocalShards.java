package io.cutline.cluster.data;

import io.cutline.shard.Shard;
import java.util.Optional;
import java.util.UUID;

/** The replicas on this node that may be read. A recovering replica is not among them. */
public interface LocalShards {
    Optional<Shard> shard(UUID index, int epoch, int shard);
}
