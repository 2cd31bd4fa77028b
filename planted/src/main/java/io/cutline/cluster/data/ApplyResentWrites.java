package io.cutline.cluster.data;

import io.cutline.planted.StandIn;
import java.util.UUID;

/** A new leader does not look whether a write that is sent again was already applied. */
public final class ApplyResentWrites {
    private ApplyResentWrites() {}

    @StandIn(in = GroupLeader.class)
    static RecentOutcomes.Recall recall(RecentOutcomes recent, UUID id, long afterIndex) {
        return new RecentOutcomes.Recall.NotApplied();
    }
}
