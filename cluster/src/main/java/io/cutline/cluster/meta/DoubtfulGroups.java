package io.cutline.cluster.meta;

import io.cutline.net.state.ClusterState;
import io.cutline.raft.RaftReplica;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The groups that are listed as unstarted, and yet may hold writes. An accepted loss, or old disks, can take the metadata back to
 * between a group's creation and its start. Only an operator may put an empty group in the place of such a one.
 *
 * <p>Nothing in the state tells of old disks. But the metadata goes back only while each of its replicas restarts, is forced, or
 * takes part in a recovery election. So a group is beyond doubt if this replica saw it made after the last of those. Not thread-safe.
 */
final class DoubtfulGroups {
    /** The first state that the replica had once it had caught up. */
    private record FirstLook(long nanos, long term, int rescues, Map<UUID, Integer> unstarted) {}

    private final RaftReplica raft;
    private final MetadataMachine machine;
    private Optional<FirstLook> first = Optional.empty();

    DoubtfulGroups(RaftReplica raft, MetadataMachine machine) {
        this.raft = raft;
        this.machine = machine;
    }

    /** Call it often, on followers too. A look that comes late only doubts more. */
    void look(long nowNanos) {
        if (hasCaughtUp(raft.status())) {
            ClusterState state = machine.state();
            int rescues = state.metadata().rescue().number();
            first = first.filter(look -> look.rescues() == rescues && raft.hasKeptItsHistorySince(look.nanos()))
                    .or(() -> Optional.of(new FirstLook(nowNanos, raft.status().term(), rescues, unstartedIn(state))));
        } else {
            first = Optional.empty();
        }
    }

    /** Whether the metadata may have gone back as this term began, since the replica has followed no earlier leader. */
    boolean beganIn(long term, long nowNanos) {
        look(nowNanos);
        return first.filter(look -> look.term() != term).isEmpty();
    }

    /** By id, the epoch that each one's index had. Among them are any that have started since. */
    Map<UUID, Integer> epochs(long nowNanos) {
        look(nowNanos);
        return first.map(FirstLook::unstarted).orElseGet(() -> unstartedIn(machine.state()));
    }

    /** A lone voter is trusted before it has replayed its log. */
    private static boolean hasCaughtUp(RaftReplica.Status status) {
        return status.role() == RaftReplica.Role.LEADER
                || (status.role() == RaftReplica.Role.FOLLOWER
                        && status.members().size() > 1);
    }

    private static Map<UUID, Integer> unstartedIn(ClusterState state) {
        Map<UUID, Integer> epochs = new HashMap<>();
        state.indices()
                .values()
                .forEach(index -> index.groups().stream()
                        .filter(group -> !group.started())
                        .forEach(group -> epochs.put(group.id(), index.epoch())));
        return epochs;
    }
}
