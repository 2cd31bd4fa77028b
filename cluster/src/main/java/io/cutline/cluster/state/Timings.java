package io.cutline.cluster.state;

import java.time.Duration;

/**
 * How often a cluster does the work that no client waits for, and how long writes wait to share a log entry. A call costs a
 * machine up to a millisecond whatever it carries, and a node makes about 130 a second when it is idle. Several cores hardly
 * notice that, and one core does. Only speed and the age of cuts depend on these, so nodes need not agree on them.
 */
public enum Timings {
    DEFAULT(50, 200, 10, 0, 20),

    /** Among many small nodes. Cuts are a quarter of a second older, and writes take up to a fifth of a second longer. */
    SMALL_NODES(100, 300, 50, 150, 120);

    /** A smaller cluster needs no relays, and may well be a laptop's. */
    private static final int FEW_NODES = 16;

    private static final int FEW_CORES = 2;

    private final long probeMillis;
    private final long askAfterMillis;
    private final long leastHoldMillis;
    private final long entrySpacingMillis;
    private final long doubtAfterMillis;

    Timings(
            long probeMillis,
            long askAfterMillis,
            long leastHoldMillis,
            long entrySpacingMillis,
            long doubtAfterMillis) {
        this.doubtAfterMillis = doubtAfterMillis;
        this.probeMillis = probeMillis;
        this.askAfterMillis = askAfterMillis;
        this.leastHoldMillis = leastHoldMillis;
        this.entrySpacingMillis = entrySpacingMillis;
    }

    public static Timings of(ClusterState state) {
        int small = 0;
        for (NodeInfo node : state.nodes().values()) {
            if (node.traits().cores() <= FEW_CORES && ++small > FEW_NODES) {
                return SMALL_NODES;
            }
        }
        return DEFAULT;
    }

    /** Clocks are probed this often, and a cut is begun at every second probe. */
    public Duration probeEvery() {
        return Duration.ofMillis(probeMillis);
    }

    /** Time for several probes after a cut's instant, and for healthy followers to apply what the cut will hold. */
    public Duration askAfter() {
        return Duration.ofMillis(askAfterMillis);
    }

    /** A cut needs every group's word. So where there are hundreds, on busy cores, each must refuse very rarely. */
    public Duration leastHold() {
        return Duration.ofMillis(leastHoldMillis);
    }

    /** How many times longer one wide bracket can make a hold. Where cuts are rarer, each step costs more time without any. */
    public int holdStep() {
        return this == DEFAULT ? 2 : 4;
    }

    /** Between a group's log entries, once writers overlap. It is under a heartbeat, so entries take the place of those. */
    public Duration entrySpacing() {
        return Duration.ofMillis(entrySpacingMillis);
    }

    /** For what is looked at in case it has changed. Each look wakes a thread. */
    public Duration lookEvery() {
        return Duration.ofMillis(this == DEFAULT ? 100 : 400);
    }

    /** As {@link #doubtAfter}, for a node that has a long queue. */
    public Duration longestDoubt() {
        return Duration.ofMillis(this == DEFAULT ? 500 : 2000);
    }

    /** How soon a node's queue is forgotten. Among many nodes each hears from another only about once a second. */
    public Duration queueFade() {
        return Duration.ofMillis(this == DEFAULT ? 1000 : 4000);
    }

    /** How long a request waits before its node is probed. A probe costs a small node half as much as a scan, and all its callers probe it. */
    public Duration doubtAfter() {
        return Duration.ofMillis(doubtAfterMillis);
    }
}
