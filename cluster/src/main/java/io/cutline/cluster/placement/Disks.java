package io.cutline.cluster.placement;

import io.cutline.metadata.GroupInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What is amiss with disks that still take writes. Their nodes get a replica only for want of others.
 *
 * @param low the nodes that have little room, fullest first
 * @param failing the nodes on which replicas have lately kept failing, each with the groups that still do
 */
public record Disks(List<String> low, Map<String, Set<UUID>> failing) {
    public static final Disks SOUND = new Disks(List.of(), Map.of());

    /** Worst first. */
    public List<String> shunned() {
        return Stream.concat(failing.keySet().stream(), low.stream()).distinct().toList();
    }

    boolean hasFailed(String node) {
        return failing.containsKey(node);
    }

    boolean isFailing(GroupInfo group, String node) {
        return failing.getOrDefault(node, Set.of()).contains(group.id());
    }

    boolean failsToFill(GroupInfo group) {
        return group.planned().stream()
                .anyMatch(node -> isFailing(group, node) && !group.readers().contains(node));
    }
}
