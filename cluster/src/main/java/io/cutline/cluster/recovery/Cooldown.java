package io.cutline.cluster.recovery;

import io.cutline.cluster.state.ClusterState;
import java.time.Duration;

/** Whether no node has gone down lately. A failure uses most of the time that cuts may stop for, so hand-overs wait until it is over. */
final class Cooldown {
    private static final long AFTER_NANOS = Duration.ofSeconds(5).toNanos();

    private ClusterState known = ClusterState.EMPTY;
    private volatile long fromNanos = System.nanoTime();

    /** For one thread, with each state in turn. */
    void see(ClusterState state) {
        if (state.nodes().values().stream().anyMatch(node -> !node.up() && known.isUp(node.name()))) {
            fromNanos = System.nanoTime() + AFTER_NANOS;
        }
        known = state;
    }

    boolean holds() {
        return System.nanoTime() - fromNanos >= 0;
    }
}
