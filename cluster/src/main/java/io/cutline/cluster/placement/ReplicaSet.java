package io.cutline.cluster.placement;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Nodes that share groups with each other only. There are usually as many as a group has replicas, and
 * then all hold the same shards, so a query may ask any one of them. A set with more nodes deals its groups round them.
 *
 * @param width how many replicas a group has
 */
record ReplicaSet(List<String> nodes, int width) {
    ReplicaSet {
        assert width >= 1 && width <= nodes.size();
    }

    /** The most replicas that one node holds, once the set has so many groups. */
    int mostHeld(int groups) {
        return Math.ceilDiv(groups * width, nodes.size());
    }

    int leastHeld(int groups) {
        return groups * width / nodes.size();
    }

    double mean(NodeCounts counts) {
        return nodes.stream().mapToInt(counts::get).average().orElseThrow();
    }

    /**
     * For each of so many new groups, the set's nodes from the one that should lead it. Each group begins where the last
     * ended, so that no node gets two replicas or two leaders more than another.
     *
     * @param held the replicas that nodes have already
     * @param led the groups that they lead already
     */
    List<List<String>> deal(int groups, NodeCounts held, NodeCounts led, RandomGenerator random) {
        int size = nodes.size();
        // When the groups come back to where they began, they move on by one node, so that other nodes lead.
        int period =
                size / BigInteger.valueOf(width).gcd(BigInteger.valueOf(size)).intValue();
        int[] starts = IntStream.range(0, groups)
                .map(group -> group * width + group / period)
                .toArray();
        int turn = bestTurn(starts, held, led, random);
        return IntStream.of(starts)
                .mapToObj(start -> IntStream.range(0, size)
                        .mapToObj(step -> nodes.get((start + turn + step) % size))
                        .toList())
                .toList();
    }

    /** How far to turn the groups, so that replicas are even, then leave no scattered gaps, and then leaders are even. */
    private int bestTurn(int[] starts, NodeCounts held, NodeCounts led, RandomGenerator random) {
        record Turn(int seats, long replicas, long steps, long leaders) {}
        int size = nodes.size();
        List<Turn> turns = new ArrayList<>();
        for (int turn = 0; turn < size; turn++) {
            int[] load = nodes.stream().mapToInt(held::get).toArray();
            long leaders = 0;
            for (int start : starts) {
                leaders += led.get(nodes.get((start + turn) % size));
                for (int replica = 0; replica < width; replica++) {
                    load[(start + turn + replica) % size]++;
                }
            }
            long squares =
                    IntStream.of(load).mapToLong(each -> (long) each * each).sum();
            long steps = IntStream.range(0, size)
                    .map(i -> Math.abs(load[i] - load[(i + 1) % size]))
                    .sum();
            turns.add(new Turn(turn, squares, steps, leaders));
        }
        // Indices that are created at once see the same loads, and should not all choose alike.
        Collections.shuffle(turns, random);
        return Collections.min(
                        turns,
                        Comparator.comparingLong(Turn::replicas)
                                .thenComparingLong(Turn::steps)
                                .thenComparingLong(Turn::leaders))
                .seats();
    }
}
