package io.cutline.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.DiskRoom;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomsTest {
    private static final long GB = 1L << 30;
    private static final String LOST = "n8";

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, NodeInfo> nodes = new TreeMap<>();
    private final Map<String, DiskRoom> rooms = new TreeMap<>();
    private final Map<String, Set<UUID>> failing = new TreeMap<>();
    private final Destinations destinations = new Destinations();
    private ClusterState state;

    @Test
    void replicasAreRebuiltOnlyWhereTheyFitHoweverOldTheReportsAre() {
        createNineNodesWithSixReplicasEach();
        nodes.put(LOST, nodes.get(LOST).asDown());
        state = state.withNodes(nodes);
        List<String> twins = replicasOn(LOST).getFirst().members();
        String roomy = nodes.keySet().stream()
                .filter(node -> !twins.contains(node))
                .findFirst()
                .orElseThrow();

        nodes.keySet().forEach(node -> report(node, GB));
        settle();
        assertThat(replicasOn(LOST)).hasSize(6);

        report(roomy, 7 * GB);
        settle();
        assertThat(replicasOn(LOST)).hasSize(3);
        assertThat(replicasOn(roomy)).hasSize(9);

        nodes.keySet().forEach(node -> report(node, 100 * GB));
        assertThat(Rooms.thatMatter(rooms)).isEmpty();
        settle();
        assertThat(replicasOn(LOST)).isEmpty();
    }

    @Test
    void aNewNodesShareEndsAtItsLimitOnGroups() {
        createNineNodesWithSixReplicasEach();
        nodes.put(LOST, nodes.get(LOST).asDown());
        limit("small", 2);
        settle();
        assertThat(replicasOn("small")).hasSize(2);
        assertThat(replicasOn(LOST)).isEmpty();
    }

    @Test
    void aRebuildPassesTheLimitsByHalfAtMost() {
        createNineNodesWithSixReplicasEach();
        List.copyOf(nodes.keySet()).forEach(node -> limit(node, 4));
        nodes.put(LOST, nodes.get(LOST).asDown());
        limit("small", 2);
        settle();
        assertThat(replicasOn("small")).hasSize(3);
        assertThat(replicasOn(LOST)).hasSize(3);
    }

    @Test
    void aNewIndexKeepsOffFullDisksAsFarAsItCanAndIsNotMovedThere() {
        createNineNodesWithSixReplicasEach();
        nodes.keySet().forEach(node -> report(node, 100 * GB));
        report("n1", GB);
        report("n2", -1);
        assertThat(InitialPlacement.groups(state, new IndexSettings(9, 7, 1), Rooms.low(rooms), random))
                .allMatch(group -> group.planned().size() == 8 && !group.isOn("n2"));

        var settings = new IndexSettings(18, 2, 1, 18);
        List<GroupInfo> groups = InitialPlacement.groups(state, settings, Rooms.low(rooms), random);
        state = state.withIndex(new IndexInfo("new", new UUID(0, 1), 0, false, settings, Mapping.EMPTY, groups));
        finishMoves();
        settle();
        assertThat(state.requireIndex("new").groups()).noneMatch(group -> group.isOn("n1") || group.isOn("n2"));
    }

    @Test
    void aReplicaThatKeepsFailingMovesOnlyToWhereNoneHas() {
        createNineNodesWithSixReplicasEach();
        settle();
        UUID sick = replicasOn("n0").getFirst().id();
        nodes.keySet().forEach(node -> failing.put(node, node.equals("n0") ? Set.of(sick) : Set.of()));
        settle();
        assertThat(replicasOn("n0")).extracting(GroupInfo::id).contains(sick);

        failing.keySet().retainAll(Set.of("n0"));
        int before = replicasOn("n0").size();
        settle();
        assertThat(replicasOn("n0"))
                .extracting(GroupInfo::id)
                .doesNotContain(sick)
                .hasSizeLessThan(before);
    }

    @Test
    void aMoveWhoseNewcomerKeepsFailingIsCalledOff() {
        createNineNodesWithSixReplicasEach();
        settle();
        limit("sick", 100);
        GroupInfo group = replicasOn("n0").getFirst();
        List<String> target =
                List.of("sick", group.members().get(1), group.members().get(2));
        state = state.withChanges(List.of(new GroupChange(group, group.movingTo(target))));
        failing.put("sick", Set.of(group.id()));
        settle();
        assertThat(replicasOn("sick")).isEmpty();
    }

    private void limit(String node, int groups) {
        nodes.put(node, new NodeInfo(node, "", "", "", "", true, false, new NodeTraits(4, true, true, groups)));
        state = state.withNodes(nodes);
    }

    @Test
    void aNodeReportsItsLargeReplicasAndCountsItsSavedJoinIndicesAsRoom(@TempDir Path root) throws IOException {
        try (DataFolder folder = DataFolder.open(root, "n0")) {
            UUID large = UUID.randomUUID();
            createSparse(folder.replica(large).path().resolve("0/segment"), GB);
            createSparse(folder.replica(UUID.randomUUID()).path().resolve("0/segment"), 1000);
            long spareBefore = DiskRoom.of(folder).orElseThrow().spareBytes();
            createSparse(folder.joinIndices().resolve("index/slab"), 1000 * GB);

            DiskRoom room = DiskRoom.of(folder).orElseThrow();
            assertThat(room.replicaBytes()).isEqualTo(Map.of(large, GB));
            assertThat(room.spareBytes()).isGreaterThan(spareBefore + 500 * GB);
        }
    }

    private static void createSparse(Path file, long bytes) throws IOException {
        Files.createDirectories(file.getParent());
        try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(bytes);
        }
    }

    private void createNineNodesWithSixReplicasEach() {
        for (int i = 0; i < 9; i++) {
            nodes.put("n" + i, new NodeInfo("n" + i, "", "", "", "", true, false));
        }
        state = ClusterState.EMPTY.withNodes(nodes);
        var settings = new IndexSettings(90, 2, 1, 18);
        List<GroupInfo> groups = InitialPlacement.groups(state, settings, random);
        state = state.withIndex(new IndexInfo("orders", new UUID(0, 0), 0, false, settings, Mapping.EMPTY, groups));
        finishMoves();
    }

    private List<GroupInfo> replicasOn(String node) {
        return state.dataGroups()
                .filter(group -> group.members().contains(node))
                .toList();
    }

    /** Every replica takes 2 GB. */
    private void report(String node, long spareBytes) {
        rooms.put(
                node,
                new DiskRoom(
                        spareBytes, replicasOn(node).stream().collect(Collectors.toMap(GroupInfo::id, _ -> 2 * GB))));
    }

    private void settle() {
        var conditions = new PlacementPlanner.Conditions(
                Set.of(LOST),
                Outages.NONE,
                Set.of(),
                false,
                Rooms.thatMatter(rooms),
                Set.of(),
                new Disks(Rooms.low(rooms), failing));
        for (int round = 0; round < 20; round++) {
            state = state.withChanges(PlacementPlanner.plan(state, conditions, destinations, random));
            finishMoves();
        }
    }

    private void finishMoves() {
        state = state.withChanges(state.dataGroups()
                .map(group -> new GroupChange(group, group.settledOn(group.target())))
                .toList());
    }
}
