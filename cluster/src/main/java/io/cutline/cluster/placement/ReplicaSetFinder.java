package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Divides nodes into {@link ReplicaSet}s. No state records the sets, so they are read off the groups: nodes that hold many shards
 * together stay together, and the others pair up with their neighbours on the {@link Ring}.
 */
final class ReplicaSetFinder {
    private final ClusterState state;
    private final int width;
    private final int leastCrowding;
    private final int mostOfAZone;
    private final Map<String, Integer> seats = new HashMap<>();
    private final SequencedSet<String> unused;
    private final Map<String, Integer> unusedByZone = new HashMap<>();
    /** By zone, in the ring's order. */
    private final Map<String, Set<String>> unusedIn = new HashMap<>();

    private final Map<String, Set<String>> fellows = new HashMap<>();
    /** How many shards lie on just these nodes. */
    private final Map<List<String>, Long> shardsOn = new LinkedHashMap<>();
    /** How many shards each two nodes both hold. */
    private final Map<String, NodeCounts> shared = new HashMap<>();

    private final List<List<String>> sets = new ArrayList<>();

    private ReplicaSetFinder(ClusterState state, List<String> ring, int width) {
        this.state = state;
        this.width = width;
        unused = new LinkedHashSet<>(ring);
        List<String> best = Zones.spreadOut(state, ring, width, (_, _) -> 0);
        leastCrowding = Zones.crowding(state, best);
        mostOfAZone = 1
                + best.stream()
                        .mapToInt(node -> Zones.crowding(state, node, best))
                        .max()
                        .orElseThrow();
        ring.forEach(node -> seats.put(node, seats.size()));
        ring.forEach(node -> unusedByZone.merge(state.zoneOf(node), 1, Integer::sum));
        ring.forEach(node -> unusedIn.computeIfAbsent(state.zoneOf(node), _ -> new LinkedHashSet<>())
                .add(node));
        state.dataGroups().filter(group -> group.planned().size() == width).forEach(this::note);
    }

    /** Every node is in one set. Those that make no whole set of their own, by number or by zones, join others. */
    static List<ReplicaSet> find(ClusterState state, List<String> ring, int width) {
        return new ReplicaSetFinder(state, ring, width).find();
    }

    private void note(GroupInfo group) {
        List<String> nodes = group.planned().stream().sorted().toList();
        shardsOn.merge(nodes, (long) group.shardCount(), Long::sum);
        for (String node : nodes) {
            fellows.computeIfAbsent(node, _ -> new HashSet<>()).addAll(nodes);
            NodeCounts peers = shared.computeIfAbsent(node, _ -> new NodeCounts());
            nodes.forEach(peer -> peers.add(peer, group.shardCount()));
        }
    }

    private List<ReplicaSet> find() {
        shardsOn.keySet().stream()
                .sorted(Comparator.<List<String>, Long>comparing(shardsOn::get).reversed())
                .forEachOrdered(this::adopt);
        // Nodes that hold something choose first, or an empty node could come between two that belong together.
        for (String seed : unused.stream()
                .sorted(Comparator.comparing(node -> !shared.containsKey(node)))
                .toList()) {
            if (unused.contains(seed) && setsLeftIn(unusedByZone) > 0) {
                adopt(grownFrom(seed, (_, _) -> 0));
            }
        }
        // To draw on the fullest zones always leaves enough for the rest.
        Comparator<String> fullestZone = Comparator.comparingInt(node -> -unusedByZone.get(state.zoneOf(node)));
        for (int left = setsLeftIn(unusedByZone); left > 0; left--) {
            adopt(grownFrom(candidatesFor(List.of()).min(fullestZone).orElseThrow(), fullestZone));
        }
        unused.forEach(this::attach);
        // In the ring's order, so that they are listed alike however they were found.
        Comparator<String> bySeat = Comparator.comparing(seats::get);
        return sets.stream()
                .map(set -> set.stream().sorted(bySeat).toList())
                .sorted(Comparator.comparing(List::getFirst, bySeat))
                .map(set -> new ReplicaSet(set, width))
                .toList();
    }

    /** Makes these nodes a set, if their zones are right, and the other nodes can still make as many as there should be. */
    private void adopt(List<String> nodes) {
        if (unused.containsAll(nodes) && Zones.crowding(state, nodes) <= leastCrowding) {
            Map<String, Integer> left = new HashMap<>(unusedByZone);
            nodes.forEach(node -> left.merge(state.zoneOf(node), -1, Integer::sum));
            if (setsLeftIn(left) >= setsLeftIn(unusedByZone) - 1) {
                unusedByZone.putAll(left);
                nodes.forEach(unused::remove);
                nodes.forEach(node -> unusedIn.get(state.zoneOf(node)).remove(node));
                sets.add(new ArrayList<>(nodes));
            }
        }
    }

    private int setsLeftIn(Map<String, Integer> zones) {
        int count = zones.values().stream().mapToInt(Integer::intValue).sum() / width;
        while (seatsFilled(zones, count) < count * width) {
            count--;
        }
        return count;
    }

    private int seatsFilled(Map<String, Integer> zones, int sets) {
        return zones.values().stream()
                .mapToInt(nodes -> Math.min(nodes, sets * mostOfAZone))
                .sum();
    }

    private List<String> grownFrom(String seed, Comparator<String> preferred) {
        List<String> set = new ArrayList<>(List.of(seed));
        while (set.size() < width) {
            set.add(candidatesFor(set)
                    .min(Comparator.<String>comparingInt(node -> Zones.crowding(state, node, set))
                            .thenComparing(preferred)
                            .thenComparingInt(node -> -affinity(node, set)))
                    .orElseThrow());
        }
        return set;
    }

    /** The unused nodes that share shards with these, and the first other of each zone, in the ring's order. The rest are no better. */
    private Stream<String> candidatesFor(List<String> set) {
        Predicate<String> isFree = node -> unused.contains(node) && !set.contains(node);
        return Stream.concat(
                        set.stream()
                                .flatMap(node -> fellows.getOrDefault(node, Set.of()).stream())
                                .filter(isFree),
                        unusedIn.values().stream().flatMap(zone -> zone.stream().filter(isFree).findFirst().stream()))
                .sorted(Comparator.comparing(seats::get));
    }

    /** A zone's spare nodes spread over the sets, so that each can carry its part. Otherwise as few sets as possible are widened. */
    private void attach(String node) {
        boolean zoned = leastCrowding < width * (width - 1) / 2;
        Collections.min(
                        sets.reversed(),
                        Comparator.<List<String>>comparingInt(set -> zoned ? Zones.crowding(state, node, set) : 0)
                                .thenComparingInt(set -> -affinity(node, set))
                                .thenComparingInt(set -> -set.size()))
                .add(node);
    }

    private int affinity(String node, List<String> set) {
        return Stream.ofNullable(shared.get(node))
                .mapToInt(peers -> peers.sum(set))
                .sum();
    }
}
