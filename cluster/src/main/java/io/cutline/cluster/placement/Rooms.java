package io.cutline.cluster.placement;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The room that is left on the nodes' disks once the replicas that are on their way have arrived. A node that has not said has enough. */
public final class Rooms {
    private static final long AMPLE_BYTES = 8L << 30;

    private final Map<String, DiskRoom> reported;
    private final Map<UUID, Long> groupBytes = new HashMap<>();
    private final Map<String, Long> arrivingBytes = new HashMap<>();

    Rooms(ClusterState state, Map<String, DiskRoom> reported) {
        this.reported = reported;
        reported.values()
                .forEach(room ->
                        room.replicaBytes().forEach((group, bytes) -> groupBytes.merge(group, bytes, Math::max)));
        // A replica that has just arrived may not be in its node's report yet.
        state.dataGroups().forEach(group -> group.planned().forEach(node -> noteArrival(group, node)));
    }

    /** None, while every node has room for all that it could be sent at once. Plans then need not be made anew with each report. */
    public static Map<String, DiskRoom> thatMatter(Map<String, DiskRoom> reported) {
        long largest = reported.values().stream()
                .flatMap(room -> room.replicaBytes().values().stream())
                .reduce(0L, Math::max);
        return reported.values().stream()
                        .allMatch(room -> room.spareBytes() >= PlacementPlanner.MAX_ARRIVALS_PER_NODE * largest)
                ? Map.of()
                : reported;
    }

    /** The nodes that are short of space, or have little, and under a tenth of what is usual. The fullest comes first. */
    public static List<String> low(Map<String, DiskRoom> reported) {
        long usual = reported.values().stream()
                .mapToLong(DiskRoom::spareBytes)
                .sorted()
                .skip(reported.size() / 2)
                .findFirst()
                .orElse(0);
        long little = Math.clamp(usual / 10, 0, AMPLE_BYTES);
        return reported.keySet().stream()
                .filter(node -> reported.get(node).spareBytes() <= little)
                .sorted(Comparator.comparingLong(node -> reported.get(node).spareBytes()))
                .toList();
    }

    void noteArrival(GroupInfo group, String node) {
        arrivingBytes.merge(node, bytesToCome(group, node), Long::sum);
    }

    boolean fits(GroupInfo group, String node) {
        DiskRoom room = reported.get(node);
        return room == null || room.spareBytes() - arrivingBytes.getOrDefault(node, 0L) >= bytesToCome(group, node);
    }

    private long bytesToCome(GroupInfo group, String node) {
        long present =
                reported.containsKey(node) ? reported.get(node).replicaBytes().getOrDefault(group.id(), 0L) : 0;
        return groupBytes.getOrDefault(group.id(), 0L) - present;
    }
}
