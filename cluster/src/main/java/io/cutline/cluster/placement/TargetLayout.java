package io.cutline.cluster.placement;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Learners;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out where every group should end up, by moving groups on paper:
 *
 * <ol>
 *   <li>Each group goes to the {@link ReplicaSet} that holds most of it.
 *   <li>Whole groups go from heavy sets to light ones.
 *   <li>Single replicas move, where sets cannot even out the nodes: among unequal zones, and for indices with learners or no replicas.
 * </ol>
 *
 * Steps 2 and 3 make only moves that improve the {@link Spread} or the zones, so they end.
 */
final class TargetLayout {
    private final ClusterState state;
    private final PlacementPlanner.Conditions conditions;
    private final Set<String> nodes;
    private final NodeCounts overall;
    private final Rooms rooms;
    /** Smallest first, since those are the first to leave their sets in step 3. */
    private final List<Draft> drafts;

    private TargetLayout(ClusterState state, PlacementPlanner.Conditions conditions) {
        this.state = state;
        this.conditions = conditions;
        nodes = Set.copyOf(InitialPlacement.dataTakers(state));
        overall = NodeCounts.replicas(state.dataGroups());
        rooms = new Rooms(state, conditions.rooms());
        drafts = state.indices().values().stream()
                .sorted(Comparator.comparingInt(index -> index.settings().shards()))
                .map(Draft::new)
                .toList();
    }

    /**
     * The groups that should move, each as it will be then. None, unless the nodes are uneven or fewer of them would share data.
     * So whoever follows these layouts comes to rest.
     *
     * @param state in which the nodes that are waited for are up
     * @param sets by the number of replicas in a group. Empty to move single replicas only
     */
    static Map<UUID, GroupInfo> of(
            ClusterState state, PlacementPlanner.Conditions conditions, Map<Integer, List<ReplicaSet>> sets) {
        TargetLayout layout = new TargetLayout(state, conditions);
        long pairsBefore = layout.pairs();
        layout.arrange(sets);
        boolean gains =
                layout.pairs() < pairsBefore || inAny(new TargetLayout(state, conditions).drafts, Draft::evenNodes);
        return gains ? layout.moved() : Map.of();
    }

    private void arrange(Map<Integer, List<ReplicaSet>> sets) {
        Function<Draft, List<ReplicaSet>> setsOf = draft -> sets.getOrDefault(draft.width, List.of());
        drafts.forEach(draft -> draft.gather(setsOf.apply(draft)));
        // The largest go first, so that the others move only as far as is then needed.
        untilStable(drafts.reversed(), draft -> draft.evenSets(setsOf.apply(draft)));
        untilStable(drafts, Draft::evenNodes);
    }

    private static void untilStable(List<Draft> drafts, Predicate<Draft> step) {
        boolean changed = true;
        while (changed) {
            changed = inAny(drafts, step);
        }
    }

    /** Takes the step in every index, and says whether it changed any. */
    private static boolean inAny(List<Draft> drafts, Predicate<Draft> step) {
        boolean changed = false;
        for (Draft draft : drafts) {
            changed |= step.test(draft);
        }
        return changed;
    }

    /** How scattered the groups are: the pairs of nodes that vote in a group together, for each index and for all. */
    private long pairs() {
        long count = 0;
        Set<List<String>> all = new HashSet<>();
        for (Draft draft : drafts) {
            Set<List<String>> pairs = new HashSet<>();
            for (GroupInfo group : draft.groups) {
                group.target()
                        .forEach(one -> group.target().stream()
                                .filter(other -> one.compareTo(other) < 0)
                                .forEach(other -> pairs.add(List.of(one, other))));
            }
            count += pairs.size();
            all.addAll(pairs);
        }
        return count + all.size();
    }

