package io.cutline.raft;

import io.cutline.core.wire.Tag;
import io.cutline.raft.recovery.Roll;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IORunnable;

/** This node's member of one Raft group. Thread-safe, and only {@link #close} blocks. */
public interface RaftReplica extends LeaderLog, AutoCloseable {
    /**
     * What {@link #forceMembers} adds to the term. It is more than the lost members can have gone through, so nothing that
     * is named after one of their terms is named again.
     */
    long TERMS_SKIPPED_BY_FORCE = 1_000_000;

    /**
     * The least term in which a group serves in that epoch of its index. A lost write's number is used again, and a condition on its
     * version must not be met by the write that takes it.
     */
    static long firstTermOf(int epoch) {
        return epoch * TERMS_SKIPPED_BY_FORCE;
    }

    enum Role {
        /** Started, and not yet known to hold what it once promised. It neither votes nor answers. */
        @Tag(0)
        RECOVERING,
        @Tag(1)
        FOLLOWER,
        /** Elected, with every entry of earlier terms applied. It may have been deposed without knowing. */
        @Tag(2)
        LEADER,
        /** Stopped by an error. Close it and open it again. */
        @Tag(3)
        FAILED
    }

    /**
     * What this replica believes.
     *
     * @param members the voters; while they change, the old and the new together
     */
    record Status(
            Role role, long term, Optional<String> leader, List<String> members, long appliedIndex, long commitIndex) {}

    /**
     * How a replica of a group without a leader was when an operator's command looked at it.
     *
     * @param nanos when, by its node's {@code BootClock}. Given if the others could have gone on without it
     */
    record Sighting(long term, long lastIndex, List<String> members, Optional<Long> nanos) {
        /** A survey waits 2 s for nodes that are silent. */
        public static final Duration GOOD_FOR = Duration.ofSeconds(5);

        boolean hasExpired(long nowNanos) {
            return nanos.filter(then -> nowNanos < then || nowNanos - then > GOOD_FOR.toNanos())
                    .isPresent();
        }

        public Sighting timeless() {
            return new Sighting(term, lastIndex, members, Optional.empty());
        }
    }

    /** That of {@link #status}, and cheap enough to ask for each shard of a scan. */
    Role role();

    /** How far the log is on disk, committed or not. */
    long syncedIndex();

    /**
     * False if this replica has lived through a recovery election since that reading of {@code BootClock}. If two disks were old, the
     * winner may lack committed entries.
     */
    default boolean hasKeptItsHistorySince(long nanos) {
        return true;
    }

    /** A replica that has just started holds no recovery election until it is told. */
    void expectMembers(Roll roll);

    /**
     * The nodes that get every committed entry whenever this replica leads, without being voters. Their replicas are opened
     * like a new member's, are admitted like any that has just started, and may be made members.
     */
    void expectLearners(List<String> nodes);

    /**
     * On the leader: catches up the new members, whose replicas must be open, then makes exactly these the voters, one at a
     * time. A failure may leave it half done, and calling again carries on. It is refused while an earlier call is
     * under way, and if it would remove the leader, which must hand over first. It stops short of a removal that would leave
     * no majority up.
     */
    CompletableFuture<Void> changeMembers(List<String> members);

    /** On the leader: hands over to another member. */
    CompletableFuture<Void> transferLeadership(String node);

    /**
     * For an operator: goes on with only these members, although acknowledged writes may be lost, and in no term below
     * {@code leastTerm}. Call it on each. It fails with VERSION_CONFLICT if the group has got further since this replica was
     * {@code seen}, for the call may be of any age, and what was acknowledged since is no part of the loss.
     *
     * @param first runs once the call is found current, before anything changes, and while the replica takes no message
     */
    CompletableFuture<Void> forceMembers(
            List<String> survivors, long leastTerm, Optional<Sighting> seen, IORunnable first);

    default CompletableFuture<Void> forceMembers(List<String> survivors, long leastTerm, Optional<Sighting> seen) {
        return forceMembers(survivors, leastTerm, seen, () -> {});
    }

    /** Moves on to this term, if it is higher. An ordinary election follows, so nothing is lost. */
    CompletableFuture<Void> skipToTerm(long term);

    /** Stops taking part, and leaves the files. The machine is not called afterwards. */
    @Override
    void close();
}
