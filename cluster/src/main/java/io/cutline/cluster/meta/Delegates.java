package io.cutline.cluster.meta;

import com.google.common.collect.Comparators;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeHash;
import io.cutline.metadata.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The few nodes through which a crowd calls the metadata's voters. Nodes need not agree on them, but each that is in use costs the leader
 * some calls. So they are chosen by hash, which changes them some fifty times while a thousand nodes join, and hardly ever after that.
 */
public final class Delegates {
    private static final int COUNT = 10;

    private Delegates() {}

    /** None is a voter. There are none until two can stand in for each other. */
    public static List<NodeInfo> among(ClusterState state) {
        List<NodeInfo> best = state.nodes().values().stream()
                .filter(node -> node.up() && !state.metadata().isOn(node.name()))
                .map(node -> Map.entry(rank("all", node.name()), node))
                .collect(Comparators.least(COUNT, Map.Entry.comparingByKey()))
                .stream()
                .map(Map.Entry::getValue)
                .toList();
        return best.size() < 2 ? List.of() : best;
    }

    /** In the order in which this node tries them. */
    static List<String> inOrderFor(String node, List<String> all) {
        return all.stream()
                .sorted(Comparator.comparingInt(each -> rank(node, each)))
                .toList();
    }

    private static int rank(String by, String node) {
        return NodeHash.of(by + " " + node, Integer.MAX_VALUE);
    }
}
