package io.cutline.cluster.placement;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Learners;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the next few changes: repairs, or else moves that spread replicas over zones or even them out, or else changes of preferred leader. Unless fewer are
 * wanted, it never gives up a voter of an index without a node to replace it. If each move is made and the nodes stay as they are, plans become empty.
 */
public final class PlacementPlanner {
    /** Rebuilding competes with queries for a node's disk and network. */
    static final int MAX_ARRIVALS_PER_NODE = 2;

    /** Each takes a pass over all groups, on the thread that also answers every node's poll. */
    private static final int MAX_REPLACEMENTS = 32;

    /**
     * What the metadata's leader knows beside the state.
     *
     * @param gone the nodes that have been down too long to wait for
     * @param doubtful the groups whose start the metadata may have forgotten
     * @param unrest whether so many nodes have just fallen silent that they are probably only starved
     * @param rooms by node
     * @param stalled the groups whose moves get nowhere, as when they wait for an operator
     */
    public record Conditions(
            Set<String> gone,
            Set<UUID> doubtful,
            boolean unrest,
            Map<String, DiskRoom> rooms,
            Set<UUID> stalled,
            Disks disks) {}

    private final ClusterState state;
    private final Conditions conditions;
    private final Set<String> gone;
    private final RandomGenerator random;
    private final Set<String> takers;
    private final Set<String> dataTakers;
    private final NodeCounts allReplicas;
    private final NodeCounts allLeaders;
    private final Arrivals arrivals;
    private final Rooms rooms;
    private final Map<Set<String>, Set<String>> completions = new HashMap<>();
    private final List<GroupChange> changes = new ArrayList<>();

    private PlacementPlanner(ClusterState state, Conditions conditions, RandomGenerator random) {
        this.state = state;
        this.conditions = conditions;
        gone = conditions.gone();
        this.random = random;
        takers = new LinkedHashSet<>(InitialPlacement.takers(state));
        dataTakers = Set.copyOf(InitialPlacement.dataTakers(state));
        allReplicas = NodeCounts.replicas(state.dataGroups());
        allLeaders = NodeCounts.leaders(state.dataGroups());
        Set<UUID> stalled = new HashSet<>(conditions.stalled());
        state.dataGroups().filter(conditions.disks()::failsToFill).forEach(group -> stalled.add(group.id()));
        arrivals = new Arrivals(state.dataGroups().filter(this::canMove).toList(), stalled);
        rooms = new Rooms(state, conditions.rooms());
        state.dataGroups()
                .forEach(group -> group.target().stream()
                        .filter(dataTakers::contains)
                        .forEach(node -> completions
                                .computeIfAbsent(Set.copyOf(without(group.target(), node)), _ -> new TreeSet<>())
                                .add(node)));
    }

    /** At most one change for each group. */
    public static List<GroupChange> plan(ClusterState state, Conditions conditions, RandomGenerator random) {
        return new PlacementPlanner(state, conditions, random).plan();
    }

    private List<GroupChange> plan() {
        if (takers.isEmpty()) {
            return List.of();
        }
        planVoters();
        if (dataTakers.isEmpty()) {
            return List.copyOf(changes);
        }
        for (Consumer<IndexInfo> step :
                List.<Consumer<IndexInfo>>of(this::repair, this::evenCopies, this::evenLeaders)) {
            int before = changes.size();
            state.indices().values().forEach(step);
            if (changes.size() > before || conditions.unrest()) {
                break;
            }
        }
        return List.copyOf(changes);
    }

