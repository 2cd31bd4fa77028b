package io.cutline.exec.task;

import io.cutline.planted.StandIn;
import io.cutline.shard.Shard;

/** A scan leaves out the last write of its cut. */
public final class RewindTooFar {
    private RewindTooFar() {}

    @StandIn(in = Readers.class)
    static Shard.Opened openReader(Shard shard, long seqNo) {
        return shard.openReader(Math.max(-1, seqNo - 1));
    }
}
