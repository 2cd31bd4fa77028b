package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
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
}
