package io.cutline.cluster.disk;

import io.cutline.core.wire.Added;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a node must know to find its cluster's metadata.
 *
 * @param version that of the state it was taken from, or 0 for the founder's
 * @param addresses of the group's hosts
 * @param path the ids of the accepted losses that led to its history
 */
public record Roster(
        long version,
        GroupInfo group,
        Map<String, String> addresses,
        @Added(tag = 6) List<Long> path) {
    /** Before any loss. */
    public Roster(long version, GroupInfo group, Map<String, String> addresses) {
        this(version, group, addresses, List.of());
    }

    public static Roster of(ClusterState state) {
        Map<String, String> addresses = new TreeMap<>();
        state.metadata().hosts().stream()
                .filter(state.nodes()::containsKey)
                .forEach(host -> addresses.put(host, state.nodes().get(host).transport()));
        return new Roster(
                state.version(), state.metadata(), addresses, state.history().path());
    }

    public long history() {
        return path.isEmpty() ? 0 : path.getLast();
    }

    public Roster inHistory(List<Long> parent, long history) {
        return new Roster(
                version,
                group,
                addresses,
                Stream.concat(parent.stream(), Stream.of(history)).toList());
    }

    public boolean sharesHistoryWith(Roster other) {
        return cluster().equals(other.cluster()) && history() == other.history();
    }

    /** Whether its history is that one, or came from it. */
    public boolean descendsFrom(long history) {
        return history == 0 || path.contains(history);
    }

    /** Within one history the higher version is the newer, unless it was reached by a node that went on alone from an old disk. */
    public boolean isNewerThan(Roster other) {
        return group.hasOutgrown(other.group) || (version > other.version && !other.group.hasOutgrown(group));
    }

    public UUID cluster() {
        return group.id();
    }
}
