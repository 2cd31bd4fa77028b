package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.NodeTraits;
import io.cutline.net.relay.Tree;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small nodes of which so many keep stalling that every round meets a stall. See journal/five-hundred-nodes.md. */
class CrowdedHostsTest {
    private static final int NODES = 45;
    private static final int STEADY = 5;

    @Test
    void cutsKeepComing() {
        var shape = new CutWorld.Shape(
                NODES,
                new Tree(8),
                IntStream.range(STEADY, NODES - 3).toArray(),
                new int[] {0},
                new int[0],
                new NodeTraits(1, true, true));
        CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, shape);
        world.every(Duration.ofMillis(3), () -> world.write(world.pick(world.groups)));
        world.sim.run(Duration.ofSeconds(3));
        world.nodes.subList(STEADY, NODES).forEach(node -> keepStalling(world, world.node(node)));

        assertThat(oldestCut(world, world.nodes.subList(0, STEADY), Duration.ofSeconds(30)))
                .isLessThan(Duration.ofSeconds(4));
    }

    private static void keepStalling(CutWorld world, SimNode node) {
        Duration running = Duration.ofMillis(world.sim.random().nextLong(1200));
        Duration stalled = Duration.ofMillis(world.sim.random().nextLong(400));
        world.sim.after(running, () -> {
            node.pause();
            world.sim.after(stalled, () -> {
                node.resume();
                keepStalling(world, node);
            });
        });
    }
}
