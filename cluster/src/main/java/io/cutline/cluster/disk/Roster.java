package io.cutline.cluster.disk;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * What a node must know to find its cluster's metadata.
 *
 * @param version that of the state it was taken from, or 0 for the founder's
 * @param addresses of the group's hosts
 */
public record Roster(long version, GroupInfo group, Map<String, String> addresses) {
    public static Roster of(ClusterState state) {
        Map<String, String> addresses = new TreeMap<>();
        state.metadata().hosts().stream()
                .filter(state.nodes()::containsKey)
                .forEach(host -> addresses.put(host, state.nodes().get(host).transport()));
        return new Roster(state.version(), state.metadata(), addresses);
    }

    /** The higher version is the newer, unless it was reached by a node that went on alone from an old disk. */
    public boolean isNewerThan(Roster other) {
        return group.hasOutgrown(other.group) || (version > other.version && !other.group.hasOutgrown(group));
    }

    public UUID cluster() {
        return group.id();
    }
}
