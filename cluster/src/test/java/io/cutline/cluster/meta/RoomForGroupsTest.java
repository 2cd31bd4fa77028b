package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.raft.GroupRoom;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is given no more groups than it can run. */
class RoomForGroupsTest {
    @ParameterizedTest
    @CsvSource({
        "15, 2048, 100000, 262144, 100000, 3000",
        "2, 2048, 100000, 262144, 100000, 400",
        "15, 256, 100000, 262144, 100000, 512",
        "15, 2048, 4000, 262144, 100000, 200",
        "15, 2048, 100000, 65530, 100000, 1638",
        "15, 2048, 100000, 262144, 3072, 512"
    })
    void whatANodeHasLeastOfDecides(int cores, long heapMegabytes, int threads, int maps, int files, int groups) {
        assertThat(new GroupRoom(cores, heapMegabytes << 20, threads, maps, files).mostGroups())
                .isEqualTo(groups);
    }

    @Test
    void anIndexIsRefusedIfItsGroupsDoNotFitBesideTheOthers() {
        ClusterState state = twoNodesWithRoomFor(10);
        state = state.withIndex(index(state, "a", 16));
        ClusterState nearlyFull = state;

        IndexRules.checkRoomForGroups(nearlyFull, index(nearlyFull, "b", 4));
        assertThatThrownBy(() -> IndexRules.checkRoomForGroups(nearlyFull, index(nearlyFull, "b", 6)))
                .hasMessageContainingAll("would hold 11 groups", "can run 10", "number_of_groups");
    }

    @Test
    void indicesThatAreCreatedTogetherCountTogether() {
        ClusterState state = twoNodesWithRoomFor(10);
        MetadataRoom room = new MetadataRoom(1L << 30);

        assertThat(room.admit(UUID.randomUUID(), new Command.CreateIndex(index(state, "a", 16)), () -> state))
                .isEmpty();
        assertThat(room.admit(UUID.randomUUID(), new Command.CreateIndex(index(state, "b", 6)), () -> state))
                .get()
                .asString()
                .contains("would hold 11 groups");
        assertThat(room.admit(UUID.randomUUID(), new Command.CreateIndex(index(state, "c", 4)), () -> state))
                .isEmpty();
    }

    @Test
    void moreReplicasAreRefusedIfTheyDoNotFit() {
        ClusterState state = twoNodesWithRoomFor(10);

        IndexRules.checkRoomForGroups(state.withIndex(index(state, "a", 10)), "a", 1);
        assertThatThrownBy(() -> IndexRules.checkRoomForGroups(state.withIndex(index(state, "a", 11)), "a", 1))
                .hasMessageContainingAll("would hold 22 groups", "can run 20");
    }

    @Test
    void aNodeOfAnEarlierBuildNamesNoLimit() {
        ClusterState state = twoNodesWithRoomFor(0);

        IndexRules.checkRoomForGroups(state, index(state, "a", 4000));
    }

    private static ClusterState twoNodesWithRoomFor(int groups) {
        Map<String, NodeInfo> nodes = Stream.of("n0", "n1")
                .map(name -> new NodeInfo(name, "", "", "", "", true, false, new NodeTraits(1, true, true, groups)))
                .collect(Collectors.toMap(NodeInfo::name, node -> node));
        return ClusterState.EMPTY.withNodes(nodes);
    }

    private static IndexInfo index(ClusterState state, String name, int groups) {
        IndexSettings settings = new IndexSettings(groups, 0, 1, groups);
        return new IndexInfo(
                name,
                UUID.randomUUID(),
                0,
                false,
                settings,
                Mapping.EMPTY,
                InitialPlacement.groups(state, settings, new SplittableRandom(1)));
    }
}
