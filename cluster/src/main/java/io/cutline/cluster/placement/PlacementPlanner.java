package io.cutline.cluster.placement;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Learners;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the next few changes: repairs, or else steps towards the {@link TargetLayout}, or else changes of preferred leader. Unless fewer are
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
            Outages outages,
            Set<UUID> doubtful,
            boolean unrest,
            Map<String, DiskRoom> rooms,
            Set<UUID> stalled,
            Disks disks) {}

    private final ClusterState state;
    private final Conditions conditions;
    private final Set<String> gone;
    private final Destinations destinations;
    private final RandomGenerator random;
    private final Set<String> takers;
    private final Set<String> dataTakers;
    private final NodeCounts allReplicas;
    private final NodeCounts allLeaders;
    private final Set<UUID> stalled;
    private final Arrivals arrivals;
    private final Rooms rooms;
    private final Map<Set<String>, Set<String>> completions = new HashMap<>();
    private final List<GroupChange> changes = new ArrayList<>();

    private PlacementPlanner(
            ClusterState state, Conditions conditions, Destinations destinations, RandomGenerator random) {
        this.destinations = destinations;
        this.state = state;
        this.conditions = conditions;
        gone = conditions.gone();
        this.random = random;
        takers = new LinkedHashSet<>(InitialPlacement.takers(state));
        dataTakers = Set.copyOf(InitialPlacement.dataTakers(state));
        allReplicas = NodeCounts.replicas(state.dataGroups());
        allLeaders = NodeCounts.leaders(state.dataGroups());
        stalled = new HashSet<>(conditions.stalled());
        state.dataGroups().filter(conditions.disks()::failsToFill).forEach(group -> stalled.add(group.id()));
        arrivals = new Arrivals(state.dataGroups().filter(this::canMove).toList(), stalled, MAX_ARRIVALS_PER_NODE);
        rooms = new Rooms(state, conditions.rooms());
        state.dataGroups()
                .forEach(group -> group.target().stream()
                        .filter(dataTakers::contains)
                        .forEach(node -> completions
                                .computeIfAbsent(Set.copyOf(without(group.target(), node)), _ -> new TreeSet<>())
                                .add(node)));
    }

    /**
     * At most one change for each group.
     *
     * @param destinations the same from plan to plan
     */
    public static List<GroupChange> plan(
            ClusterState state, Conditions conditions, Destinations destinations, RandomGenerator random) {
        return new PlacementPlanner(state, conditions, destinations, random).plan();
    }

    private List<GroupChange> plan() {
        if (takers.isEmpty()) {
            return List.of();
        }
        planVoters();
        if (dataTakers.isEmpty()) {
            return List.copyOf(changes);
        }
        for (Runnable step : List.<Runnable>of(
                () -> state.indices().values().forEach(this::repair),
                () -> state.indices().values().forEach(this::promoteAcrossZones),
                this::approachLayout,
                () -> state.indices().values().forEach(this::evenLeaders))) {
            int before = changes.size();
            step.run();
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
                    .filter(node -> hasBetterVoter(node, target))
                    .findFirst()
                    .ifPresent(target::remove);
        }
        for (int missing = wanted - target.size(); missing > 0; missing--) {
            bestVoterOutside(target).ifPresent(target::add);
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

    /** Zones come first. A voter answers every node's polls when it leads, so it also gives way to a node of twice its cores. */
    private boolean hasBetterVoter(String voter, List<String> voters) {
        List<String> others = without(voters, voter);
        return bestVoterOutside(others)
                .filter(node -> Zones.relief(state, voter, node, others) > 0
                        || traitsOf(node).cores()
                                >= Math.max(1, 2 * traitsOf(voter).cores()))
                .isPresent();
    }

    private Optional<String> bestVoterOutside(List<String> nodes) {
        return takers.stream()
                .filter(node -> !nodes.contains(node))
                .min(Comparator.<String>comparingInt(node -> Zones.crowding(state, node, nodes))
                        .thenComparingInt(node -> -traitsOf(node).cores())
                        .thenComparing(node -> traitsOf(node).holdsData()));
    }

    private NodeTraits traitsOf(String node) {
        return state.nodes().get(node).traits();
    }

    private Takers takersOf(IndexInfo index) {
        Spread spread = Spread.ofReplicas(state, index, allReplicas, dataTakers.size());
        return new Takers(state, spread, arrivals, rooms, conditions.disks(), completions);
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
                .filter(node -> !isHeld(group, node))
                .min(Comparator.comparing(state::isUp));
        // A move under way is left to end, unless it would wait for ever on a node that is gone.
        if (group.moving() && leaving.filter(gone::contains).isEmpty()) {
            return;
        }
        if (target.size() > wanted && !group.moving()) {
            shrink(group, choice);
        } else if (leaving.isPresent() || target.size() < wanted) {
            leaving.ifPresent(target::remove);
            boolean awaited = leaving.filter(this::isAwaited).isPresent();
            promotable(group, target)
                    .or(() -> choice.best(group, target)
                            .filter(taker -> !awaited || Zones.crowding(state, taker, group.target()) == 0))
                    .ifPresent(taker -> {
                        target.add(taker);
                        retarget(group, target, choice);
                    });
        }
    }

    private boolean isAwaited(String node) {
        return state.nodes().containsKey(node)
                && conditions.outages().awaits(state.nodes().get(node));
    }

    /** Whether a voter stays on a node that is away with its zone, since no learner and no further zone can take its place. */
    private boolean isHeld(GroupInfo group, String node) {
        return isAwaited(node)
                && promotable(group, List.of()).isEmpty()
                && dataTakers.stream()
                        .allMatch(taker -> group.isOn(taker) || Zones.crowding(state, taker, group.target()) > 0);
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
                .filter(node -> learners.members().contains(node)
                        ? !mustGo(group, node) || isAwaited(node)
                        : dataTakers.contains(node))
                .filter(node -> !givesWay(group, node, choice))
                .sorted(Comparator.<String, Boolean>comparing(node -> !state.isUp(node))
                        .thenComparing(node -> !learners.members().contains(node))
                        .thenComparing(choice.replicas().lightestFirst()))
                .limit(wanted)
                .toList());
        // A learner that has taken the place of such a node is not made up for either.
        boolean held = !conditions.outages().awayZones().isEmpty();
        for (int missing = held ? 0 : wanted - target.size(); missing > 0; missing--) {
            choice.bestLearner(group, target).ifPresent(target::add);
        }
        if (!Set.copyOf(target).equals(Set.copyOf(learners.target()))) {
            change(group, group.withLearners(learners.movingTo(List.copyOf(target))), choice);
        }
    }

    /** Has a learner vote instead of a voter whose zone is more crowded. */
    private void promoteAcrossZones(IndexInfo index) {
        for (GroupInfo group : index.groups()) {
            if (!group.learners().target().isEmpty() && isAtRest(group) && dataTakers.containsAll(group.readers())) {
                // Among equals the last goes, since the first leads.
                group.target().reversed().stream()
                        .flatMap(from -> promotable(group, without(group.target(), from))
                                .filter(to -> Zones.relief(state, from, to, without(group.target(), from)) > 0)
                                .map(to -> group.movingTo(replacing(group.target(), from, to)))
                                .stream())
                        .findFirst()
                        .ifPresent(moved -> changes.add(new GroupChange(group, moved)));
            }
        }
    }

    /** Takes groups one replica nearer to their destinations. Those that are nearest go first, so that few lie between sets at once. */
    private void approachLayout() {
        if (state.dataGroups().anyMatch(this::isBeingRepaired)) {
            return;
        }
        Map<UUID, GroupInfo> ends = destinations.in(withAwaitedNodesUp(), conditions);
        for (IndexInfo index : state.indices().values()) {
            List<GroupInfo> ready = index.groups().stream()
                    .filter(group -> ends.containsKey(group.id())
                            && isAtRest(group)
                            && dataTakers.containsAll(group.readers())
                            && dataTakers.containsAll(ends.get(group.id()).planned()))
                    .sorted(Comparator.comparingInt(
                            group -> outside(ends.get(group.id()).planned(), group.planned())
                                    .size()))
                    .toList();
            if (!ready.isEmpty()) {
                Takers choice = takersOf(index);
                ready.forEach(group -> approach(group, ends.get(group.id()), choice));
            }
        }
    }

    /** The counts say little until such moves have ended. */
    private boolean isBeingRepaired(GroupInfo group) {
        return group.moving()
                && canMove(group)
                && !stalled.contains(group.id())
                && group.members().stream().anyMatch(node -> mustGo(group, node) && !isAwaited(node));
    }

    /** A restart or a zone's outage changes no layout. Only the groups that need those nodes wait. */
    private ClusterState withAwaitedNodesUp() {
        Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
        nodes.replaceAll((name, node) -> {
            boolean counts = node.up() || isAwaited(name) || (!gone.contains(name) && allReplicas.get(name) > 0);
            return new NodeInfo(name, "", "", "", node.zone(), counts, node.draining(), node.traits());
        });
        return state.withNodes(nodes);
    }

    private void approach(GroupInfo group, GroupInfo end, Takers choice) {
        List<String> newcomers = outside(end.planned(), group.planned());
        if (!newcomers.stream().allMatch(node -> choice.canTake(group, node))) {
            destinations.giveUp();
            return;
        }
        Learners learners = group.learners();
        newcomers.stream()
                .filter(to -> arrivals.haveRoomFor(group, to))
                .sorted(choice.replicas().lightestFirst())
                .flatMap(to -> end.target().contains(to)
                        ? outside(group.target(), end.target()).reversed().stream()
                                .filter(from -> Zones.relief(state, from, to, without(group.target(), from)) >= 0)
                                .map(from -> group.movingTo(replacing(group.target(), from, to)))
                        : outside(learners.target(), end.learners().target()).stream()
                                .map(from ->
                                        group.withLearners(learners.movingTo(replacing(learners.target(), from, to)))))
                .findFirst()
                .ifPresent(moved -> change(group, moved, choice));
    }

    static List<String> replacing(List<String> nodes, String from, String to) {
        return nodes.stream().map(node -> node.equals(from) ? to : node).toList();
    }

    static List<String> without(List<String> nodes, String left) {
        return outside(nodes, List.of(left));
    }

    private static List<String> outside(List<String> nodes, List<String> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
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
