package io.cutline.cluster.placement;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.IndexSettings;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Says whether a group should split, and where. Each group's leader asks for its own, since it alone knows the load. */
public final class SplitPlanner {
    /** Writes wait while a node starts the children's replicas. A group that needs more splits in several steps. */
    private static final int MAX_CHILDREN = 8;

    private static final int MAX_CHILDREN_PER_NODE = 2 * MAX_CHILDREN;

    /** Writes also wait while a node commits the shards. A larger group has its nodes to itself. */
    private static final int MAX_SHARDS_PER_NODE = 128;

    /** By default 10 million documents, or 170,000 writes a second, which is about all that one thread can apply. */
    private static final int HEAVY_DEMAND = 50;

    private SplitPlanner() {}

    /**
     * The first shard of each child but the lowest, or none if the group should stay as it is for now.
     *
     * @param demand how many groups its documents and writes call for. It counts only if the number is left to the cluster
     */
    public static List<Integer> plan(ClusterState state, IndexInfo index, GroupInfo group, int demand) {
        int wanted = index.settings().groups();
        boolean auto = wanted == IndexSettings.AUTO;
        if (group.shardCount() == 1 || (auto ? demand < 2 : wanted <= index.plannedGroups())) {
            return List.of();
        }
        int pieces = auto ? shareOfCluster(state, index, group, demand) : shareOf(wanted, index, group);
        int children = Math.min(auto ? Math.min(demand, pieces) : pieces, MAX_CHILDREN);
        // Each child is a run of whole pieces, so that further splits end in groups of one size.
        return children < 2 || !hasRoom(state, index, group, children)
                ? List.of()
                : IntStream.range(1, children)
                        .mapToObj(child -> group.firstShard() + child * pieces / children * group.shardCount() / pieces)
                        .toList();
    }

    /** This group's part of as many groups as the nodes can make use of. More would only add entries and messages. */
    private static int shareOfCluster(ClusterState state, IndexInfo index, GroupInfo group, int demand) {
        int most = demand < HEAVY_DEMAND
                ? InitialPlacement.groupsWhileLight(state, index.settings())
                : InitialPlacement.usefulGroups(state, index.settings());
        return Math.round((float) group.shardCount() * most / index.settings().shards());
    }

    /** Each further group goes to where the pieces are largest. A group that is splitting gets more only afterwards. */
    private static int shareOf(int wanted, IndexInfo index, GroupInfo group) {
        List<GroupInfo> groups = index.groups();
        int[] pieces =
                groups.stream().mapToInt(each -> 1 + each.splitAt().size()).toArray();
        PriorityQueue<Integer> next = new PriorityQueue<>(
                Comparator.<Integer>comparingDouble(i -> -(double) groups.get(i).shardCount() / pieces[i])
                        .thenComparing(i -> i));
        IntStream.range(0, pieces.length).forEach(next::add);
        for (int missing = wanted - index.plannedGroups(); missing > 0; missing--) {
            int largest = next.remove();
            pieces[largest]++;
            next.add(largest);
        }
        return pieces[groups.indexOf(group)];
    }

    /** Whether a split into so many may begin, beside those that are under way. */
    public static boolean hasRoom(ClusterState state, IndexInfo index, GroupInfo group, int children) {
        int wanted = index.settings().groups();
        if (group.splitting() || (wanted != IndexSettings.AUTO && index.plannedGroups() + children - 1 > wanted)) {
            return false;
        }
        List<GroupInfo> splitting =
                state.dataGroups().filter(GroupInfo::splitting).toList();
        return group.members().stream().allMatch(node -> {
            List<GroupInfo> others = splitting.stream()
                    .filter(other -> other.members().contains(node))
                    .toList();
            return others.isEmpty()
                    || (group.shardCount()
                                            + others.stream()
                                                    .mapToInt(GroupInfo::shardCount)
                                                    .sum()
                                    <= MAX_SHARDS_PER_NODE
                            && children
                                            + others.stream()
                                                    .mapToInt(other ->
                                                            1 + other.splitAt().size())
                                                    .sum()
                                    <= MAX_CHILDREN_PER_NODE);
        });
    }
}
