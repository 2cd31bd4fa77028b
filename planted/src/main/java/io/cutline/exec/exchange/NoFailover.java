package io.cutline.exec.exchange;

import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.NoReply;
import io.cutline.net.health.Peer;
import io.cutline.planted.StandIn;

/** A scan goes to a replica whatever is known of its health, and fails with the first that does not answer. */
public final class NoFailover {
    private NoFailover() {}

    @StandIn(in = ReplicaSelector.class)
    static boolean isSuspect(Peer peer) {
        return false;
    }

    @StandIn(in = ReplicaSelector.class)
    static double waitNanos(Peer peer, Team team, long nowNanos) {
        return 0;
    }

    @StandIn(in = ReplicaSelector.class)
    static boolean isOnTrial(ShadowTraffic traffic, String node, Peer peer, long nowNanos) {
        return false;
    }

    @StandIn(in = Exchange.class)
    static void failed(Peer peer) {
        peer.failed();
        throw new NoReply("of a replica", "and no other was asked");
    }
}
