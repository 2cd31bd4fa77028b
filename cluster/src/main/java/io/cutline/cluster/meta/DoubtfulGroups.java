package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.RaftReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups that are listed as unstarted, and yet may hold writes. An accepted loss, or old disks, can take the metadata back to
 * between a group's creation and its start. Only an operator may put an empty group in the place of such a one.
 *
 * <p>Nothing in the state tells of old disks. But the metadata goes back only while each of its replicas restarts, is forced, or
 * takes part in a recovery election. So a group is beyond doubt if this replica saw it made after the last of those.
 *
 * <p>A restored index's groups stay unstarted for long, and must outlast their nodes. So the replica asks for a new generation of those that it
 * doubts. A leader that shares the doubt logs that only once every node has answered its {@link RollCall}. Not thread-safe.
 */
final class DoubtfulGroups {
    /** The first state that the replica had once it had caught up. */
    private record FirstLook(
            long nanos, long term, int rescues, Map<UUID, Integer> unstarted, Map<UUID, Long> generations) {}

    private final RaftReplica raft;
    private final MetadataMachine machine;
    private Optional<FirstLook> first = Optional.empty();
    private CompletableFuture<?> asked = CompletableFuture.completedFuture(null);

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
                    .or(() -> Optional.of(new FirstLook(
                            nowNanos,
                            raft.status().term(),
                            rescues,
                            unstartedIn(state),
                            restoringIn(state).collect(Collectors.toMap(GroupInfo::id, GroupInfo::generation)))));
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
        return first.map(this::stillDoubted).orElseGet(() -> unstartedIn(machine.state()));
    }

    private Map<UUID, Integer> stillDoubted(FirstLook look) {
        Map<UUID, Integer> doubted = new HashMap<>(look.unstarted());
        restoringIn(machine.state())
                .filter(group -> group.generation() > look.generations().getOrDefault(group.id(), Long.MAX_VALUE))
                .forEach(group -> doubted.remove(group.id()));
        return doubted;
    }

    /** Call it often. It asks for the new generations, unless it is waiting for an answer. */
    void askAboutRestores(long nowNanos, Function<Command, CompletableFuture<?>> leader) {
        if (asked.isDone()
                && first.filter(look -> !look.generations().isEmpty()).isPresent()) {
            Map<UUID, Integer> doubted = epochs(nowNanos);
            List<GroupChange> changes = restoringIn(machine.state())
                    .filter(group -> doubted.containsKey(group.id()))
                    .map(group -> new GroupChange(group, group).asNewPlan())
                    .toList();
            if (!changes.isEmpty()) {
                asked = leader.apply(new Command.ChangeGroups(changes));
            }
        }
    }

    private static Stream<GroupInfo> restoringIn(ClusterState state) {
        return state.indices().values().stream()
                .filter(index -> index.restoring().isPresent())
                .flatMap(index -> index.groups().stream())
                .filter(group -> !group.started());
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
