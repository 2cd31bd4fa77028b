package io.cutline.raft;

import io.cutline.raft.recovery.Voters;
import java.util.List;

/**
 * While its own log shows it joining or leaving, a follower may be unable to lead. If that log were the best, nobody else could
 * either, so it trails both the leader's disk and an heir, which is a follower that can. For one leader's thread.
 */
final class ReconfigurationLimit {
    private final String node;
    /** A newcomer's log may end just short of the entry that completes the change, so it trails until an heir has that. */
    private boolean newcomer;

    /** @param voters when the leader began to send to this follower */
    ReconfigurationLimit(String node, Voters voters) {
        this.node = node;
        newcomer = !voters.isEligible(node);
    }

    boolean appliesUnder(Voters voters) {
        return voters.isEligible(node) ? newcomer : !voters.previous().isEmpty();
    }

    /** @param recovering whether its last answer was that it waits to be admitted */
    record Follower(String node, long matchIndex, boolean recovering) {}

    /**
     * The first index that the follower may not have yet. Once the change is complete a recovering heir is not
     * waited for, since it may take the newcomer to admit that heir again.
     *
     * @param votersIndex of the entry that names these voters
     */
    long end(Voters voters, long votersIndex, List<Follower> followers, long syncedByLeader) {
        long heldByAnHeir = followers.stream()
                .filter(other -> !other.node().equals(node) && voters.isEligible(other.node()))
                .filter(other -> !other.recovering() || !voters.isEligible(node))
                .mapToLong(Follower::matchIndex)
                .max()
                .orElse(syncedByLeader);
        if (voters.isEligible(node) && heldByAnHeir >= votersIndex) {
            newcomer = false;
        }
        return 1 + Math.min(heldByAnHeir, syncedByLeader);
    }
}
