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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalledIndicesTest {
    private final Random random = new Random(1);
    private ClusterState state = new ClusterState(
            1,
            IntStream.range(0, 12)
                    .mapToObj(i -> new NodeInfo("n" + i, "", "", "", "", true, false))
                    .collect(Collectors.toMap(NodeInfo::name, node -> node)),
            Map.of());
    private StalledIndices stalled = new StalledIndices(random);
    private Set<UUID> doubtful = Set.of();
    private Set<String> badDisks = Set.of();
    private int second;

    private List<GroupInfo> create(int count) {
        return create(count, 2);
    }

    private List<GroupInfo> create(int count, int replicas) {
        IndexSettings settings = new IndexSettings(count, replicas, 1);
        List<GroupInfo> groups = InitialPlacement.groups(state, settings, random);
        state = state.withIndex(new IndexInfo("i", new UUID(0, 1), 0, false, settings, Mapping.EMPTY, groups));
        return groups;
    }

    private ClusterState withFirst(int nodes) {
        return state.withNodes(state.nodes().values().stream()
                .filter(node -> Integer.parseInt(node.name().substring(1)) < nodes)
                .collect(Collectors.toMap(NodeInfo::name, node -> node)));
    }

    private void hang(int disks) {
        badDisks = IntStream.range(0, disks).mapToObj(i -> "n" + i).collect(Collectors.toSet());
    }

    private void start(GroupInfo group) {
        state = state.withChanges(List.of(new GroupChange(group, group.settledOn(group.target()))));
    }

    private List<GroupChange> replacementsWithin(int seconds) {
        List<GroupChange> all = new ArrayList<>();
        for (int end = second + seconds; second < end; second++) {
            List<GroupChange> changes = stalled.replacements(
                    state, doubtful, badDisks, Duration.ofSeconds(second).toNanos());
            state = state.withChanges(changes);
            all.addAll(changes);
        }
        return all;
    }

    @Test
    void eachAttemptGetsOtherNodesAndMoreTime() {
        List<String> first = create(1).getFirst().members();
        assertThat(replacementsWithin(15)).isEmpty();
        List<String> next = replacementsWithin(2).getFirst().to().members();
        assertThat(next).hasSize(3).doesNotContainAnyElementsOf(first);
        assertThat(replacementsWithin(29)).isEmpty();
        assertThat(replacementsWithin(2).getFirst().to().members())
                .doesNotContainAnyElementsOf(first)
                .doesNotContainAnyElementsOf(next);
    }

    @ParameterizedTest
    @CsvSource({"4,1", "4,4", "5,1", "5,5", "6,6"})
    void aSmallClusterGetsRoundAnyOneNodeWhileTheCreationWaits(int nodes, int groups) {
        ClusterState empty = withFirst(nodes);
        for (String bad : empty.nodes().keySet()) {
            state = empty;
            stalled = new StalledIndices(random);
            create(groups);
            for (int look = 0; look < 115; look++) {
                state.dataGroups().filter(group -> !group.isOn(bad)).toList().forEach(this::start);
                replacementsWithin(1);
            }
            assertThat(state.requireIndex("i").open()).as("without %s", bad).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"3,1,2,2", "3,1,1,2", "3,1,0,1", "3,1,5,2", "4,2,2,2", "5,1,2,3", "5,2,2,3"})
    void groupsSoonLeaveBadDisks(int nodes, int hung, int replicas, int voters) {
        state = withFirst(nodes);
        List<GroupInfo> stuck = create(nodes, replicas).stream()
                .filter(group -> IntStream.range(0, hung).anyMatch(i -> group.isOn("n" + i)))
                .toList();
        hang(hung);
        assertThat(replacementsWithin(3)).isEmpty();
        List<GroupChange> changes = replacementsWithin(1);
        assertThat(changes).map(GroupChange::from).isNotEmpty().isEqualTo(stuck);
        assertThat(changes).map(GroupChange::to).allSatisfy(group -> {
            assertThat(group.members()).hasSize(voters).doesNotContainAnyElementsOf(badDisks);
            assertThat(stuck).map(GroupInfo::id).doesNotContain(group.id());
        });
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,1", "3,2", "3,3", "5,3"})
    void butNotForOneDiskOrAMinority(int nodes, int hung) {
        state = withFirst(nodes);
        create(nodes);
        hang(hung);
        assertThat(replacementsWithin(10)).isEmpty();
    }

    @Test
    void aGroupThatMayHaveWritesStaysOnAHungDisk() {
        state = withFirst(3);
        List<GroupInfo> groups = create(3);
        start(groups.get(0));
        doubtful = Set.of(groups.get(1).id());
        hang(1);
        assertThat(replacementsWithin(10)).map(GroupChange::from).containsExactly(groups.get(2));
    }

    @Test
    void aStallThatAllDisksShareReplacesNothing() {
        state = withFirst(3);
        create(3);
        for (int disks : List.of(0, 1, 3, 3, 3, 3, 1, 0)) {
            hang(disks);
            assertThat(replacementsWithin(1)).isEmpty();
        }
    }

    @Test
    void disksThatStallInTurnDoNotKeepAnIndexStartingOver() {
        state = withFirst(3);
        create(1);
        int attempts = 0;
        for (int turn = 0; turn < 12; turn++) {
            badDisks =
                    Set.of(state.dataGroups().findAny().orElseThrow().members().getFirst());
            attempts += replacementsWithin(5).size();
        }
        assertThat(attempts).isBetween(1, 4);
    }

    @Test
    void nothingIsReplacedWhileGroupsGoOnStarting() {
        for (GroupInfo group : create(12)) {
            assertThat(replacementsWithin(14)).isEmpty();
            start(group);
        }
    }

    @Test
    void norWhenMostNodesAreInDoubt() {
        start(create(12).getFirst());
        assertThat(replacementsWithin(120)).isEmpty();
    }

    @Test
    void norAGroupWhoseStartTheMetadataMayHaveForgotten() {
        doubtful = Set.of(create(1).getFirst().id());
        assertThat(replacementsWithin(120)).isEmpty();
    }

    @Test
    void norOntoNodesThatCanRunNoMoreGroups() {
        NodeTraits small = new NodeTraits(4, true, true, 1);
        state = state.withNodes(state.nodes().keySet().stream()
                .collect(Collectors.toMap(
                        name -> name, name -> new NodeInfo(name, "", "", "", "", true, false, small))));
        create(4).stream().skip(1).forEach(this::start);
        replacementsWithin(120);
        assertThat(state.dataGroups().flatMap(group -> group.planned().stream()))
                .doesNotHaveDuplicates();
    }
}
