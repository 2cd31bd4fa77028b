package io.cutline.cluster.placement;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupChange;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the next few changes: repairs, or else moves that even out the copies, or else changes of preferred leader. It never gives up a
 * data copy without a node to replace it. If each move is made and the nodes stay as they are, plans become empty.
 */
public final class Planner {
    /** Rebuilding competes with queries for a node's disk and network. */
    static final int MAX_ARRIVALS_PER_NODE = 2;

    private final ClusterState state;
    private final Set<String> gone;
    private final RandomGenerator random;
    private final Set<String> takers;
    private final Tally allCopies;
    private final Tally allLeaders;
    private final Tally arrivals;
    private final List<GroupChange> changes = new ArrayList<>();

    private Planner(ClusterState state, Set<String> gone, RandomGenerator random) {
        this.state = state;
        this.gone = gone;
        this.random = random;
        takers = new LinkedHashSet<>(Layout.takers(state));
        allCopies = Tally.copies(state.dataGroups());
        allLeaders = Tally.leaders(state.dataGroups());
        arrivals = Tally.of(state.dataGroups()
                .filter(this::canMove)
                .flatMap(group ->
                        group.target().stream().filter(node -> !group.members().contains(node))));
    }

    /** At most one change for each group. {@code gone} are the nodes that have been down too long to wait for. */
    public static List<GroupChange> plan(ClusterState state, Set<String> gone, RandomGenerator random) {
        return new Planner(state, gone, random).plan();
    }

    private List<GroupChange> plan() {
        if (takers.isEmpty()) {
            return List.of();
        }
        planVoters();
        for (Consumer<IndexInfo> step :
                List.<Consumer<IndexInfo>>of(this::repair, this::evenCopies, this::evenLeaders)) {
            int before = changes.size();
            state.indices().values().forEach(step);
            if (changes.size() > before) {
                break;
            }
        }
        return List.copyOf(changes);
    }

    private void planVoters() {
        GroupInfo group = state.metadata();
        if (!group.started()) {
            return;
        }
        List<String> target = new ArrayList<>(group.target());
        target.removeIf(node -> isLeaving(group, node));
        // A founding voter counts, although it may not have been listed yet.
        int staying = (int) Stream.concat(state.nodes().keySet().stream(), group.members().stream())
                .distinct()
                .filter(node -> !isLeaving(group, node))
                .count();
        int wanted =
                Math.max(Layout.votersAmong(staying), Math.min(group.members().size(), 3));
        takers.stream().filter(node -> !target.contains(node)).toList().forEach(target::add);
        // Short of nodes, a member that should leave is better than none.
        group.members().stream().filter(node -> !target.contains(node)).toList().forEach(target::add);
        List<String> chosen = target.stream().limit(wanted).toList();
        if (!Set.copyOf(chosen).equals(Set.copyOf(group.target()))) {
            changes.add(new GroupChange(group, group.movingTo(chosen)));
        }
    }

    private void repair(IndexInfo index) {
        Spread copies = new Spread(Tally.copies(index.groups().stream()), allCopies);
        for (GroupInfo group : index.groups()) {
            if (!group.started() && !group.members().stream().allMatch(state::isUp)) {
                changes.add(new GroupChange(
                        group, Layout.replacement(state.withChanges(changes), index.settings(), group, random)));
            } else if (canMove(group)) {
                repair(group, index.settings().replicas() + 1, copies);
            }
        }
    }

    private void repair(GroupInfo group, int wanted, Spread copies) {
        if (!group.target().stream().allMatch(node -> group.members().contains(node) || takers.contains(node))) {
            // The move cannot end. Call it off, and plan afresh from there.
            retarget(group, group.members(), copies);
            return;
        }
        List<String> target = new ArrayList<>(group.target());
        Optional<String> leaving =
                target.stream().filter(node -> isLeaving(group, node)).min(Comparator.comparing(state::isUp));
        // A move under way is left to end, unless it would wait for ever on a node that is gone.
        if (group.moving() && leaving.filter(gone::contains).isEmpty()) {
            return;
        }
        if (leaving.isPresent() || target.size() < wanted) {
            lightestOutside(group, copies).ifPresent(taker -> {
                leaving.ifPresent(target::remove);
                target.add(taker);
                retarget(group, target, copies);
            });
        }
    }

    private void evenCopies(IndexInfo index) {
        Spread copies = new Spread(Tally.copies(index.groups().stream()), allCopies);
        for (GroupInfo group : index.groups()) {
            if (isAtRest(group) && takers.containsAll(group.members())) {
                // Among equals the last goes, since the first leads.
                String from = Collections.max(group.target().reversed(), copies.lightestFirst());
                lightestOutside(group, copies)
                        .filter(to -> copies.improvesByMoving(from, to))
                        .ifPresent(to -> retarget(
                                group,
                                group.target().stream()
                                        .map(node -> node.equals(from) ? to : node)
                                        .toList(),
                                copies));
            }
        }
    }

    private void evenLeaders(IndexInfo index) {
        Spread leaders = new Spread(Tally.leaders(index.groups().stream()), allLeaders);
        for (GroupInfo group : index.groups()) {
            String from = group.target().getFirst();
            group.members().stream()
                    .filter(takers::contains)
                    .min(leaders.lightestFirst())
                    .filter(to -> isAtRest(group) && (isLeaving(group, from) || leaders.improvesByMoving(from, to)))
                    .ifPresent(to -> {
                        leaders.add(from, -1);
                        leaders.add(to, 1);
                        List<String> order = Stream.concat(Stream.of(to), group.members().stream())
                                .distinct()
                                .toList();
                        changes.add(new GroupChange(group, group.settledOn(order)));
                    });
        }
    }

    /** Empty also while that node is busy: settling for a heavier one would mean moving the copy twice. */
    private Optional<String> lightestOutside(GroupInfo group, Spread copies) {
        return takers.stream()
                .filter(node -> !group.target().contains(node))
                .min(copies.lightestFirst().thenComparing(arrivals.fewestFirst()))
                .filter(node -> arrivals.get(node) < MAX_ARRIVALS_PER_NODE);
    }

    private void retarget(GroupInfo group, List<String> target, Spread copies) {
        group.target().forEach(node -> copies.add(node, -1));
        target.forEach(node -> copies.add(node, 1));
        target.stream().filter(node -> !group.members().contains(node)).forEach(node -> arrivals.add(node, 1));
        changes.add(new GroupChange(group, group.movingTo(target)));
    }

    private boolean isLeaving(GroupInfo group, String node) {
        NodeInfo info = state.nodes().get(node);
        return gone.contains(node)
                || (info != null && info.draining())
                || (!group.members().contains(node) && !state.isUp(node));
    }

    /** A move needs a leader, and so a majority. */
    private boolean canMove(GroupInfo group) {
        return group.started()
                && group.members().stream().filter(state::isUp).count() * 2
                        > group.members().size();
    }

    private boolean isAtRest(GroupInfo group) {
        return canMove(group) && !group.moving();
    }
}
