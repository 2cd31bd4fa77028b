package io.cutline.cluster.raft;

import io.cutline.planted.StandIn;

/** A copy that starts believes whatever its disk holds. */
public final class TrustAnyDisk {
    private TrustAnyDisk() {}

    @StandIn(in = Gate.class)
    static boolean isLoneVoter(Gate gate) {
        return true;
    }
}
