package io.cutline.cluster.placement;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.ErrorCode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The first placement of a group. */
public final class InitialPlacement {
    /** A group applies its log on one thread and is copied whole, so it is kept from growing large. */
    private static final int MAX_SHARDS_PER_GROUP = 100;

    private InitialPlacement() {}

    /** How many voters the metadata should have among so many nodes. Two are safer than one against a lost disk. */
    public static int votersAmong(int nodes) {
        return nodes >= 5 ? 5 : Math.min(nodes, 3);
    }

    /**
     * The groups of a new index. Each takes a run of neighbours on the {@link Ring}, and the next goes on where it ends, from
     * where the nodes are least loaded. Without zones, no node has two replicas or two leaders more than another.
     */
    public static List<GroupInfo> groups(ClusterState state, IndexSettings settings, RandomGenerator random) {
        int shards = settings.shards();
        int count = Math.max(Math.min(shards, takers(state).size()), Math.ceilDiv(shards, MAX_SHARDS_PER_GROUP));
        List<List<String>> runs = runs(state, count, settings.replicas() + 1, random);
        List<GroupInfo> groups = new ArrayList<>();
        for (int group = 0; group < count; group++) {
            int first = group * shards / count;
            groups.add(
                    GroupInfo.unstarted(newId(random), first, (group + 1) * shards / count - first, runs.get(group)));
        }
        return List.copyOf(groups);
    }

    /** An empty group with a new id, for the same shards as {@code old}. */
    public static GroupInfo replacement(
            ClusterState state, IndexSettings settings, GroupInfo old, RandomGenerator random) {
        List<String> members = runs(state, 1, settings.replicas() + 1, random).getFirst();
        return GroupInfo.unstarted(newId(random), old.firstShard(), old.shardCount(), members);
    }

    private static List<List<String>> runs(ClusterState state, int count, int wanted, RandomGenerator random) {
        Ring ring = new Ring(state, takers(state));
        int seats = ring.seats().size();
        if (seats == 0) {
            throw ErrorCode.UNAVAILABLE.error("no node can take a replica: all are down or draining");
        }
        int width = Math.min(wanted, seats);
        // When the runs come back to where they began, they move on by one seat, so that other nodes lead.
        int period =
                seats / BigInteger.valueOf(width).gcd(BigInteger.valueOf(seats)).intValue();
        int[] starts = IntStream.range(0, count)
                .map(group -> group * width + group / period)
                .toArray();
        int turn = bestTurn(state, ring.seats(), starts, width, random);
        return IntStream.of(starts)
                .mapToObj(start -> ring.run(start + turn, width))
                .toList();
    }

    /** How far to turn the runs, so that replicas are even, then leave no scattered gaps, and then leaders are even. */
    private static int bestTurn(
            ClusterState state, List<String> seats, int[] starts, int width, RandomGenerator random) {
        record Turn(int seats, long replicas, long steps, long leaders) {}
        int size = seats.size();
        int[] held = seats.stream()
                .mapToInt(NodeCounts.replicas(state.dataGroups())::get)
                .toArray();
        int[] led = seats.stream()
                .mapToInt(NodeCounts.leaders(state.dataGroups())::get)
                .toArray();
        List<Turn> turns = new ArrayList<>();
        for (int turn = 0; turn < size; turn++) {
            int[] load = held.clone();
            long leaders = 0;
            for (int start : starts) {
                leaders += led[(start + turn) % size];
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

    /** The nodes that may be given a replica. */
    static List<String> takers(ClusterState state) {
        return state.nodes().values().stream()
                .filter(node -> node.up() && !node.draining())
                .map(NodeInfo::name)
                .toList();
    }

    private static UUID newId(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
