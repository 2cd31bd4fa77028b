package io.cutline.cluster.placement;

import java.util.Comparator;

/**
 * How replicas, or leaders, are spread over the nodes: those of one index, which matter most, and all.
 *
 * @param tolerated a node with no more of the index than this gives some up only to even out the whole
 */
record Spread(NodeCounts index, NodeCounts overall, int tolerated) {
    Spread(NodeCounts index, NodeCounts overall) {
        this(index, overall, 0);
    }

    Comparator<String> lightestFirst() {
        return index.fewestFirst().thenComparing(overall.fewestFirst());
    }

    /** A true answer lowers the sum of squares within the index, or keeps it and lowers the overall one. So moves come to an end. */
    boolean improvesByMoving(String from, String to) {
        int gap = index.get(from) - index.get(to);
        return (gap > 1 && index.get(from) > tolerated) || (gap >= 1 && overall.get(from) - overall.get(to) > 1);
    }

    void add(String node, int amount) {
        index.add(node, amount);
        overall.add(node, amount);
    }
}
