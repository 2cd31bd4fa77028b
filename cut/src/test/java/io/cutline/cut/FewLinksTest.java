package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 6 for a node that is cut off from all its peers but one. With that one it is a majority, so it keeps its lead. */
class FewLinksTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 16, 30})
    void cutsGoOnWhenTheAssemblerReachesOneVoterOnly(int nodes) {
        CutWorld world = busyWorld(nodes, new int[] {nodes - 5, nodes - 4}, new int[] {nodes - 3});
        List<String> voters = world.metadata.members();
        assertCutsGoOn(world, voters.get(0), voters.get(1));
    }

    /** The leader shares groups with more nodes than are asked about it at one time. */
    @ParameterizedTest
    @ValueSource(ints = {10, 16, 17, 45})
    void andWhenALeaderReachesOneFollowerOnly(int nodes) {
        CutWorld world = busyWorld(nodes, new int[] {nodes - 5}, new int[] {nodes - 3});
        String leader = world.nodes.get(nodes - 3);
        String follower = world.nodes.get(nodes - 5);
        world.groups.getFirst().log().elect(leader, follower);
        // An index that never opens gives the leader fellows that are listed before the follower.
        List<GroupInfo> groups = IntStream.range(0, nodes - 5)
                .mapToObj(shard ->
                        GroupInfo.unstarted(new UUID(2, shard), shard, 1, List.of(leader, world.nodes.get(shard))))
                .toList();
        world.state = world.state.withIndex(new IndexInfo(
                "0", new UUID(2, 0), 0, false, new IndexSettings(groups.size(), 1, 100), Mapping.EMPTY, groups));
        assertCutsGoOn(world, leader, follower);
    }

    private static CutWorld busyWorld(int nodes, int[] groupsOfA, int[] groupsOfB) {
        CutWorld world =
                new CutWorld(1, CutWorld.Bug.NONE, new CutWorld.Shape(nodes, Tree.DEFAULT, groupsOfA, groupsOfB));
        world.keepWriting();
        return world;
    }

    private static void assertCutsGoOn(CutWorld world, String victim, String reached) {
        world.sim.run(Duration.ofSeconds(3));
        List<String> others =
                world.nodes.stream().filter(node -> !node.equals(victim)).toList();
        world.sim
                .network()
                .isolate(
                        victim,
                        others.stream().filter(node -> !node.equals(reached)).toList());
        assertThat(SlowNodeTest.oldestCut(world, others, Duration.ofSeconds(20)))
                .isLessThan(Duration.ofSeconds(5));
    }
}
