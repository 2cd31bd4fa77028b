package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Remains;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.raft.RaftReplica;
import java.util.Optional;

/**
 * How one replica is now.
 *
 * @param intact it holds the group's data, if perhaps an old state of it, and no damage has been found
 * @param running absent unless it is open
 * @param stopping its node is shutting down
 * @param trouble why it last failed, or nothing
 * @param remains what an index's group would keep if it went on from this replica alone
 * @param uncleared it is open, and would not serve if it led
 * @param awaitsAWitness it is an only replica that stays closed, since a silent node may know of writes that it lacks
 */
public record ReplicaReport(
        boolean intact,
        Optional<Running> running,
        boolean stopping,
        String trouble,
        @Added(tag = 10) Optional<Remains> remains,
        @Added(tag = 11) boolean uncleared,

        @Since(value = 9, early = true) @Added(tag = 12, skippable = true)
        boolean awaitsAWitness) {
    public ReplicaReport(boolean intact, Optional<Running> running, boolean stopping, String trouble) {
        this(intact, running, stopping, trouble, Optional.empty(), false, false);
    }

    /**
     * An open replica.
     *
     * @param leads a quorum confirmed it, after it was asked
     * @param recentCommitIndex the commit index of a second or two ago. Followers always trail the present one under load
     * @param syncedIndex how far its log is on disk
     * @param nanos when this was, by its node's {@code BootClock}
     */
    public record Running(
            RaftReplica.Status status,
            boolean leads,
            long recentCommitIndex,
            long[] documentCounts,
            boolean shortOfSpace,
            @Added(tag = 0, skippable = true) Optional<Long> syncedIndex,
            @Added(tag = 1, skippable = true) Optional<Long> nanos) {}

    public boolean leads() {
        return running.filter(Running::leads).isPresent();
    }

    boolean wouldLead() {
        return !stopping && running.filter(replica -> !replica.shortOfSpace()).isPresent();
    }

    /** Whether this replica is out of doubt, and holds what that leader had lately committed. */
    public boolean isCaughtUpWith(long term, long commitIndex) {
        return intact
                && running.map(Running::status)
                        .filter(status -> status.role() == RaftReplica.Role.FOLLOWER
                                && status.term() == term
                                && status.appliedIndex() >= commitIndex)
                        .isPresent();
    }
}
