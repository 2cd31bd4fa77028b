package io.cutline.cluster.placement;

import java.util.Comparator;

/** How replicas, or leaders, are spread over the nodes: those of one index, which matter most, and all. */
record Spread(NodeCounts index, NodeCounts overall) {
    Comparator<String> lightestFirst() {
        return index.fewestFirst().thenComparing(overall.fewestFirst());
    }

    /** A true answer lowers the sum of squares within the index, or keeps it and lowers the overall one. So moves come to an end. */
    boolean improvesByMoving(String from, String to) {
        int gap = index.get(from) - index.get(to);
        return gap > 1 || (gap == 1 && overall.get(from) - overall.get(to) > 1);
    }

    void add(String node, int amount) {
        index.add(node, amount);
        overall.add(node, amount);
    }
}
