package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The absences that are waited out for longer than a single node's. A zone usually returns with its disks, and to rebuild it on
 * the others would give nodes that already do half as much work again half as much data again too.
 *
 * @param awayZones whose replicas are rebuilt only in a zone that has none of the same group
 * @param longGone the nodes that have been down for too long even for that
 */
public record Outages(Set<String> awayZones, Set<String> longGone) {
    public static final Outages NONE = new Outages(Set.of(), Set.of());

    /** Tells the outages, look by look. Not thread-safe. */
    public static final class Watch {
        private final Duration lingers;
        private final Map<String, Long> awayNanos = new HashMap<>();

        /** @param lingers how long a zone still counts as away after most of it is back, so that its last nodes get their time too */
        public Watch(Duration lingers) {
            this.lingers = lingers;
        }

        public Outages look(ClusterState state, Set<String> longGone, long nowNanos) {
            awayNanos.values().removeIf(nanos -> nowNanos - nanos > lingers.toNanos());
            zonesMostlyDown(state, longGone).forEach(zone -> awayNanos.put(zone, nowNanos));
            return new Outages(Set.copyOf(awayNanos.keySet()), longGone);
        }
    }

    /** The zones in which several nodes with replicas are down, and more than are up. None in a cluster of one zone. */
    static Set<String> zonesMostlyDown(ClusterState state, Set<String> longGone) {
        NodeCounts up = new NodeCounts();
        NodeCounts down = new NodeCounts();
        Set<String> zones = new TreeSet<>();
        Set<String> missed = state.nodes().values().stream().allMatch(NodeInfo::up)
                ? Set.of()
                : state.dataGroups().flatMap(group -> group.planned().stream()).collect(Collectors.toSet());
        for (NodeInfo node : state.nodes().values()) {
            if (node.traits().holdsData()) {
                zones.add(node.zone());
                if (node.up() && !node.draining()) {
                    up.add(node.zone(), 1);
                } else if (!node.up()
                        && !node.draining()
                        && missed.contains(node.name())
                        && !longGone.contains(node.name())) {
                    down.add(node.zone(), 1);
                }
            }
        }
        boolean several = zones.size() > 1;
        zones.removeIf(zone -> !several || down.get(zone) <= Math.max(1, up.get(zone)));
        return zones;
    }

    /** Whether the node is down with its zone. An operator who drains it says that it will not return. */
    boolean awaits(NodeInfo node) {
        return !node.up()
                && !node.draining()
                && node.traits().holdsData()
                && awayZones.contains(node.zone())
                && !longGone.contains(node.name());
    }
}
