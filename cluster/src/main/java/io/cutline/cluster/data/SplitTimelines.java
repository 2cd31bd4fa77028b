package io.cutline.cluster.data;

import io.cutline.cluster.raft.TermChecks;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Vouches for shards in the middle of a split, so that cuts go on while writes wait. From the seal until a child has elected a
 * leader, no write can be committed to its shards. So any replica may vouch for the numbers at the seal, if it shows after the
 * instant that the split has not yet come so far. The argument is in journal/splitting-groups.md.
 */
final class SplitTimelines {
    private static final CompletableFuture<Optional<Timeline.Vouched>> DECLINED =
            CompletableFuture.completedFuture(Optional.empty());

    private final Function<UUID, Optional<GroupMachine>> machines;
    private final Supplier<CompletableFuture<ClusterState>> sync;
    private final TermChecks termChecks;

    /**
     * @param machines those that are open on this node, by group
     * @param sync gives a state with every change that was made before the call
     */
    SplitTimelines(
            Function<UUID, Optional<GroupMachine>> machines,
            Supplier<CompletableFuture<ClusterState>> sync,
            TermChecks termChecks) {
        this.machines = machines;
        this.sync = sync;
        this.termChecks = termChecks;
    }

    /** As {@link Timeline#committedAt}. Empty unless the group is sealed, or is a child that has had no leader. */
    CompletableFuture<Optional<Timeline.Vouched>> committedAt(GroupInfo group, long early, long late) {
        Optional<GroupMachine> own = machines.apply(group.id());
        if (own.flatMap(GroupMachine::seal).isPresent()) {
            return vouch(
                    own.get(),
                    group,
                    early,
                    late,
                    () -> hasNoChildrenYet(own.get().group()));
        }
        if (group.origin().isEmpty() || group.rescue().number() > 0) {
            return DECLINED;
        }
        GroupInfo.Origin origin = group.origin().get();
        // A child's own numbers are those of the seal if, afterwards, it is still in its first term.
        return own.or(() -> machines.apply(origin.parent())
                        .filter(parent -> parent.seal().equals(Optional.of(Inheritance.sealOf(origin)))))
                .map(machine -> vouch(
                        machine,
                        group,
                        early,
                        late,
                        () -> termChecks.confirmNoLeaderYet(group.id(), origin.sealTerm(), origin.voters())))
                .orElse(DECLINED);
    }

    /** After an accepted loss the group may be taking writes again, on replicas that never had this seal. */
    private CompletableFuture<Boolean> hasNoChildrenYet(GroupInfo opened) {
        return sync.get()
                .thenApply(state -> state.dataGroups()
                        .anyMatch(now -> now.id().equals(opened.id())
                                && now.rescue().number() == opened.rescue().number()))
                .exceptionally(_ -> false);
    }

    /** The proof is sought only after the numbers have been read, and after {@code late}. */
    private static CompletableFuture<Optional<Timeline.Vouched>> vouch(
            GroupMachine machine, GroupInfo group, long early, long late, Supplier<CompletableFuture<Boolean>> proof) {
        int from = group.firstShard() - machine.group().firstShard();
        return machine.timeline()
                .unchangedSince(early, late)
                .map(all -> proof.get()
                        .thenApply(proved -> Optional.of(all)
                                .filter(_ -> proved)
                                .map(_ -> Arrays.copyOfRange(all, from, from + group.shardCount()))
                                .map(seqNos -> new Timeline.Vouched(seqNos, seqNos))))
                .orElse(DECLINED);
    }
}
