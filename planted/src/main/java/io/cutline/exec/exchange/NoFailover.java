package io.cutline.exec.exchange;

import io.cutline.core.rpc.NoReply;
import io.cutline.planted.StandIn;

/** A scan fails with the first copy that does not answer. */
public final class NoFailover {
    private NoFailover() {}

    @StandIn(in = FanOut.class)
    static void failed(Peers.Peer peer) {
        peer.failed();
        throw new NoReply("of a copy", "and no other was asked");
    }
}
