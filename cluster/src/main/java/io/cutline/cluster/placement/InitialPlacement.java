package io.cutline.cluster.placement;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Learners;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The first placement of a group. */
public final class InitialPlacement {
    /** A group applies its log on one thread and is copied whole, so it is kept from growing large. */
    private static final int MAX_SHARDS_PER_GROUP = 200;

    /** With fewer sets than this, the nodes that are left over are too large a part of the cluster to leave idle. */
    private static final int MANY_SETS = 4;

    /** An index with no more shards than this for each set, or than one group may have, is taken to be one of the cluster's smaller ones. */
    private static final int FEW_SHARDS_PER_SET = 32;

    /** Groups never split, so this is also how far such an index can spread when the cluster grows. */
    private static final int FEW_GROUPS_PER_SET = 2;

    private InitialPlacement() {}

    /** How many voters the metadata should have among so many nodes. Two are safer than one against a lost disk. */
    public static int votersAmong(int nodes) {
        return nodes >= 5 ? 5 : Math.min(nodes, 3);
    }

    /**
     * The groups of a new index, spread over the {@link ReplicaSet}s. Without zones, no node has two replicas or two leaders
     * more than another.
     */
    public static List<GroupInfo> groups(ClusterState state, IndexSettings settings, RandomGenerator random) {
        int shards = settings.shards();
        int count = settings.groups() == IndexSettings.AUTO ? autoGroups(state, settings) : settings.groups();
        List<List<String>> places = places(state, count, settings.replicas() + 1, random);
        List<GroupInfo> groups = new ArrayList<>();
        for (int group = 0; group < count; group++) {
            int first = group * shards / count;
            groups.add(unstarted(first, (group + 1) * shards / count - first, places.get(group), random));
        }
        return List.copyOf(groups);
    }

    /**
     * The same, off as many of these nodes as leaves the index all its replicas, and its voters their zones.
     *
     * @param shunned worst first
     */
    public static List<GroupInfo> groups(
            ClusterState state, IndexSettings settings, List<String> shunned, RandomGenerator random) {
        List<String> takers = dataTakers(state);
        long zones = Math.min(settings.voters(), zonesOf(state, takers));
        Set<String> spared = new HashSet<>();
        for (String node : shunned) {
            List<String> left = takers.stream()
                    .filter(other -> !other.equals(node) && !spared.contains(other))
                    .toList();
            if (left.size() > settings.replicas() && zonesOf(state, left) >= zones) {
                spared.add(node);
            }
        }
        return groups(without(state, spared), settings, random);
    }

    private static long zonesOf(ClusterState state, List<String> nodes) {
        return nodes.stream().map(state::zoneOf).distinct().count();
    }

    /** As if these nodes were down. */
    static ClusterState without(ClusterState state, Set<String> shunned) {
        Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
        nodes.replaceAll((name, node) -> shunned.contains(name) ? node.asDown() : node);
        return state.withNodes(nodes);
    }

    /** An empty group with a new id, for the same shards as {@code old}. */
    public static GroupInfo replacement(
            ClusterState state, IndexSettings settings, GroupInfo old, RandomGenerator random) {
        List<String> members = places(state, 1, settings.replicas() + 1, random).getFirst();
        return unstarted(old.firstShard(), old.shardCount(), members, random)
                .excusedIf(old.rescue().excused());
    }

    /** A new group on the other voters of one that has not started. */
    public static GroupInfo replacementWithout(String voter, GroupInfo old, RandomGenerator random) {
        List<String> others =
                old.members().stream().filter(node -> !node.equals(voter)).toList();
        return unstarted(old.firstShard(), old.shardCount(), others, random);
    }

    /** The first of the nodes are in different zones, and vote. */
    private static GroupInfo unstarted(int firstShard, int shardCount, List<String> nodes, RandomGenerator random) {
        int voters = Math.min(nodes.size(), GroupInfo.MAX_VOTERS);
        return GroupInfo.unstarted(newId(random), firstShard, shardCount, List.copyOf(nodes.subList(0, voters)))
                .withLearners(Learners.NONE.movingTo(List.copyOf(nodes.subList(voters, nodes.size()))));
    }

