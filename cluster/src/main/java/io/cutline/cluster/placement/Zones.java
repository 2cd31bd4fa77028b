package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A group's replicas should be in different zones. Nodes that name none are all in the same one. */
final class Zones {
    private Zones() {}

    /** How many of the other nodes share this one's zone. */
    static int crowding(ClusterState state, String node, List<String> others) {
        String zone = state.zoneOf(node);
        int crowding = 0;
        for (String other : others) {
            if (!other.equals(node) && state.zoneOf(other).equals(zone)) {
                crowding++;
            }
        }
        return crowding;
    }

    /** How many pairs of these nodes share a zone. */
    static int crowding(ClusterState state, List<String> nodes) {
        return nodes.stream().mapToInt(node -> crowding(state, node, nodes)).sum() / 2;
    }

    /** How many fewer of those {@code staying} share a zone with {@code to} than with {@code from}. */
    static int relief(ClusterState state, String from, String to, List<String> staying) {
        return crowding(state, from, staying) - crowding(state, to, staying);
    }

    /** So many of these nodes, in as many zones as can be, and within that the preferred ones. */
    static List<String> spreadOut(ClusterState state, List<String> nodes, int count, Comparator<String> preferred) {
        if (nodes.size() == count) {
            return nodes;
        }
        List<String> chosen = new ArrayList<>();
        while (chosen.size() < count) {
            chosen.add(nodes.stream()
                    .filter(node -> !chosen.contains(node))
                    .min(Comparator.<String>comparingInt(node -> crowding(state, node, chosen))
                            .thenComparing(preferred))
                    .orElseThrow());
        }
        return List.copyOf(chosen);
    }
}