    private Map<UUID, GroupInfo> moved() {
        Map<UUID, GroupInfo> moved = new HashMap<>();
        for (Draft draft : drafts) {
            for (int i = 0; i < draft.groups.size(); i++) {
                if (draft.copiesFor(i, draft.groups.get(i).planned()) > 0) {
                    moved.put(draft.groups.get(i).id(), draft.groups.get(i));
                }
            }
        }
        return moved;
    }

    private static GroupInfo settled(GroupInfo group) {
        GroupInfo voting = group.settledOn(group.target());
        return voting.withLearners(voting.learners().settled());
    }

    /** One index's groups, as they are on paper. Each is known by its position. */
    private final class Draft {
        private final List<GroupInfo> originals;
        private final List<GroupInfo> groups;
        private final int width;
        private final Takers takers;
        private final Spread spread;

        /** What a group would gain by going to these nodes, and how many more replicas must be copied for that. */
        private record Option(int group, List<String> nodes, Spread.Gain gain, int copies) {}

        Draft(IndexInfo index) {
            originals = index.groups();
            groups = originals.stream().map(TargetLayout::settled).collect(Collectors.toCollection(ArrayList::new));
            width = index.settings().replicas() + 1;
            spread = Spread.ofReplicas(state, index, overall, nodes.size());
            takers = new Takers(state, spread, Arrivals.unlimited(), rooms, conditions.disks(), Map.of());
        }

        /** Others are left to the repairs. */
        private boolean isMovable(GroupInfo group) {
            return nodes.containsAll(group.planned());
        }

        private boolean belongsOnSet(GroupInfo group) {
            return isMovable(group)
                    && group.target().size() == width
                    && group.planned().size() == width;
        }

        private int copiesFor(int group, List<String> to) {
            List<String> now = originals.get(group).planned();
            return (int) to.stream().filter(node -> !now.contains(node)).count();
        }

        private void put(int group, GroupInfo moved) {
            takers.retarget(groups.get(group), moved);
            groups.set(group, moved);
        }

        /** Whether the group may lie on these nodes instead. */
        private boolean allows(int group, List<String> to) {
            GroupInfo now = groups.get(group);
            return Zones.crowding(state, to) <= Zones.crowding(state, now.target())
                    && to.stream().allMatch(node -> now.isOn(node) || takers.welcomes(now, node));
        }

        void gather(List<ReplicaSet> sets) {
            Map<String, Integer> placeOfItsSet = new HashMap<>();
            IntStream.range(0, sets.size())
                    .forEach(place -> sets.get(place).nodes().forEach(node -> placeOfItsSet.put(node, place)));
            for (int i = 0; i < groups.size() && !sets.isEmpty(); i++) {
                GroupInfo now = groups.get(i);
                int group = i;
                if (belongsOnSet(now)) {
                    Comparator<String> preferred = Comparator.<String, Boolean>comparing(node -> !now.isOn(node))
                            .thenComparing(spread.lightestFirst());
                    now.planned().stream()
                            .flatMap(node -> Stream.ofNullable(placeOfItsSet.get(node)))
                            .sorted()
                            .distinct()
                            .map(sets::get)
                            .map(set -> Zones.spreadOut(state, set.nodes(), width, preferred))
                            .filter(to -> allows(group, to))
                            .min(Comparator.<List<String>>comparingInt(to -> copiesFor(group, to))
                                    .thenComparing(spread.lightestSetFirst()))
                            .ifPresent(to -> put(group, now.settledOn(to)));
                }
            }
        }

        /** Moves whole groups to the lightest set, and replicas within a set that has nodes to spare. Says whether any moved. */
        boolean evenSets(List<ReplicaSet> sets) {
            List<ReplicaSet> wide =
                    sets.stream().filter(set -> set.nodes().size() > width).toList();
            boolean changed = false;
            while (take(wide.stream().flatMap(this::withinSet)) || take(toLightest(sets))) {
                changed = true;
            }
            return changed;
        }

