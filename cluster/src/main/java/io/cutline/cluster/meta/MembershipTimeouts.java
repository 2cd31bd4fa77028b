package io.cutline.cluster.meta;

import com.google.common.collect.Comparators;
import io.cutline.core.knob.Knob;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeHash;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.time.Duration;

/**
 * How fast membership goes among so many nodes. Every node polls the one leader, so a larger cluster polls more slowly,
 * and is slower to call a node down. Nothing urgent waits for that: queries, writes and cuts each watch their own peers.
 */
record MembershipTimeouts(int nodes, Timings timings) {
    static final int CROWD = Timings.CROWD;

    private static final Duration AN_ELECTION = Duration.ofSeconds(2);

    /** 125 nodes have their turn in each second, which can take a third of a small leader's core. */
    private static final Duration TURN = Duration.ofMillis(8);

    private static final int MOST_DOUBLINGS = 2;

    /** Among more nodes than this, voters of any size are called through {@link Delegates}. */
    private static final Knob DELEGATES_ABOVE = new Knob("metadata.delegates_above", 2000, 6);

    MembershipTimeouts(int nodes) {
        this(nodes, Timings.DEFAULT);
    }

    static MembershipTimeouts of(ClusterState state) {
        return new MembershipTimeouts(state.nodes().size(), Timings.of(state));
    }

    /** For a node that has heard of a crowd, which its state does not show yet. */
    static MembershipTimeouts inAThrong() {
        return new MembershipTimeouts(10 * CROWD, Timings.SMALL_NODES);
    }

    boolean isCrowd() {
        return nodes > CROWD && timings.areSparing();
    }

    /** Whether nodes call the voters through {@link Delegates}. */
    boolean hasDelegates() {
        return isCrowd() || nodes > DELEGATES_ABOVE.value();
    }

    /** So many nodes that take queries may still poll the leader themselves, and so hear of a change at once. */
    static int mostDirectCoordinators() {
        return DELEGATES_ABOVE.value() < CROWD ? 0 : CROWD;
    }

    /** Between a delegate's bundles of one kind. */
    Duration bundleGap() {
        return hold().dividedBy(4);
    }

    /** Each new state costs every node a write to its disk, and a coordinator that has yet to hear of it a call before its next query. */
    Duration listingGap() {
        return isCrowd() ? hold().multipliedBy(3).dividedBy(4) : Duration.ZERO;
    }

    /** After a plan that took so long. Among a thousand nodes one takes a tenth of a second or more, and each new state calls for another. */
    Duration planningGap(long tookNanos) {
        return isCrowd() ? Comparators.min(Duration.ofNanos(10 * tookNanos), down()) : Duration.ZERO;
    }

    /** Whether this node, having lost the leader, leaves the search to those whose queries need a lease. Its write lease lasts far longer. */
    boolean waitsItsTurn(NodeInfo node) {
        return isCrowd() && !node.traits().coordinates();
    }

    /** For how long it then waits, having met with so many silences. */
    Duration turnOf(String node, int silences) {
        int stretch = 1 << Math.clamp(silences - 1, 0, MOST_DOUBLINGS);
        return AN_ELECTION.plus(TURN.multipliedBy((long) stretch * NodeHash.of(node + " " + silences, nodes)));
    }

    /**
     * Such a node's polls are not held, so no change of the state adds to them. It rests between them, for three quarters to all of
     * {@link #longestRest}, so that nodes which were answered together drift apart.
     */
    Duration restOf(String node, long nowNanos) {
        int spreadMillis = 1 + (int) longestRest().toMillis() / 4;
        return longestRest().minusMillis(NodeHash.of(node + " " + nowNanos, spreadMillis));
    }

    /** Short enough for the lease to last. */
    Duration longestRest() {
        return isCrowd() ? Comparators.min(TURN.multipliedBy(nodes), Lease.LENGTH.minus(AN_ELECTION)) : Duration.ZERO;
    }

    /** How much later than {@link #down} such a node may first reach a new leader. It asks the old one twice, and rests after each silence. */
    Duration longestWaitForTurn() {
        return isCrowd()
                ? silent().plus(AN_ELECTION.multipliedBy(2)).plus(TURN.multipliedBy(3L * nodes))
                : Duration.ZERO;
    }

    /** The longest that the leader holds a poll, and so the time between a node's heartbeats. 500 polls a second at most. */
    Duration hold() {
        return Duration.ofMillis(500L * Math.max(1, Math.ceilDiv(nodes, 250)));
    }

    /** A node or a leader that is well is heard from within this time. */
    Duration silent() {
        return hold().multipliedBy(2).plusMillis(500);
    }

    /** The same, for a node that may rest between its polls. */
    Duration silent(NodeInfo node) {
        return waitsItsTurn(node) ? silent().plus(longestRest()) : silent();
    }

    Duration down() {
        return silent().multipliedBy(2);
    }

    Duration down(NodeInfo node) {
        return silent(node).plus(silent());
    }

    /** Between attempts to find the leader, whose voters may be busy electing it. */
    Duration retryPause() {
        return Duration.ofMillis(50L * Math.max(1, nodes / 100));
    }

    /** A change wakes every poll, and a thousand answers at once would hold up cuts and votes. It is above the rate of heartbeats. */
    int answersPerSecond() {
        return timings.areSparing() ? 600 : 1000;
    }

    /** The least time between the leader's passes over all nodes and groups. None in a small cluster. */
    Duration reviewGap() {
        return Duration.ofMillis(10L * (nodes / 40));
    }
}
