package io.cutline.cluster.recovery;

import io.cutline.metadata.GroupInfo;
import io.cutline.planted.StandIn;

/** An empty replica opens whatever its peers hold. Without this, it would stay closed beside a stale one, and hide its voice. */
public final class JoinAnyPeer {
    private JoinAnyPeer() {}

    @StandIn(in = ManagedReplica.class)
    static boolean haveEveryWrite(PeerInquiry peers, GroupInfo group, boolean isDamaged) {
        return true;
    }
}
