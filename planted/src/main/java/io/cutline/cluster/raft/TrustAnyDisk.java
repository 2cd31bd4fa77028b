package io.cutline.cluster.raft;

import io.cutline.planted.StandIn;

/** A replica that starts believes whatever its disk holds. */
public final class TrustAnyDisk {
    private TrustAnyDisk() {}

    @StandIn(in = RecoveryGate.class)
    static boolean isLoneVoter(RecoveryGate gate) {
        return true;
    }
}
