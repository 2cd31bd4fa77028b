package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.allBut;
import static io.cutline.cut.SlowNodeTest.leadsOf;
import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 6 while one node loses packets, in simulated time. Node n0 is the assembler, and n3 leads a group. */
class LossyNodeTest {
    private static CutWorld busyWorld(long seed) {
        CutWorld world = new CutWorld(seed, CutWorld.Bug.NONE, CutWorld.Shape.FLAT);
        world.keepWriting();
        world.sim.run(Duration.ofSeconds(3));
        return world;
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20, 40, 60})
    void aNodeThatLosesPacketsLosesItsLeadsInTime(int percent) {
        for (int seed = 0; seed < 10; seed++) {
            CutWorld world = busyWorld(seed);
            String lossy = seed % 2 == 0 ? "n0" : "n3";
            long leads = leadsOf(world, lossy);
            world.sim.network().losePackets(lossy, percent / 100.0);
            assertThat(oldestCut(world, allBut(world, lossy), Duration.ofSeconds(15)))
                    .as("seed %d", seed)
                    .isLessThan(Duration.ofSeconds(5));
            assertThat(leadsOf(world, lossy)).as("seed %d", seed).isZero();
            assertThat(world.takeovers).as("seed %d", seed).isEqualTo(leads);
        }
    }

    /** Its pings are held up as long and as often as a lossy node's. */
    @ParameterizedTest
    @ValueSource(ints = {180, 250, 400, 600})
    void aNodeThatIsOnlyBusyKeepsThem(int pauseMillis) {
        CutWorld world = busyWorld(1);
        SimNode busy = world.node("n0");
        for (int pause = 0; pause < 40; pause++) {
            busy.pause();
            world.sim.run(Duration.ofMillis(pauseMillis));
            busy.resume();
            world.sim.run(Duration.ofMillis(world.sim.random().nextInt(500, 900)));
        }
        assertThat(world.takeovers).isZero();
    }

    /** A cut needs several links at once, and now and then their stalls overlap. About one story in six shows it. */
    @Test
    void expectedToFailCutsStayUnderFiveSecondsWhereEveryLinkLosesManyPackets() {
        assertThat(LongStream.range(0, 100).anyMatch(seed -> {
                    CutWorld world = busyWorld(seed);
                    world.nodes.forEach(node -> world.sim.network().losePackets(node, 0.05));
                    return IntStream.range(0, 1200).anyMatch(_ -> {
                        world.sim.run(Duration.ofMillis(100));
                        return world.nodes.stream()
                                .anyMatch(node -> world.cuts(node).ageMillis() > 5000);
                    });
                }))
                .isTrue();
    }

    /** Chance then singles a node out now and again, but seldom once the stalls are known to be usual. */
    @Test
    void whereEveryLinkLosesPacketsTheLeadsDoNotKeepGoingRound() {
        CutWorld world = busyWorld(1);
        world.nodes.forEach(node -> world.sim.network().losePackets(node, 0.005));
        world.sim.run(Duration.ofSeconds(45));
        world.takeovers = 0;
        assertThat(oldestCut(world, world.nodes, Duration.ofMinutes(2))).isLessThan(Duration.ofSeconds(5));
        assertThat(world.takeovers).isLessThan(6);
    }
}
