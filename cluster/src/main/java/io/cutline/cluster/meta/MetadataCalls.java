package io.cutline.cluster.meta;

import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.rpc.Rpc;
import java.time.Duration;

/** The calls that only the metadata's leader answers. Any other node fails them with UNAVAILABLE. */
final class MetadataCalls {
    /** The longest that the leader holds a poll, and so the time between a node's heartbeats. */
    static final Duration POLL_HOLD = Duration.ofMillis(500);
    /** The longest that the leader waits for a state to spread. */
    static final Duration SPREAD_LIMIT = Duration.ofSeconds(3);

    record Poll(NodeInfo node, long version) {}

    sealed interface News {}

    record Unchanged() implements News {}

    /** Encoded once for all the nodes. */
    record Changed(byte[] state) implements News {}

    record NameTaken(String address) implements News {}

    /** Answered when there is a state newer than the caller's, or after {@link #POLL_HOLD}. */
    static final Rpc<Poll, News> POLL = Rpc.of("meta.poll", Rpc.Lane.CONTROL, Poll.class, News.class);

    /** Takes the caller's version. Answered at once, after a quorum has confirmed the leader. */
    static final Rpc<Long, News> SYNC = Rpc.of("meta.sync", Rpc.Lane.CONTROL, Long.class, News.class);

    static final Rpc<MetadataMachine.Request, MetadataMachine.Outcome> SUBMIT =
            Rpc.of("meta.submit", Rpc.Lane.CONTROL, MetadataMachine.Request.class, MetadataMachine.Outcome.class);

    /** Answered when every responsive node has this version. */
    static final Rpc<Long, Rpc.Empty> SPREAD = Rpc.of("meta.spread", Rpc.Lane.CONTROL, Long.class, Rpc.Empty.class);

    private MetadataCalls() {}
}
