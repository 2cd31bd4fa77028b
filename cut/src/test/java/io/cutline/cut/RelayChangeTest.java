package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A relay that was passed over takes its branch back. Wherever in a round that falls, no round is lost, which would age cuts by 100 ms. */
class RelayChangeTest {
    @Test
    void aRelayThatTakesItsBranchBackCostsNoCut() {
        assertThat(IntStream.range(0, 8).mapToObj(RelayChangeTest::oldestCutAsARelayReturns))
                .allMatch(age -> age.toMillis() < 420);
    }

    private static Duration oldestCutAsARelayReturns(int step) {
        Tree tree = new Tree(16);
        CutWorld world =
                new CutWorld(1, CutWorld.Bug.NONE, new CutWorld.Shape(18, tree, new int[] {14}, new int[] {3}));
        String head = tree.branches(world.nodes).getLast().head();
        // So that a closing takes a good part of each round.
        world.sim.network().slowDown(world.nodes.get(5), Duration.ofMillis(40));
        world.keepWriting();
        world.sim.run(Duration.ofSeconds(3));
        world.node(head).pause();
        world.sim.run(Duration.ofMillis(2000 + 12L * step));
        world.node(head).resume();
        world.sim.run(Duration.ofSeconds(1));
        return SlowNodeTest.oldestCut(world, SlowNodeTest.allBut(world, head), Duration.ofSeconds(12));
    }
}
