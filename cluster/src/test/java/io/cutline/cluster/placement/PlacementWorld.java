package io.cutline.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A cluster's state, the events that change it, and the planner at work on it. Every plan is checked as it is made. */
final class PlacementWorld {
    final RandomGenerator random;
    final Set<String> gone = new TreeSet<>();
    final Set<String> longGone = new TreeSet<>();
    Destinations destinations = new Destinations();
    /** How many replicas of indices have been sent to a node. */
    int copies;

    ClusterState state = new ClusterState(
            1, Map.of(), Map.of(), ClusterState.EMPTY.metadata().settledOn(List.of("n0")));

    PlacementWorld(RandomGenerator random, int nodes) {
        this.random = random;
        IntStream.range(0, nodes).forEach(_ -> addNode());
    }

    void addNode() {
        put(new NodeInfo("n" + state.nodes().size(), "", "", "", "", true, false));
    }

    void put(NodeInfo node) {
        Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
        nodes.put(node.name(), node);
        state = state.withNodes(nodes);
    }

    void bringUp(NodeInfo node) {
        gone.remove(node.name());
        longGone.remove(node.name());
        put(new NodeInfo(node.name(), "", "", "", node.zone(), true, node.draining(), node.traits()));
    }

    void lose(String node) {
        put(state.nodes().get(node).asDown());
        gone.add(node);
    }

    List<String> inZone(String zone) {
        return state.nodes().keySet().stream()
                .filter(node -> state.zoneOf(node).equals(zone))
                .toList();
    }

    /** Adds nodes of eight cores, to each of so many zones in turn. */
    void growTo(int nodes, int zones) {
        for (int i = state.nodes().size(); i < nodes; i++) {
            put(new NodeInfo("n" + i, "", "", "", "z" + i % zones, true, false, new NodeTraits(8, true, true)));
        }
    }

    Outages outages() {
        return new Outages(Outages.zonesMostlyDown(state, longGone), longGone);
    }

    void createIndex(int shards, int replicas) {
        createIndex(new IndexSettings(shards, replicas, 1));
    }

    void createIndex(IndexSettings settings) {
        if (!InitialPlacement.takers(state).isEmpty()) {
            state = state.withIndex(new IndexInfo(
                    "i" + state.indices().size(),
                    new UUID(0, 0),
                    0,
                    false,
                    settings,
                    Mapping.EMPTY,
                    InitialPlacement.groups(state, settings, random)));
        }
    }

    void setReplicas(IndexInfo index, int replicas) {
        state = state.withIndex(index.withSettings(index.settings().withReplicas(replicas)));
    }

    void upset() {
        NodeInfo node = state.nodes().get("n" + random.nextInt(state.nodes().size()));
        switch (random.nextInt(14)) {
            case 0 -> addNode();
            case 1, 2 -> createIndex(random.nextInt(1, random.nextBoolean() ? 4 : 500), random.nextInt(3));
            case 3 -> put(node.asDown());
            case 4 -> {
                put(node.asDown());
                gone.add(node.name());
            }
            case 5 -> put(node.withDraining(!node.draining()));
            case 6, 7, 8, 9 -> bringUp(node);
            default -> {}
        }
    }

    List<GroupChange> plan() {
        List<GroupChange> changes = PlacementPlanner.plan(
                state,
                new PlacementPlanner.Conditions(gone, outages(), Set.of(), false, Map.of(), Set.of(), Disks.SOUND),
                destinations,
                random);
        assertThat(changes).extracting(GroupChange::from).doesNotHaveDuplicates();
        changes.forEach(change -> assertSafe(change.from(), change.to()));
        NodeCounts arrivals = NodeCounts.of(changes.stream()
                .filter(change -> change.from().started() && change.from().shardCount() > 0)
                .flatMap(change -> change.to().planned().stream()
                        .filter(node -> !change.from().hosts().contains(node))));
        assertThat(state.nodes().keySet())
                .allMatch(node -> arrivals.get(node) <= PlacementPlanner.MAX_ARRIVALS_PER_NODE);
        copies += arrivals.sum(List.copyOf(state.nodes().keySet()));
        state = state.withChanges(changes);
        return changes;
    }

