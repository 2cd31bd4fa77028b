package io.cutline.cluster.placement;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexSettings;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The first placement of a group. */
public final class Layout {
    /** A group applies its log on one thread and is copied whole, so it is kept from growing large. */
    private static final int MAX_SHARDS_PER_GROUP = 100;

    private Layout() {}

    /** How many voters the metadata should have among so many nodes. Two are safer than one against a lost disk. */
    public static int votersAmong(int nodes) {
        return nodes >= 5 ? 5 : Math.min(nodes, 3);
    }

    /**
     * The groups of a new index. The least loaded nodes stand in a ring, and each group takes a run of neighbours, with the runs'
     * starts evenly spaced. No node has two copies or two leaders more than another.
     */
    public static List<GroupInfo> groups(ClusterState state, IndexSettings settings, RandomGenerator random) {
        List<String> nodes = leastLoadedFirst(state, random);
        int shards = settings.shards();
        int count = Math.max(Math.min(shards, nodes.size()), Math.ceilDiv(shards, MAX_SHARDS_PER_GROUP));
        int copies = Math.min(settings.replicas() + 1, nodes.size());
        String[] ring = seat(nodes, count, copies);
        List<GroupInfo> groups = new ArrayList<>();
        for (int group = 0; group < count; group++) {
            int first = group * shards / count;
            List<String> members = run(group, count, copies, ring.length)
                    .mapToObj(seat -> ring[seat])
                    .toList();
            groups.add(GroupInfo.unstarted(newId(random), first, (group + 1) * shards / count - first, members));
        }
        return List.copyOf(groups);
    }

    /** An empty group with a new id, for the same shards as {@code old}. */
    public static GroupInfo replacement(
            ClusterState state, IndexSettings settings, GroupInfo old, RandomGenerator random) {
        List<String> members = leastLoadedFirst(state, random).stream()
                .limit(settings.replicas() + 1)
                .toList();
        return GroupInfo.unstarted(newId(random), old.firstShard(), old.shardCount(), members);
    }

    /** Gives the seats with the most copies to the first nodes. */
    private static String[] seat(List<String> nodes, int count, int copies) {
        String[] ring = new String[Math.min(nodes.size(), count * copies)];
        int[] load = new int[ring.length];
        IntStream.range(0, count)
                .flatMap(group -> run(group, count, copies, ring.length))
                .forEach(seat -> load[seat]++);
        Iterator<String> next = nodes.iterator();
        IntStream.range(0, ring.length)
                .boxed()
                .sorted(Comparator.comparingInt(seat -> -load[seat]))
                .forEachOrdered(seat -> ring[seat] = next.next());
        return ring;
    }

    private static IntStream run(int group, int count, int copies, int seats) {
        return IntStream.range(0, copies).map(copy -> (group * seats / count + copy) % seats);
    }

    private static List<String> leastLoadedFirst(ClusterState state, RandomGenerator random) {
        List<String> nodes = new ArrayList<>(takers(state));
        if (nodes.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.error("no node can take a copy: all are down or draining");
        }
        // Indices that are created at once see the same loads, and should not all choose alike.
        Collections.shuffle(nodes, random);
        nodes.sort(Tally.copies(state.dataGroups())
                .fewestFirst()
                .thenComparing(Tally.leaders(state.dataGroups()).fewestFirst()));
        return nodes;
    }

    /** The nodes that may be given a copy. */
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