        private boolean take(Stream<Option> options) {
            Optional<Option> best = options.filter(option -> allows(option.group, option.nodes))
                    .min(Comparator.comparingInt(Option::copies).thenComparing(Option::gain, Spread.MOST_GAIN_FIRST));
            best.ifPresent(option -> put(option.group, groups.get(option.group).settledOn(option.nodes)));
            return best.isPresent();
        }

        private Stream<Option> toLightest(List<ReplicaSet> sets) {
            Comparator<String> preferred = Comparator.<String, Boolean>comparing(node -> !takers.isWilling(node))
                    .thenComparing(spread.lightestFirst());
            List<Option> options = new ArrayList<>();
            sets.stream()
                    .map(set -> Zones.spreadOut(state, set.nodes(), width, preferred))
                    .filter(to -> to.stream().allMatch(takers::isWilling))
                    .min(spread.lightestSetFirst())
                    .ifPresent(to -> {
                        for (int group = 0; group < groups.size(); group++) {
                            offer(group, to, options);
                        }
                    });
            return options.stream();
        }

        private Stream<Option> withinSet(ReplicaSet set) {
            List<Option> options = new ArrayList<>();
            for (int group = 0; group < groups.size(); group++) {
                List<String> now = groups.get(group).target();
                if (set.nodes().containsAll(now)) {
                    for (String from : now) {
                        for (String to : set.nodes()) {
                            if (!now.contains(to)) {
                                offer(group, PlacementPlanner.replacing(now, from, to), options);
                            }
                        }
                    }
                }
            }
            return options.stream();
        }

        private void offer(int group, List<String> to, List<Option> options) {
            GroupInfo now = groups.get(group);
            if (belongsOnSet(now)) {
                spread.gainOfMoving(now.target(), to)
                        .ifPresent(gain -> options.add(
                                new Option(group, to, gain, copiesFor(group, to) - copiesFor(group, now.target()))));
            }
        }

        /** Moves at most one replica of each group, and says whether it moved any. */
        boolean evenNodes() {
            takers.noteOtherMoves();
            boolean changed = false;
            for (int group = 0; group < groups.size(); group++) {
                GroupInfo now = groups.get(group);
                GroupInfo original = originals.get(group);
                if (isMovable(now)) {
                    // Among equals the last goes, since the first leads.
                    Optional<GroupInfo> moved = now.planned().reversed().stream()
                            .sorted(spread.lightestFirst().reversed())
                            .flatMap(from -> improvement(now, from).stream())
                            .filter(to -> keepsRoles(original, to))
                            .findFirst();
                    if (moved.isPresent()) {
                        put(group, settled(moved.get()));
                        changed = true;
                    }
                }
            }
            return changed;
        }

        /** A voter and a learner cannot trade places one step at a time. The next layout goes on from this one. */
        private static boolean keepsRoles(GroupInfo original, GroupInfo moved) {
            return moved.target().stream().noneMatch(original.learners().target()::contains)
                    && moved.learners().target().stream().noneMatch(original.target()::contains);
        }

        /** For voters, zones come before load. No move crowds a zone more, so moves still come to an end. */
        private Optional<GroupInfo> improvement(GroupInfo group, String from) {
            Learners learners = group.learners();
            if (learners.target().contains(from)) {
                return takers.bestLearner(group, learners.target())
                        .filter(takers::isWilling)
                        .filter(to -> spread.improvesByMoving(from, to))
                        .map(to -> group.withLearners(
                                learners.movingTo(PlacementPlanner.replacing(learners.target(), from, to))));
            }
            List<String> staying = PlacementPlanner.without(group.target(), from);
            ToIntFunction<String> relief = to -> Zones.relief(state, from, to, staying);
            return takers.best(group, staying)
                    .filter(takers::isWilling)
                    .filter(to -> relief.applyAsInt(to) > 0
                            || (relief.applyAsInt(to) == 0 && spread.improvesByMoving(from, to)))
                    .map(to -> group.movingTo(PlacementPlanner.replacing(group.target(), from, to)));
        }
    }
}
