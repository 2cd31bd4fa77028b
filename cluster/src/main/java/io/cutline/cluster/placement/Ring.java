package io.cutline.cluster.placement;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.IndexInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The nodes that take replicas, in one order for all indices, with the zones taking turns. A new group lies on the nodes
 * from some seat on, so however many groups there are, there are no more sets of three that share data than nodes.
 */
final class Ring {
    private final ClusterState state;
    private final List<String> seats;

    Ring(ClusterState state, List<String> nodes) {
        this.state = state;
        Map<String, Double> turn = new HashMap<>();
        // By hash, since nodes with like names tend to fail together.
        nodes.stream()
                .sorted(Comparator.comparingInt(node -> IndexInfo.shardOf(node, Integer.MAX_VALUE)))
                .collect(Collectors.groupingBy(state::zoneOf))
                .values()
                .forEach(zone ->
                        IntStream.range(0, zone.size()).forEach(i -> turn.put(zone.get(i), (i + 0.5) / zone.size())));
        seats = nodes.stream()
                .sorted(Comparator.<String>comparingDouble(turn::get).thenComparing(state::zoneOf))
                .toList();
    }

    List<String> seats() {
        return seats;
    }

    /** The node at a seat and its next neighbours, passing over those of a zone that has more than another. */
    List<String> run(int seat, int length) {
        List<String> run = new ArrayList<>();
        while (run.size() < length) {
            String best = null;
            int leastCrowding = Integer.MAX_VALUE;
            for (int step = 0; step < seats.size() && leastCrowding > 0; step++) {
                String node = seats.get((seat + step) % seats.size());
                int crowding = Zones.crowding(state, node, run);
                if (crowding < leastCrowding && !run.contains(node)) {
                    best = node;
                    leastCrowding = crowding;
                }
            }
            run.add(best);
        }
        return List.copyOf(run);
    }
}
