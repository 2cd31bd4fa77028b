package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds other nodes for the groups that keep an index from opening. A new group needs every voter, and a node can be too slow or
 * too cut off for that, and yet stay listed as up. Such a group holds nothing, so it is simply replaced. Not thread-safe.
 *
 * <p>A node that says its disk is slow, hung or failing is not waited for long. Its groups may start with a voter less, as if it were down.
 *
 * <p>Where all are slow, starting over would only lose what was done. So nothing is replaced while groups go on starting, or
 * when most nodes are in doubt, and each attempt gets twice the time of the last.
 */
public final class StalledIndices {
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(15);

    /** Nodes tell of a stall that they share, and of its end, a poll or two apart. */
    private static final Duration FIRST_DISK_PATIENCE = Duration.ofSeconds(2);

    /** The groups of a restored index fetch their files first, which takes long and keeps disks busy. */
    private static final int MORE_PATIENCE_FOR_RESTORES = 240;

    private static final class Opening {
        /** The voters of the groups that have stalled. Nothing says which of them was at fault. */
        final Set<String> suspects = new HashSet<>();

        /** Those that were in all such groups, and so could each be the whole cause. */
        final Set<String> common = new TreeSet<>();

        long patienceNanos;
        int unstarted;
        long sinceNanos;
        long diskPatienceNanos;

        /** Since then no group has started, and some have had a bad disk that they could do without. */
        long stuckSinceNanos;

        Opening(IndexInfo index) {
            int factor = index.restoring().isPresent() ? MORE_PATIENCE_FOR_RESTORES : 1;
            patienceNanos = FIRST_PATIENCE.toNanos() * factor;
            diskPatienceNanos = FIRST_DISK_PATIENCE.toNanos() * factor;
        }

        void suspect(GroupInfo stalled) {
            if (suspects.isEmpty()) {
                common.addAll(stalled.members());
            }
            common.retainAll(stalled.members());
            suspects.addAll(stalled.members());
        }

        /** The nodes to go without, best first. A small cluster can spare only one, so the least proven goes first. */
        Stream<Set<String>> choices(IndexInfo index) {
            NodeCounts started = NodeCounts.replicas(index.groups().stream().filter(GroupInfo::started));
            return Stream.concat(
                    Stream.of(suspects),
                    common.stream().sorted(started.fewestFirst()).map(Set::of));
        }
    }

    private final Map<UUID, Opening> openings = new HashMap<>();
    private final RandomGenerator random;

    public StalledIndices(RandomGenerator random) {
        this.random = random;
    }

    /**
     * Call it often. It gives the replacements for one index at a time, and only once.
     *
     * @param doubtful the groups whose start the metadata may have forgotten
     * @param badDisks the nodes that say their disks are slow, hung or failing
     */
    public List<GroupChange> replacements(ClusterState state, Set<UUID> doubtful, Set<String> badDisks, long nowNanos) {
        List<IndexInfo> closed =
                state.indices().values().stream().filter(index -> !index.open()).toList();
        openings.keySet().retainAll(closed.stream().map(IndexInfo::uuid).collect(Collectors.toSet()));
        for (IndexInfo index : closed) {
            Opening opening = openings.computeIfAbsent(index.uuid(), _ -> new Opening(index));
            List<GroupInfo> stalled = index.groups().stream()
                    .filter(group -> group.isReplaceable(doubtful))
                    .toList();
            List<GroupInfo> stuck = avoidablyOn(badDisks, state, index, stalled);
            if (stuck.isEmpty()) {
                opening.stuckSinceNanos = nowNanos;
            }
            if (stalled.isEmpty() || stalled.size() != opening.unstarted) {
                opening.unstarted = stalled.size();
                opening.sinceNanos = nowNanos;
                opening.stuckSinceNanos = nowNanos;
            } else if (nowNanos - opening.stuckSinceNanos > opening.diskPatienceNanos) {
                opening.stuckSinceNanos = nowNanos;
                List<GroupChange> changes = replace(InitialPlacement.without(state, badDisks), index, stuck);
                if (fits(state, changes)) {
                    opening.sinceNanos = nowNanos;
                    opening.diskPatienceNanos *= 2;
                    return changes;
                }
            } else if (nowNanos - opening.sinceNanos > opening.patienceNanos) {
                opening.sinceNanos = nowNanos;
                stalled.forEach(opening::suspect);
                Optional<List<GroupChange>> changes = opening.choices(index)
                        .filter(nodes ->
                                leavesEnough(state, nodes, index.settings().voters()))
                        .map(nodes -> replace(InitialPlacement.without(state, nodes), index, stalled))
                        .filter(tried -> fits(state, tried))
                        .findFirst();
                if (changes.isPresent()) {
                    opening.patienceNanos *= 2;
                    return changes.get();
                }
                // Those that failed earlier attempts may be well again by the next.
                opening.suspects.clear();
            }
        }
        return List.of();
    }

    /** Two voters are enough here, and the planner adds the third. One is not, or a short stall would leave writes on one disk. */
    private static List<GroupInfo> avoidablyOn(
            Set<String> badDisks, ClusterState state, IndexInfo index, List<GroupInfo> stalled) {
        if (badDisks.isEmpty()
                || !leavesEnough(state, badDisks, Math.min(index.settings().voters(), 2))) {
            return List.of();
        }
        return stalled.stream()
                .filter(group -> group.members().stream().anyMatch(badDisks::contains))
                .toList();
    }

    private static boolean leavesEnough(ClusterState state, Set<String> shunned, int wanted) {
        List<String> takers = InitialPlacement.dataTakers(state);
        long left = takers.stream().filter(node -> !shunned.contains(node)).count();
        int voters = Math.min(wanted, takers.size());
        return left > 0 && left >= voters && 2 * left >= takers.size();
    }

    /** The nodes that take over may get twice their share, which the index's creation did not reckon with. */
    private static boolean fits(ClusterState state, List<GroupChange> changes) {
        NodeCounts held = NodeCounts.replicas(state.withChanges(changes).dataGroups());
        return changes.stream()
                .flatMap(change -> change.to().planned().stream()
                        .filter(node -> !change.from().isOn(node)))
                .allMatch(node -> state.nodes().get(node).traits().canRun(held.get(node)));
    }

    private List<GroupChange> replace(ClusterState state, IndexInfo index, List<GroupInfo> stalled) {
        List<GroupChange> changes = new ArrayList<>();
        for (GroupInfo group : stalled) {
            changes.add(new GroupChange(
                    group, InitialPlacement.replacement(state.withChanges(changes), index.settings(), group, random)));
        }
        return changes;
    }
}
