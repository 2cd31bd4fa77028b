package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the node that should get a replica of one index, without looking at every node for every group. */
final class Takers {
    private final ClusterState state;
    private final Spread replicas;
    private final Arrivals arrivals;
    private final Rooms rooms;
    private final Disks disks;
    private final Map<Set<String>, Set<String>> completions;
    private final Map<String, List<String>> zones;
    private boolean sorted;

    /** {@code completions} gives the nodes that some group has beside a set of others. */
    Takers(
            ClusterState state,
            Spread replicas,
            Arrivals arrivals,
            Rooms rooms,
            Disks disks,
            Map<Set<String>, Set<String>> completions) {
        this.state = state;
        this.replicas = replicas;
        this.arrivals = arrivals;
        this.rooms = rooms;
        this.disks = disks;
        this.completions = completions;
        zones = InitialPlacement.dataTakers(state).stream()
                .collect(Collectors.groupingBy(state::zoneOf, TreeMap::new, Collectors.toCollection(ArrayList::new)));
    }

    Spread replicas() {
        return replicas;
    }

    /** Notes that a group's target has changed. */
    void retarget(GroupInfo from, GroupInfo to) {
        from.planned().forEach(node -> replicas.add(node, -1));
        to.planned().forEach(node -> replicas.add(node, 1));
        to.planned().stream().filter(node -> !from.readers().contains(node)).forEach(node -> {
            arrivals.add(node);
            rooms.noteArrival(to, node);
        });
        sorted = false;
    }

    /** Notes that replicas of other indices may have moved. */
    void noteOtherMoves() {
        sorted = false;
    }

    /**
     * The node to join those {@code staying}: of the emptiest zone the lightest that has room, and of those one that makes no new set
     * of nodes share data. Empty also while that node is busy: settling for a heavier one would mean moving the replica twice.
     */
    Optional<String> best(GroupInfo group, List<String> staying) {
        return best(group, staying, node -> !group.planned().contains(node) && canTake(group, node));
    }

    /** The node for a new learner: the lightest, in any zone. A voter that is leaving is not one, as it has yet to be removed. */
    Optional<String> bestLearner(GroupInfo group, List<String> learners) {
        List<String> voters = group.voterHosts();
        return best(
                group, List.of(), node -> !voters.contains(node) && !learners.contains(node) && canTake(group, node));
    }

    /** Whether one more group would keep the node within its limit, and nothing is amiss with its disk. Only a repair takes any other. */
    boolean isWilling(String node) {
        return !disks.hasFailed(node)
                && !disks.low().contains(node)
                && state.nodes().get(node).traits().canRun(replicas.overall().get(node) + 1L);
    }

    /** Whether the node should be sent this group although nothing needs repair. */
    boolean welcomes(GroupInfo group, String node) {
        return isWilling(node) && canTake(group, node);
    }

    boolean canTake(GroupInfo group, String node) {
        return rooms.fits(group, node) && canBearAnother(state.nodes().get(node), replicas.overall());
    }

    /** A node's limit on groups takes half of its resources. A repair may go on to three quarters, since a missing replica is a risk too. */
    static boolean canBearAnother(NodeInfo node, NodeCounts held) {
        return node.traits().canRun(Math.ceilDiv(2 * (held.get(node.name()) + 1L), 3));
    }

    private Optional<String> best(GroupInfo group, List<String> staying, Predicate<String> outside) {
        Comparator<String> lightest = replicas.lightestFirst().thenComparing(arrivals.fewestFirst());
        if (!sorted) {
            zones.values().forEach(zone -> zone.sort(lightest));
            sorted = true;
        }
        Set<String> familiar = staying.isEmpty() ? Set.of() : completions.getOrDefault(Set.copyOf(staying), Set.of());
        return Stream.concat(
                        familiar.stream().filter(outside),
                        zones.values().stream()
                                .flatMap(zone -> zone.stream()
                                        .filter(outside)
                                        .filter(this::isWilling)
                                        .findFirst()
                                        .or(() -> zone.stream()
                                                .filter(outside)
                                                .min(Comparator.comparing(disks::hasFailed)))
                                        .stream()))
                .min(Comparator.comparing(disks::hasFailed)
                        .thenComparingInt(node -> Zones.crowding(state, node, staying))
                        .thenComparing(node -> !isWilling(node))
                        .thenComparing(replicas.lightestFirst())
                        .thenComparing(node -> !familiar.contains(node))
                        .thenComparing(arrivals.fewestFirst()))
                .filter(node -> arrivals.haveRoomFor(group, node));
    }
}
