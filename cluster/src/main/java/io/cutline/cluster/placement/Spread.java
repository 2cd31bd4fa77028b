package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Timings;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * How replicas, or leaders, are spread over the nodes: those of one index, which matter most, and all.
 *
 * @param tolerated a node with no more of the index than this gives some up only to even out the whole
 */
record Spread(NodeCounts index, NodeCounts overall, int tolerated) {
    static final Comparator<Gain> MOST_GAIN_FIRST =
            Comparator.comparingInt(Gain::index).thenComparingInt(Gain::overall).reversed();

    /** Half of what a move takes off each sum of squares. */
    record Gain(int index, int overall) {}

    Spread(NodeCounts index, NodeCounts overall) {
        this(index, overall, 0);
    }

    static Spread ofReplicas(ClusterState state, IndexInfo index, NodeCounts overall, int nodes) {
        // Among small nodes an index may lie on fewer than all, if its fullest is no fuller for that.
        int replicas = index.groups().size() * (index.settings().replicas() + 1);
        int tolerated = Timings.of(state).areSparing() ? Math.ceilDiv(replicas, nodes) : 0;
        return new Spread(NodeCounts.replicas(index.groups().stream()), overall, tolerated);
    }

    Comparator<String> lightestFirst() {
        return index.fewestFirst().thenComparing(overall.fewestFirst());
    }

    Comparator<List<String>> lightestSetFirst() {
        return Comparator.comparingInt(index::sum).thenComparingInt(overall::sum);
    }

    boolean improvesByMoving(String from, String to) {
        return gainOfMoving(List.of(from), List.of(to)).isPresent();
    }

    /** Empty unless it lowers the sum of squares within the index, or keeps that and lowers the overall one. So moves come to an end. */
    Optional<Gain> gainOfMoving(List<String> from, List<String> to) {
        int moved = 0;
        boolean overfull = false;
        for (String node : from) {
            if (!to.contains(node)) {
                moved++;
                overfull |= index.get(node) > tolerated;
            }
        }
        var gain = new Gain(index.sum(from) - index.sum(to) - moved, overall.sum(from) - overall.sum(to) - moved);
        return (gain.index > 0 && overfull) || (gain.index >= 0 && gain.overall > 0)
                ? Optional.of(gain)
                : Optional.empty();
    }

    void add(String node, int amount) {
        index.add(node, amount);
        overall.add(node, amount);
    }
}
