package io.cutline.cluster.placement;

import io.cutline.metadata.GroupInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How many of something each node has. */
final class NodeCounts {
    private final Map<String, Integer> counts = new HashMap<>();

    static NodeCounts of(Stream<String> nodes) {
        NodeCounts tally = new NodeCounts();
        nodes.forEach(node -> tally.add(node, 1));
        return tally;
    }

    static NodeCounts replicas(Stream<GroupInfo> groups) {
        return of(groups.flatMap(group -> group.planned().stream()));
    }

    static NodeCounts leaders(Stream<GroupInfo> groups) {
        return of(groups.map(group -> group.target().getFirst()));
    }

    int get(String node) {
        return counts.getOrDefault(node, 0);
    }

    int sum(List<String> nodes) {
        int sum = 0;
        for (String node : nodes) {
            sum += get(node);
        }
        return sum;
    }

    void add(String node, int amount) {
        counts.merge(node, amount, Integer::sum);
    }

    Comparator<String> fewestFirst() {
        return Comparator.comparingInt(this::get);
    }
}
