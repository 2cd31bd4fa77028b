package io.cutline.cluster.meta;

import io.cutline.net.state.ClusterState;
import java.time.Duration;

/**
 * How fast membership goes among so many nodes. Every node polls the one leader, so a larger cluster polls more slowly,
 * and is slower to call a node down. Nothing urgent waits for that: queries, writes and cuts each watch their own peers.
 */
record MembershipTimeouts(int nodes) {
    static MembershipTimeouts of(ClusterState state) {
        return new MembershipTimeouts(state.nodes().size());
    }

    /** The longest that the leader holds a poll, and so the time between a node's heartbeats. 500 polls a second at most. */
    Duration hold() {
        return Duration.ofMillis(500L * Math.max(1, Math.ceilDiv(nodes, 250)));
    }

    /** A node or a leader that is well is heard from within this time. */
    Duration silent() {
        return hold().multipliedBy(2).plusMillis(500);
    }

    Duration down() {
        return silent().multipliedBy(2);
    }

    /** Between attempts to find the leader, whose voters may be busy electing it. */
    Duration retryPause() {
        return Duration.ofMillis(50L * Math.max(1, nodes / 100));
    }

    /** The least time between the leader's passes over all nodes and groups. None in a small cluster. */
    Duration reviewGap() {
        return Duration.ofMillis(10L * (nodes / 40));
    }
}
