package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.ModelLog;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4 while leads are handed over. The old leader vouches for its group until its heir is ready. */
class HandOverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 700})
    void cutsAgeByLittleMoreThanTheElectionTakes(int electionMillis) {
        assertThat(oldestCutAsLeadsAreHandedOver(Duration.ofMillis(electionMillis)))
                .isLessThan(Duration.ofMillis(800 + electionMillis));
    }

    /** A node that has just started has taken that long, on busy cores. */
    @ParameterizedTest
    @ValueSource(ints = {1300, 3000})
    void cutsStayFreshWhenTheElectionTakesOverASecond(int electionMillis) {
        assertThat(oldestCutAsLeadsAreHandedOver(Duration.ofMillis(electionMillis)))
                .isLessThan(Duration.ofMillis(800));
    }

    private static Duration oldestCutAsLeadsAreHandedOver(Duration election) {
        CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT);
        world.keepWriting();
        world.sim.run(Duration.ofSeconds(3));
        for (CutWorld.Group group : world.groups) {
            ModelLog<?> log = group.log();
            log.handOver(log.members().getLast(), election);
        }
        return oldestCut(world, world.nodes, Duration.ofSeconds(5));
    }
}
