package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.allBut;
import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 6 for indices a and b, while a slow node has the only copy of index c. That it cannot lose, as it does its other leads. */
class SlowLoneShardTest {
    private static void assertCutsGoOn(int delayMillis, boolean written) {
        for (int victim = 0; victim < CutWorld.Shape.FLAT.nodes(); victim++) {
            CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT.withLoneShardsOn(victim));
            List<CutWorld.Group> busy = world.groups.subList(0, world.groups.size() - (written ? 0 : 1));
            world.every(Duration.ofMillis(8), () -> world.write(world.pick(busy)));
            world.sim.run(Duration.ofSeconds(3));
            String slow = world.nodes.get(victim);
            world.sim.network().slowDown(slow, Duration.ofMillis(delayMillis));
            assertThat(oldestCut(world, allBut(world, slow), Duration.ofSeconds(20)))
                    .as(slow)
                    .isLessThan(Duration.ofSeconds(5));
        }
    }

    /** An idle shard vouches for any bracket, so its answers keep coming, even once they are too late for their rounds. */
    @ParameterizedTest
    @ValueSource(ints = {1800, 2000, 2500, 3600, 3900, 4500})
    void anIdleOneHoldsUpNoOtherIndex(int delayMillis) {
        assertCutsGoOn(delayMillis, false);
    }

    /** Cuts wait for the slow index, so that a transaction can read it beside the others. */
    @Test
    void expectedToFailTheOtherIndicesStayFresh() {
        CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT.withLoneShardsOn(4));
        world.sim.run(Duration.ofSeconds(3));
        world.sim.network().slowDown("n4", Duration.ofSeconds(3));
        world.sim.run(Duration.ofSeconds(10));
        assertThat(oldestCut(world, allBut(world, "n4"), Duration.ofSeconds(5))).isGreaterThan(Duration.ofMillis(1500));
    }

    /** The node also leads a group of a or b, whose takeover uses up half of the time that cuts may stop for. */
    @ParameterizedTest
    @ValueSource(ints = {900, 1300, 2000})
    void norDoesOneThatIsWritten(int delayMillis) {
        assertCutsGoOn(delayMillis, true);
    }
}