    void assertSafe(GroupInfo from, GroupInfo to) {
        assertThat(to.target()).isNotEmpty().doesNotHaveDuplicates();
        assertThat(to.learners().target()).doesNotHaveDuplicates().noneMatch(to.voterHosts()::contains);
        assertThat(InitialPlacement.takers(state))
                .containsAll(to.planned().stream()
                        .filter(node -> !from.hosts().contains(node))
                        .toList());
        if (from.started()) {
            assertThat(to.id()).isEqualTo(from.id());
            assertThat(to.members()).containsExactlyInAnyOrderElementsOf(from.members());
            assertThat(to.voterHosts())
                    .as("only a group's leader may let a replica go")
                    .containsAll(from.voterHosts());
            assertThat(to.learners().members()).isEqualTo(from.learners().members());
            if (from.shardCount() > 0 && to.target().size() < from.members().size()) {
                assertShrinksSafely(from, to);
            } else {
                long kept =
                        from.members().stream().filter(node -> !isDrained(node)).count();
                assertThat(to.target()).hasSizeGreaterThanOrEqualTo((int) Math.min(kept, 3));
            }
            if (from.target().size() == 1 && from.members().size() > 1) {
                assertThat(to.target())
                        .as("a move to one voter is never given up")
                        .hasSize(1);
            }
        } else {
            assertThat(to.id()).isNotEqualTo(from.id());
        }
    }

    /** Only the metadata can have a voter on such a node. */
    boolean isDrained(String node) {
        return state.nodes().get(node).draining() && state.dataGroups().noneMatch(group -> group.isOn(node));
    }

    void assertShrinksSafely(GroupInfo from, GroupInfo to) {
        assertThat(to.target()).hasSize(from.members().size() - 1);
        if (to.target().size() < from.target().size()) {
            assertThat(from.learners().hosts()).as("learners go first").isEmpty();
            assertThat(state.indices().values())
                    .anyMatch(index -> index.groups().contains(from)
                            && index.settings().voters() <= to.target().size());
        }
    }

    /** A move can end when a majority of the members, and all the newcomers, are up. */
    void finishMoves(double chance) {
        state = state.withChanges(state.groups()
                .filter(group -> group.members().stream().filter(state::isUp).count() * 2
                        > group.members().size())
                .filter(group -> group.target().stream()
                        .allMatch(node -> state.isUp(node)
                                || (group.started() && group.members().contains(node))))
                .filter(_ -> random.nextDouble() < chance)
                .map(group -> new GroupChange(group, group.settledOn(group.target())))
                .toList());
        state = state.withChanges(state.dataGroups()
                .filter(group ->
                        group.started() && !group.moving() && group.learners().moving())
                .filter(group -> group.learners().arrivals().stream().allMatch(state::isUp))
                .filter(_ -> random.nextDouble() < chance)
                .map(group -> new GroupChange(
                        group, group.withLearners(group.learners().settled())))
                .toList());
    }

    void calmDown() {
        state.nodes().values().forEach(this::bringUp);
        while (InitialPlacement.takers(state).size() < 3) {
            addNode();
        }
        settle();
    }

    long sets() {
        return state.dataGroups()
                .map(group -> Set.copyOf(group.members()))
                .distinct()
                .count();
    }

    void settle() {
        int rounds = 0;
        do {
            finishMoves(1);
            assertThat(++rounds).as("rounds of planning").isLessThan(500);
        } while (!plan().isEmpty());
    }

    void assertRepaired() {
        List<String> takers = InitialPlacement.takers(state);
        assertThat(state.groups())
                .allMatch(group -> group.started()
                        && !group.moving()
                        && !group.learners().moving()
                        && takers.containsAll(group.readers()));
        assertThat(state.metadata().members()).hasSize(InitialPlacement.votersAmong(takers.size()));
        for (IndexInfo index : state.indices().values()) {
            assertThat(index.groups())
                    .allMatch(group -> group.members().size()
                                    == index.settings().voters()
                            && group.readers().size()
                                    == Math.min(takers.size(), index.settings().replicas() + 1));
        }
    }

    void assertRepairedAndEven() {
        assertRepaired();
        for (IndexInfo index : state.indices().values()) {
            assertThat(gap(NodeCounts.replicas(index.groups().stream())))
                    .as("replicas of " + index.name())
                    .isLessThanOrEqualTo(1);
            NodeCounts leaders = NodeCounts.leaders(index.groups().stream());
            assertThat(index.groups())
                    .as("no leader has two groups more than its follower")
                    .allMatch(group -> group.members().stream()
                            .allMatch(node -> leaders.get(group.target().getFirst()) - leaders.get(node) <= 1));
        }
        assertThat(gap(NodeCounts.replicas(state.dataGroups())))
                .as("all replicas")
                .isLessThanOrEqualTo(1);
    }

    int gap(NodeCounts tally) {
        List<Integer> counts =
                InitialPlacement.takers(state).stream().map(tally::get).toList();
        return Collections.max(counts) - Collections.min(counts);
    }
}