    /**
     * A new index is empty and may grow to any size, so it gets enough groups to use every node. That is one for each node, unless
     * the nodes have too few cores to apply so many logs at once: each further group then only adds entries and messages. For the same
     * reason an index of few shards gets fewer, once the cluster has several sets. If other indices already have a group for each
     * node, which nodes that are added can take, it gets only one for each set (journal/a-group-for-each-set.md).
     */
    private static int autoGroups(ClusterState state, IndexSettings settings) {
        List<String> takers = dataTakers(state);
        int width = settings.replicas() + 1;
        int sets = takers.size() / width;
        int cores = takers.stream()
                .mapToInt(node -> state.nodes().get(node).traits().cores())
                .max()
                .orElse(1);
        int fewest = Math.ceilDiv(settings.shards(), MAX_SHARDS_PER_GROUP);
        int count = sets >= MANY_SETS && cores < width
                ? sets * Math.max(cores, Math.ceilDiv(fewest, sets))
                : Math.max(takers.size(), fewest);
        // A set with a node to spare is loaded evenly only by a group for each of its nodes.
        boolean wholeSets = sets > 1 && takers.size() % width == 0;
        if (wholeSets && fewest == 1 && state.dataGroups().count() >= takers.size()) {
            count = sets;
        } else if (wholeSets && (fewest == 1 || settings.shards() <= sets * FEW_SHARDS_PER_SET)) {
            count = Math.min(count, sets * FEW_GROUPS_PER_SET);
        }
        return Math.min(count, settings.shards());
    }

    /** The nodes of each of so many groups. Groups of one set come together, so that a set holds one range of shards. */
    private static List<List<String>> places(ClusterState state, int count, int wanted, RandomGenerator random) {
        List<String> takers = dataTakers(state);
        if (takers.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.error("no node can take a replica: all are down, draining or hold no data");
        }
        int width = Math.min(wanted, takers.size());
        Ring ring = new Ring(state, takers);
        NodeCounts held = NodeCounts.replicas(state.dataGroups());
        NodeCounts led = NodeCounts.leaders(state.dataGroups());
        List<ReplicaSet> sets = ring.sets(width);
        int[] shares = shares(sets, count, held, Timings.of(state).areSparing(), random);
        return IntStream.range(0, sets.size())
                .mapToObj(set -> sets.get(set).deal(shares[set], held, led, random))
                .flatMap(List::stream)
                .map(preferred -> ring.acrossZones(preferred, width))
                .toList();
    }

    /**
     * How many groups each set gets. Each goes where this index is thinnest, and among equals where there is least of all.
     *
     * @param apart whether the index should rather leave out sets that hold others, where its fullest set is no fuller for that. A scan
     *     costs a call to each set, however few of the index's groups that has
     */
    private static int[] shares(
            List<ReplicaSet> sets, int count, NodeCounts held, boolean apart, RandomGenerator random) {
        int[] shares = new int[sets.size()];
        double[] load = sets.stream().mapToDouble(set -> set.mean(held)).toArray();
        // Indices that are created at once see the same loads, and should not all choose alike.
        int[] luck = random.ints(sets.size()).toArray();
        Comparator<Integer> thinnest = Comparator.<Integer>comparingInt(
                        set -> sets.get(set).mostHeld(shares[set] + 1))
                .thenComparingInt(set -> sets.get(set).leastHeld(shares[set]))
                .thenComparingDouble(set -> load[set])
                .thenComparingInt(set -> luck[set]);
        int most = Math.ceilDiv(
                count * sets.getFirst().width(),
                sets.stream().mapToInt(set -> set.nodes().size()).sum());
        Comparator<Integer> fewest = Comparator.<Integer>comparingInt(
                        set -> Math.max(most, sets.get(set).mostHeld(shares[set] + 1)))
                .thenComparingDouble(set -> load[set] + sets.get(set).leastHeld(shares[set]))
                .thenComparing(set -> shares[set] == 0)
                .thenComparing(thinnest);
        PriorityQueue<Integer> next = new PriorityQueue<>(apart ? fewest : thinnest);
        IntStream.range(0, sets.size()).forEach(next::add);
        for (int group = 0; group < count; group++) {
            int set = next.remove();
            shares[set]++;
            next.add(set);
        }
        return shares;
    }

    /** The nodes that may be given a replica of the metadata. */
    static List<String> takers(ClusterState state) {
        return state.nodes().values().stream()
                .filter(node -> node.up() && !node.draining())
                .map(NodeInfo::name)
                .toList();
    }

    /** The nodes that may be given a replica of an index. */
    static List<String> dataTakers(ClusterState state) {
        return takers(state).stream()
                .filter(node -> state.nodes().get(node).traits().holdsData())
                .toList();
    }

    private static UUID newId(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
