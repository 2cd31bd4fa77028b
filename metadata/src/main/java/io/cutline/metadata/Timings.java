package io.cutline.metadata;

import io.cutline.core.knob.Knob;
import java.time.Duration;

/**
 * How often a cluster does the work that no client waits for, and how long writes wait to share a log entry. A call can cost a machine a
 * millisecond whatever it carries. Several cores hardly notice that, and one core does. Only speed and the age of cuts depend on these,
 * so nodes need not agree on them. See journal/small-nodes.md.
 */
public enum Timings {
    DEFAULT,
    /** Among many small nodes. Cuts are about half a second older, and writes take up to a quarter of a second longer. */
    SMALL_NODES;

    /** A smaller cluster needs no relays, and may well be a laptop's. */
    private static final int FEW_NODES = 16;

    /** More small nodes than this keep the metadata's leader busy, and would swamp its voters if they all called at once. */
    public static final int CROWD = 100;

    private static final int MOST_PATIENCE_MILLIS = 75;

    private static final Knob LEAST_GRACE_MILLIS = new Knob("gates.least_grace_millis", 10, 1);

    /** Three quarters of the least are more than the longest least grace. */
    private static final Knob GATE_LIMIT_MILLIS = new Knob("gates.limit_millis", 200, 70);

    public static Timings of(ClusterState state) {
        int small = 0;
        for (NodeInfo node : state.nodes().values()) {
            if (node.traits().isSmall() && ++small > FEW_NODES) {
                return SMALL_NODES;
            }
        }
        return DEFAULT;
    }

    /** If so, a node makes no call that it can do without, and most of a request's wait is outside the queues that it can see. */
    public boolean areSparing() {
        return this == SMALL_NODES;
    }

    /** Between cuts. For each, a node calls its children in the cuts' tree twice. */
    public Duration beat() {
        return millis(100, 400);
    }

    /** A round trip that is longer than another by no more than this says nothing against a relay of cuts. */
    public Duration jitter() {
        return millis(20, 60);
    }

    /** The least that a round waits for a node that is later than usual. A cut needs every leader, so among hundreds it must wait longer. */
    public Duration leastGrace() {
        return millis(LEAST_GRACE_MILLIS.value(), 10L * LEAST_GRACE_MILLIS.value());
    }

    /** The most that it waits. Among small nodes, two levels of the tree may each do so before the first gate's timer fires. */
    public Duration mostGrace() {
        return areSparing()
                ? gateLimit().dividedBy(2)
                : gateLimit().multipliedBy(3).dividedBy(4);
    }

    /**
     * The grace doubles after a round that has missed a leader, and shrinks by this part of itself after one that has not. So where stalls
     * are common, one round in six misses a leader, or one in seventeen of the small nodes' rarer rounds.
     */
    public int graceDecay() {
        return areSparing() ? 24 : 8;
    }

    /**
     * When a gate opens by itself, unless its node is known to be far away. It is the most that an assembler's failure costs a write.
     * Hundreds of small nodes on crowded hosts take 400 ms and more to close theirs. See journal/five-hundred-nodes.md.
     */
    public Duration gateLimit() {
        return millis(GATE_LIMIT_MILLIS.value(), 6L * GATE_LIMIT_MILLIS.value());
    }

    /** Between a group's log entries, once writers overlap. It is under a heartbeat, so entries take the place of those. */
    public Duration entrySpacing() {
        return millis(0, 150);
    }

    /**
     * The same for a bulk that goes to so many groups. It costs an entry in each and waits for the slowest, so the more they are, the more
     * sharing saves, and the less it adds to the wait. See journal/fewer-entries-and-wakes.md.
     */
    public static Duration patienceOfABulk(int groups) {
        // Steeply at first, while that is less than an entry may wait for the one before it anyway.
        return Duration.ofMillis(Math.clamp(4 * (groups - 2L), 0, Math.clamp(groups, 20, MOST_PATIENCE_MILLIS)));
    }

    /** How long news of a commit waits for an entry to travel with. That is longer than entries are spaced, and cuts lag by more. */
    public Duration commitLinger() {
        return millis(MOST_PATIENCE_MILLIS + 15, 200);
    }

    /**
     * How long a leader waits for a bare quorum to confirm its term. Among few nodes it asks all its followers at once, since their replies
     * often stand in for probes of the metadata's voters.
     */
    public Duration askOtherVotersAfter(int nodes) {
        return millis(nodes > FEW_NODES ? 10 : 0, 30);
    }

    /** For what is looked at in case it has changed. Each look wakes a thread. */
    public Duration lookEvery() {
        return millis(100, 400);
    }

    /** How long a request waits before its node is probed. A probe costs a small node half as much as a scan, and all its callers probe it. */
    public Duration doubtAfter() {
        return millis(20, 120);
    }

    /** As {@link #doubtAfter}, for a node that has a long queue. */
    public Duration longestDoubt() {
        return millis(500, 2000);
    }

    /** How soon a node's queue is forgotten. Among many nodes each hears from another only about once a second. */
    public Duration queueFade() {
        return millis(1000, 4000);
    }

    /** Between the times at which nodes are asked what they have witnessed. Until then, that is only in their memory. */
    public Duration betweenHearings() {
        return millis(500, 2000);
    }

    /** How long replicas that have just opened wait for the word of a node that is listed as up. */
    public Duration patienceWithWitness() {
        return millis(1000, 3000);
    }

    private Duration millis(long usual, long amongSmallNodes) {
        return Duration.ofMillis(this == DEFAULT ? usual : amongSmallNodes);
    }
}
