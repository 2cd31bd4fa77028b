package io.cutline.exec.coordinator;

import io.cutline.plan.physical.NumberedSide;
import io.cutline.planted.StandIn;
import io.cutline.shard.join.IndexJoin;

/** A join index is asked for each row once, however many of the chosen numbers spell its key. */
public final class SharedKeyCountsOnce {
    private SharedKeyCountsOnce() {}

    @StandIn(in = NumberedJoinRun.class)
    static IndexJoin.Match match(NumberedSide side) {
        return side.match() == IndexJoin.Match.PAIRS ? IndexJoin.Match.ROW_ONCE : side.match();
    }
}
