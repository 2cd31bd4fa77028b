package io.cutline.cluster.placement;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Learners;
import io.cutline.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a node learners of the small indices that it wishes for, so that its joins read them without a call. Such a <i>guest</i> is an
 * ordinary learner to its group. But the {@link PlacementPlanner} does not see it, so it changes no other replica's place, and it is the
 * first to go. See {@code journal/guests.md}.
 *
 * @param wishes the indices that each node wants. A node that has not said keeps what it has
 * @param rooms by node
 */
public record Guests(
        ClusterState state,
        PlacementPlanner.Conditions conditions,
        Map<String, Set<UUID>> wishes,
        Map<String, DiskRoom> rooms) {
    /** A leader sends each entry to every guest itself. */
    private static final int MOST_NODES = 16;

    private static final int MOST_GROUPS_OF_A_NODE = 24;

    /** On disk, logs included. A guest stays until its index has twice as much. */
    private static final long MOST_INDEX_BYTES = 256 << 20;

    /** Has a planner plan as if there were no guests, and gives changes that keep them. */
    public static List<GroupChange> hiddenFrom(Function<ClusterState, List<GroupChange>> planner, ClusterState state) {
        List<GroupChange> hiding = groupsOf(state)
                .filter(group -> !group.learners().guests().isEmpty())
                .map(group -> new GroupChange(group, group.withoutGuests()))
                .toList();
        if (hiding.isEmpty()) {
            return planner.apply(state);
        }
        Map<GroupInfo, GroupInfo> real = new HashMap<>();
        hiding.forEach(change -> real.put(change.to(), change.from()));
        return planner.apply(state.withChanges(hiding)).stream()
                .map(change ->
                        real.containsKey(change.from()) ? keepingGuests(real.get(change.from()), change.to()) : change)
                .toList();
    }

    /** An index with fewer voters has none, so the planner sees and removes any that are left, before it removes a voter. */
    private static Stream<GroupInfo> groupsOf(ClusterState state) {
        return state.indices().values().stream().filter(Guests::mayHaveAny).flatMap(index -> index.groups().stream());
    }

    private static boolean mayHaveAny(IndexInfo index) {
        return index.settings().voters() == GroupInfo.MAX_VOTERS;
    }

    /** A guest that is chosen as a voter or a learner has its data already, and goes on serving reads. */
    private static GroupChange keepingGuests(GroupInfo from, GroupInfo planned) {
        Learners had = from.learners();
        Learners next = planned.learners();
        List<String> guests = those(had.guests(), node -> !next.hosts().contains(node));
        Learners both = new Learners(
                join(next.members(), those(had.members(), had.guests()::contains)),
                join(
                        next.target(),
                        those(
                                had.target(),
                                node -> guests.contains(node)
                                        && !planned.target().contains(node))),
                guests);
        return new GroupChange(from, planned.withLearners(both));
    }

    /** For the guests that should go. They come before any other change. */
    public List<GroupChange> departures() {
        List<GroupChange> changes = new ArrayList<>();
        for (IndexInfo index : state.indices().values()) {
            for (GroupInfo group : index.groups()) {
                Learners learners = group.learners();
                if (!learners.guests().isEmpty() && hasMajority(group)) {
                    List<String> staying = those(
                            learners.target(),
                            node -> !learners.guests().contains(node) || mayStay(node, index, group));
                    if (staying.size() < learners.target().size()) {
                        changes.add(new GroupChange(group, group.withLearners(learners.movingTo(staying))));
                    }
                }
            }
        }
        return changes;
    }

    private boolean hasMajority(GroupInfo group) {
        return 2 * group.members().stream().filter(state::isUp).count()
                > group.members().size();
    }

    /** One that is being filled must not be waited for, since its group's other learners would be too. */
    private boolean mayStay(String node, IndexInfo index, GroupInfo group) {
        return suits(node, index, 2 * MOST_INDEX_BYTES)
                && wishes.getOrDefault(node, Set.of(index.uuid())).contains(index.uuid())
                && (state.isUp(node) || group.learners().members().contains(node));
    }

    private boolean suits(String node, IndexInfo index, long mostBytes) {
        NodeInfo info = state.nodes().get(node);
        return info != null
                && info.traits().holdsData()
                && !info.draining()
                && !conditions.gone().contains(node)
                && !conditions.disks().shunned().contains(node)
                && state.nodes().size() <= MOST_NODES
                && mayHaveAny(index)
                && bytesOf(index) <= mostBytes;
    }

    private long bytesOf(IndexInfo index) {
        return index.groups().stream()
                .mapToLong(group -> rooms.values().stream()
                        .mapToLong(room -> room.replicaBytes().getOrDefault(group.id(), 0L))
                        .max()
                        .orElse(0))
                .sum();
    }

    /** For the guests of one index, while the cluster is at rest and nothing else needs doing. */
    public List<GroupChange> arrivals() {
        if (wishes.values().stream().allMatch(Set::isEmpty) || !WireLevel.allows(9) || !isAtRest()) {
            return List.of();
        }
        for (IndexInfo index : state.indices().values()) {
            List<String> coming = those(List.copyOf(state.nodes().keySet()), node -> mayCome(node, index));
            List<GroupChange> changes = new ArrayList<>();
            for (GroupInfo group : index.groups()) {
                Learners had = group.learners();
                List<String> added = those(coming, node -> !group.isOn(node));
                if (!added.isEmpty()) {
                    var more = new Learners(had.members(), join(had.target(), added), join(had.guests(), added));
                    changes.add(new GroupChange(group, group.withLearners(more)));
                }
            }
            if (!changes.isEmpty()) {
                return changes;
            }
        }
        return List.of();
    }

    /** Every node must have reported its disk, or an index's size would not be known. */
    private boolean isAtRest() {
        return state.nodes().size() <= MOST_NODES
                && !conditions.unrest()
                && conditions.stalled().isEmpty()
                && rooms.keySet().containsAll(state.nodes().keySet())
                && state.dataGroups()
                        .allMatch(group -> group.started()
                                && !group.moving()
                                && !group.learners().moving());
    }

    /** It gets all the groups that it lacks, or none, since one is enough to need the call. */
    private boolean mayCome(String node, IndexInfo index) {
        if (!wishes.getOrDefault(node, Set.of()).contains(index.uuid()) || !suits(node, index, MOST_INDEX_BYTES)) {
            return false;
        }
        long lacked = index.groups().stream().filter(group -> !group.isOn(node)).count();
        long held = state.dataGroups().filter(group -> group.isOn(node)).count();
        long asGuest = state.dataGroups()
                .filter(group -> group.learners().guests().contains(node))
                .count();
        return index.isWhole()
                && !index.lostWrites()
                && asGuest + lacked <= MOST_GROUPS_OF_A_NODE
                && state.nodes().get(node).traits().canRun(2 * (held + lacked))
                && rooms.get(node).spareBytes() >= 8 * MOST_INDEX_BYTES;
    }

    private static List<String> those(List<String> nodes, Predicate<String> test) {
        return nodes.stream().filter(test).toList();
    }

    private static List<String> join(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