    private void planVoters() {
        GroupInfo group = state.metadata();
        // A move to one voter is never given up, since that voter's log may already say that it is alone.
        if (!group.started() || group.isShrinkingToOne()) {
            return;
        }
        List<String> target = new ArrayList<>(group.target());
        target.removeIf(node -> isLeaving(group, node));
        int wanted = votersWanted(group, target);
        if (!group.moving() && takers.containsAll(target)) {
            target.reversed().stream()
                    .filter(node -> hasEmptierZone(node, target))
                    .findFirst()
                    .ifPresent(target::remove);
        }
        for (int missing = wanted - target.size(); missing > 0; missing--) {
            emptiestZoneOutside(target).ifPresent(target::add);
        }
        // Short of nodes, a member that should leave is better than none.
        group.members().stream().filter(node -> !target.contains(node)).toList().forEach(target::add);
        // If some must go, those that are down go first: the rest have to commit the change.
        List<String> chosen = target.stream()
                .sorted(Comparator.<String, Boolean>comparing(node -> mustGo(group, node))
                        .thenComparing(node -> !state.isUp(node)))
                .limit(wanted)
                .toList();
        if (!Set.copyOf(chosen).equals(Set.copyOf(group.target()))) {
            changes.add(new GroupChange(group, group.movingTo(chosen)));
        }
    }

    /** Fewer than three only if the cluster was never larger, or an operator has emptied a node in order to take it away. */
    private int votersWanted(GroupInfo group, List<String> stayingVoters) {
        // A founding voter counts, although it may not have been listed yet.
        int staying = (int) Stream.concat(state.nodes().keySet().stream(), group.members().stream())
                .distinct()
                .filter(node -> !isLeaving(group, node))
                .count();
        int kept =
                (int) group.members().stream().filter(node -> !isDrained(node)).count();
        boolean mayGoAlone = group.members().size() == 1
                || (group.members().size() == 2 && !group.moving() && stayingVoters.size() == 1);
        return Math.max(InitialPlacement.votersAmong(staying), Math.clamp(kept, mayGoAlone ? 1 : 2, 3));
    }

    private boolean isDrained(String node) {
        NodeInfo info = state.nodes().get(node);
        return info != null && info.draining() && state.dataGroups().noneMatch(group -> group.isOn(node));
    }

    private boolean hasEmptierZone(String voter, List<String> voters) {
        List<String> others = without(voters, voter);
        return emptiestZoneOutside(others)
                .filter(node -> Zones.crowding(state, node, others) < Zones.crowding(state, voter, others))
                .isPresent();
    }

    private Optional<String> emptiestZoneOutside(List<String> nodes) {
        return takers.stream()
                .filter(node -> !nodes.contains(node))
                .min(Comparator.comparingInt(node -> Zones.crowding(state, node, nodes)));
    }

    private Takers takersOf(IndexInfo index) {
        // Among small nodes an index may lie on fewer than all, if its fullest is no fuller for that.
        int replicas = index.groups().size() * (index.settings().replicas() + 1);
        int tolerated = Timings.of(state).areSparing() ? Math.ceilDiv(replicas, dataTakers.size()) : 0;
        return new Takers(
                state,
                new Spread(NodeCounts.replicas(index.groups().stream()), allReplicas, tolerated),
                arrivals,
                rooms,
                conditions.disks(),
                completions);
    }

    private void repair(IndexInfo index) {
        Takers choice = takersOf(index);
        for (GroupInfo group : index.groups()) {
            if (changes.size() < MAX_REPLACEMENTS && cannotStart(group)) {
                changes.add(new GroupChange(
                        group,
                        InitialPlacement.replacement(state.withChanges(changes), index.settings(), group, random)));
            } else if (canMove(group)) {
                int before = changes.size();
                repairVoters(group, index.settings().voters(), choice);
                if (changes.size() == before) {
                    repairLearners(group, index.settings().learners(), choice);
                }
            }
        }
    }

    private boolean cannotStart(GroupInfo group) {
        return group.isReplaceable(conditions.doubtful())
                && group.members().stream()
                        .anyMatch(node -> conditions.unrest() ? gone.contains(node) : !state.isUp(node));
    }

