package io.cutline.shard.part;

import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import java.time.Duration;

/** An open shard, to something that follows it. One that is closed and opened again is another, since its history may be. */
public interface LiveShard {
    ShardStore.Settings settings();

    /** The newest sequence number, or -1. */
    long maxSeqNo();

    Shard.Opened openReader(long seqNo);

    /** No reader opens below this number. It only rises. */
    long floorSeqNo();

    /** As {@link Shard#lease}. */
    void lease(String holder, long seqNo, Duration duration);

    long count();

    boolean isClosed();
}
