package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes that take replicas, in one order for all indices, with the zones taking turns. */
final class Ring {
    private final ClusterState state;
    private final List<String> seats;

    Ring(ClusterState state, List<String> nodes) {
        this.state = state;
        Map<String, Double> turn = new HashMap<>();
        // By hash, since nodes with like names tend to fail together.
        nodes.stream()
                .sorted(Comparator.comparingInt(node -> NodeHash.of(node, Integer.MAX_VALUE)))
                .collect(Collectors.groupingBy(state::zoneOf))
                .values()
                .forEach(zone ->
                        IntStream.range(0, zone.size()).forEach(i -> turn.put(zone.get(i), (i + 0.5) / zone.size())));
        seats = nodes.stream()
                .sorted(Comparator.<String>comparingDouble(turn::get).thenComparing(state::zoneOf))
                .toList();
    }

    /** Whether groups of so many replicas are kept on sets as nodes come and go. Lone replicas and learners move one by one. */
    static boolean hasLastingSets(int width) {
        return width > 1 && width <= GroupInfo.MAX_VOTERS;
    }

    /** Divides the nodes into sets. Unless those last, they are {@code width} neighbours, and the last takes those that are left over. */
    List<ReplicaSet> sets(int width) {
        if (hasLastingSets(width)) {
            return ReplicaSetFinder.find(state, seats, width);
        }
        int count = seats.size() / width;
        return IntStream.range(0, count)
                .mapToObj(set -> new ReplicaSet(
                        seats.subList(set * width, set == count - 1 ? seats.size() : (set + 1) * width), width))
                .toList();
    }

    /** The first nodes of {@code preferred}, passing over those of a zone that has more than another, if need be for their neighbours. */
    List<String> acrossZones(List<String> preferred, int length) {
        int seat = seats.indexOf(preferred.getFirst());
        List<String> candidates = new ArrayList<>(preferred);
        candidates.addAll(seats.subList(seat, seats.size()));
        candidates.addAll(seats.subList(0, seat));
        List<String> chosen = new ArrayList<>();
        while (chosen.size() < length) {
            String best = null;
            int leastCrowding = Integer.MAX_VALUE;
            for (int i = 0; i < candidates.size() && leastCrowding > 0; i++) {
                String node = candidates.get(i);
                int crowding = Zones.crowding(state, node, chosen);
                if (crowding < leastCrowding && !chosen.contains(node)) {
                    best = node;
                    leastCrowding = crowding;
                }
            }
            chosen.add(best);
        }
        return List.copyOf(chosen);
    }
}
