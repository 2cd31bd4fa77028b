package io.cutline.cluster.placement;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Tells an operator which indices need a new replica that no node has room for, and which zones are waited for, by the planner's rules. */
public final class Shortages {
    private final ClusterState state;
    private final Set<String> takers;
    private final Rooms rooms;
    private final NodeCounts held;

    /** @param reported by node */
    public Shortages(ClusterState state, Map<String, DiskRoom> reported) {
        this.state = state;
        takers = Set.copyOf(InitialPlacement.dataTakers(state));
        rooms = new Rooms(state, reported);
        held = NodeCounts.replicas(state.dataGroups());
    }

    public Stream<String> describe() {
        return Stream.concat(
                Outages.zonesMostlyDown(state, Set.of()).stream()
                        .map(zone -> ("zone [%s] is away, so its replicas wait for it for up to cutline.zone_wait. "
                                        + "To rebuild them now, run for each of its nodes: cutline admin drain NODE")
                                .formatted(zone)),
                state.indices().values().stream().flatMap(this::describe));
    }

    private Stream<String> describe(IndexInfo index) {
        return index.groups().stream()
                .filter(group ->
                        group.planned().stream().filter(takers::contains).count()
                                <= index.settings().replicas())
                .flatMap(group -> shortage(group).stream())
                .distinct()
                .map(why -> "index [%s] waits for room for a new replica: %s".formatted(index.name(), why));
    }

    private Optional<String> shortage(GroupInfo group) {
        if (outside(group).findAny().isEmpty()) {
            return group.planned().stream()
                    .filter(node -> state.nodes().containsKey(node)
                            && state.nodes().get(node).draining())
                    .sorted()
                    .findFirst()
                    .map(node -> "no node is left to take over from " + node
                            + ", which is draining. Start or add a node, or lower number_of_replicas");
        }
        if (outside(group).noneMatch(node -> rooms.fits(group, node))) {
            return Optional.of("it fits on no node's disk. Free space, or add a node");
        }
        return outside(group)
                        .anyMatch(node -> rooms.fits(group, node)
                                && Takers.canBearAnother(state.nodes().get(node), held))
                ? Optional.empty()
                : Optional.of("no node with the space can run another group. Add a node, or delete an index");
    }

    private Stream<String> outside(GroupInfo group) {
        return takers.stream().filter(node -> !group.planned().contains(node));
    }
}
