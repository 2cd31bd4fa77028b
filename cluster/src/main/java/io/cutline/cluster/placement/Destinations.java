package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps one {@link TargetLayout} from plan to plan, until the groups have reached it or its premises have changed. A group moves a
 * replica at a time, and half way it lies on no set. Layouts that were drawn afresh from such states could undo each other for ever.
 * Nothing is lost with it: a new leader of the metadata draws its own. Not thread-safe.
 */
public final class Destinations {
    private record Premises(List<NodeInfo> nodes, Set<String> shunned, boolean keepsSets) {}

    private Optional<Premises> premises = Optional.empty();
    private Map<UUID, GroupInfo> origins = Map.of();
    private Map<UUID, GroupInfo> moving = Map.of();
    private final Map<Integer, List<ReplicaSet>> sets = new HashMap<>();

    /**
     * The groups that should move, each as it will be then.
     *
     * @param state in which the nodes that are waited for are up
     */
    Map<UUID, GroupInfo> in(ClusterState state, PlacementPlanner.Conditions conditions) {
        List<String> nodes = InitialPlacement.dataTakers(state);
        var now = Optional.of(new Premises(
                nodes.stream().map(state.nodes()::get).toList(),
                Set.copyOf(conditions.disks().shunned()),
                !missesNodeOfASet(state, conditions, nodes)));
        boolean underWay = premises.equals(now) && state.dataGroups().anyMatch(this::hasFurtherToGo);
        if (underWay
                && state.dataGroups().count() == origins.size()
                && state.dataGroups().allMatch(this::isOnItsWay)) {
            return moving;
        }
        if (!underWay) {
            sets.clear();
        }
        if (now.get().keepsSets) {
            state.indices().values().stream()
                    .map(index -> index.settings().replicas() + 1)
                    .filter(width -> Ring.hasLastingSets(width) && width <= nodes.size())
                    .forEach(width -> sets.computeIfAbsent(width, _ -> new Ring(state, nodes).sets(width)));
        }
        premises = now;
        origins = state.dataGroups().collect(Collectors.toMap(GroupInfo::id, Function.identity()));
        moving = TargetLayout.of(state, conditions, sets);
        return moving;
    }

    /** Has the next plan draw a new layout. */
    void giveUp() {
        premises = Optional.empty();
    }

    /**
     * Whether a node has lately been lost, and the rest make no whole sets. It will probably return or be replaced, so sets
     * without it would be built only to be taken apart.
     */
    private static boolean missesNodeOfASet(
            ClusterState state, PlacementPlanner.Conditions conditions, List<String> nodes) {
        return state.nodes().values().stream()
                        .anyMatch(node -> !node.up()
                                && !node.draining()
                                && node.traits().holdsData()
                                && !conditions.outages().longGone().contains(node.name()))
                && state.indices().values().stream()
                        .map(index -> index.settings().replicas() + 1)
                        .anyMatch(width -> Ring.hasLastingSets(width) && nodes.size() % width != 0);
    }

    private boolean hasFurtherToGo(GroupInfo group) {
        return moving.containsKey(group.id())
                && !group.planned().containsAll(moving.get(group.id()).planned());
    }

    private boolean isOnItsWay(GroupInfo group) {
        GroupInfo origin = origins.get(group.id());
        GroupInfo end = moving.getOrDefault(group.id(), origin);
        return origin != null
                && liesBetween(group.target(), origin.target(), end.target())
                && liesBetween(
                        group.learners().target(),
                        origin.learners().target(),
                        end.learners().target());
    }

    private static boolean liesBetween(List<String> nodes, List<String> origin, List<String> end) {
        return nodes.size() == end.size()
                && nodes.stream().allMatch(node -> origin.contains(node) || end.contains(node));
    }
}
