package io.cutline.exec.exchange;

import io.cutline.cluster.health.Peer;
import io.cutline.core.rpc.NoReply;
import io.cutline.planted.StandIn;

/** A scan fails with the first replica that does not answer. */
public final class NoFailover {
    private NoFailover() {}

    @StandIn(in = Exchange.class)
    static void failed(Peer peer) {
        peer.failed();
        throw new NoReply("of a replica", "and no other was asked");
    }
}