    private void repairVoters(GroupInfo group, int wanted, Takers choice) {
        if (group.target().stream()
                .filter(node -> !group.members().contains(node))
                .anyMatch(node -> !dataTakers.contains(node) || givesWay(group, node, choice))) {
            // The move cannot end. Call it off, and plan afresh from there.
            retarget(group, group.members(), choice);
            return;
        }
        List<String> target = new ArrayList<>(group.target());
        Optional<String> leaving = target.stream()
                .filter(node -> isLeaving(group, node) || givesWay(group, node, choice))
                .min(Comparator.comparing(state::isUp));
        // A move under way is left to end, unless it would wait for ever on a node that is gone.
        if (group.moving() && leaving.filter(gone::contains).isEmpty()) {
            return;
        }
        if (target.size() > wanted && !group.moving()) {
            shrink(group, choice);
        } else if (leaving.isPresent() || target.size() < wanted) {
            leaving.ifPresent(target::remove);
            promotable(group, target).or(() -> choice.best(group, target)).ifPresent(taker -> {
                target.add(taker);
                retarget(group, target, choice);
            });
        }
    }

    /**
     * Takes one voter away, once the learners have gone. So a move to one voter starts from two, needs both, and is never given
     * up, which a {@link io.cutline.metadata.Deletion} relies on.
     */
    private void shrink(GroupInfo group, Takers choice) {
        List<String> voters = group.target();
        if (group.learners().hosts().isEmpty()) {
            String spared = Collections.max(
                    voters.reversed(),
                    Comparator.<String, Boolean>comparing(node -> !state.isUp(node))
                            .thenComparing(node -> isLeaving(group, node))
                            .thenComparingInt(node -> Zones.crowding(state, node, voters))
                            .thenComparing(choice.replicas().lightestFirst()));
            retarget(group, without(voters, spared), choice);
        }
    }

    /** The learner to join those {@code staying}. It has the data already, so the group has its voters back at once. */
    private Optional<String> promotable(GroupInfo group, List<String> staying) {
        return group.learners().target().stream()
                .filter(node -> dataTakers.contains(node) && !conditions.disks().isFailing(group, node))
                .min(Comparator.<String>comparingInt(node -> Zones.crowding(state, node, staying))
                        .thenComparing(node -> !group.learners().members().contains(node)));
    }

    /** A learner that should leave goes even if no node can replace it, since no write depends on it. */
    private void repairLearners(GroupInfo group, int wanted, Takers choice) {
        Learners learners = group.learners();
        List<String> target = new ArrayList<>(learners.target().stream()
                .filter(node -> learners.members().contains(node) ? !mustGo(group, node) : dataTakers.contains(node))
                .filter(node -> !givesWay(group, node, choice))
                .sorted(Comparator.<String, Boolean>comparing(node -> !state.isUp(node))
                        .thenComparing(node -> !learners.members().contains(node))
                        .thenComparing(choice.replicas().lightestFirst()))
                .limit(wanted)
                .toList());
        for (int missing = wanted - target.size(); missing > 0; missing--) {
            choice.bestLearner(group, target).ifPresent(target::add);
        }
        if (!Set.copyOf(target).equals(Set.copyOf(learners.target()))) {
            change(group, group.withLearners(learners.movingTo(List.copyOf(target))), choice);
        }
    }

    private void evenCopies(IndexInfo index) {
        Takers choice = takersOf(index);
        for (GroupInfo group : straysFirst(index.groups())) {
            if (isAtRest(group) && dataTakers.containsAll(group.readers())) {
                // Among equals the last goes, since the first leads.
                group.planned().reversed().stream()
                        .sorted(choice.replicas().lightestFirst().reversed())
                        .flatMap(from -> improvement(group, from, choice).stream())
                        .findFirst()
                        .ifPresent(moved -> change(group, moved, choice));
            }
        }
    }

