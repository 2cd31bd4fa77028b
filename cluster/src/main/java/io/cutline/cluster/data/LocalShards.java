package io.cutline.cluster.data;

import io.cutline.metadata.IndexInfo;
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

    /** For a read at that number, which a replica may be fit for though it is not for every other. */
    default Optional<Shard> shardAt(UUID index, int epoch, int shard, long seqNo) {
        return shard(index, epoch, shard);
    }

    /** Any replica that is open, even one that may not be read yet. */
    default Optional<Shard> opened(IndexInfo index, int shard) {
        return shard(index.uuid(), index.epoch(), shard);
    }

    /** What this node can spare for history: memory for so many superseded rows, and disk. */
    record Room(long rows, long diskBytes) {}

    /** Never waits for the disk. */
    default Room room() {
        return new Room(Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