    /** Groups that share their nodes with few others are the first to move, so that a set which a repair broke up forms again. */
    private static List<GroupInfo> straysFirst(List<GroupInfo> groups) {
        Map<Set<String>, Long> sharing = groups.stream()
                .collect(Collectors.groupingBy(group -> Set.copyOf(group.planned()), Collectors.counting()));
        NodeCounts held = NodeCounts.replicas(groups.stream());
        Map<GroupInfo, Long> missed = new HashMap<>();
        for (GroupInfo group : groups) {
            int most = group.planned().stream().mapToInt(held::get).max().orElseThrow();
            missed.put(group, most - sharing.get(Set.copyOf(group.planned())));
        }
        return groups.stream()
                .sorted(Comparator.<GroupInfo, Long>comparing(missed::get).reversed())
                .toList();
    }

    /** For voters, zones come before load. No move crowds a zone more, so moves still come to an end. */
    private Optional<GroupInfo> improvement(GroupInfo group, String from, Takers choice) {
        Learners learners = group.learners();
        if (learners.target().contains(from)) {
            return choice.bestLearner(group, learners.target())
                    .filter(choice::isWilling)
                    .filter(to -> choice.replicas().improvesByMoving(from, to))
                    .map(to -> group.withLearners(learners.movingTo(replacing(learners.target(), from, to))));
        }
        List<String> staying = without(group.target(), from);
        ToIntFunction<String> relief = to -> Zones.crowding(state, from, staying) - Zones.crowding(state, to, staying);
        return promotable(group, staying)
                .filter(to -> relief.applyAsInt(to) > 0)
                .or(() -> choice.best(group, staying)
                        .filter(choice::isWilling)
                        .filter(to -> relief.applyAsInt(to) > 0
                                || (relief.applyAsInt(to) == 0
                                        && choice.replicas().improvesByMoving(from, to))))
                .map(to -> group.movingTo(replacing(group.target(), from, to)));
    }

    private static List<String> replacing(List<String> nodes, String from, String to) {
        return nodes.stream().map(node -> node.equals(from) ? to : node).toList();
    }

    private static List<String> without(List<String> nodes, String left) {
        return nodes.stream().filter(node -> !node.equals(left)).toList();
    }

    private void evenLeaders(IndexInfo index) {
        Spread leaders = new Spread(NodeCounts.leaders(index.groups().stream()), allLeaders);
        for (GroupInfo group : index.groups()) {
            String from = group.target().getFirst();
            group.members().stream()
                    .filter(dataTakers::contains)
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

    private void retarget(GroupInfo group, List<String> target, Takers choice) {
        change(group, group.movingTo(target), choice);
    }

    private void change(GroupInfo from, GroupInfo to, Takers choice) {
        choice.retarget(from, to);
        changes.add(new GroupChange(from, to));
    }

    /** Whether a replica keeps failing, and could be rebuilt on a node where none has. Otherwise it stays, and is tried again. */
    private boolean givesWay(GroupInfo group, String node, Takers choice) {
        Disks disks = conditions.disks();
        if (!disks.isFailing(group, node) || conditions.stalled().contains(group.id())) {
            return false;
        }
        List<String> staying = without(group.target(), node);
        return promotable(group, staying)
                .filter(_ -> group.target().contains(node))
                .or(() -> choice.best(group, staying))
                .filter(taker -> !disks.hasFailed(taker))
                .isPresent();
    }

    private boolean isLeaving(GroupInfo group, String node) {
        return mustGo(group, node) || (!group.members().contains(node) && !state.isUp(node));
    }

    private boolean mustGo(GroupInfo group, String node) {
        NodeInfo info = state.nodes().get(node);
        return gone.contains(node)
                || (info != null
                        && (info.draining()
                                || (group.shardCount() > 0 && !info.traits().holdsData())));
    }

    /** A move needs a leader, and so a majority. */
    private boolean canMove(GroupInfo group) {
        return group.started()
                && group.members().stream().filter(state::isUp).count() * 2
                        > group.members().size();
    }

    private boolean isAtRest(GroupInfo group) {
        return canMove(group) && !group.moving() && !group.learners().moving();
    }
}
