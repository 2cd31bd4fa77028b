package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When follower a, with its fellow c, finds that their leader b loses packets. */
class StallsTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final Duration TICK = Duration.ofMillis(200);

    private final Simulation sim = new Simulation(1);
    private final Map<String, PeerHealth> health = new HashMap<>();
    private boolean blamed;

    private void runWithStalls(int count) {
        for (String name : VOTERS) {
            SimNode node = sim.start(name);
            health.put(name, new PeerHealth(node, node));
            node.repeat(TICK, () -> health.get(name).watchVoters(VOTERS));
        }
        sim.node("a")
                .orElseThrow()
                .repeat(
                        TICK,
                        () -> blamed |=
                                !health.get("a").alliesAgainst("b", VOTERS).isEmpty());
        sim.run(Duration.ofSeconds(5));
        for (int stall = 0; stall < count; stall++) {
            sim.network().slowDown("b", TICK);
            sim.run(TICK);
            sim.network().slowDown("b", Duration.ZERO);
            sim.run(Duration.ofSeconds(1));
        }
        sim.run(Duration.ofSeconds(5));
    }

    @Test
    void oneHiccupIsNotEnough() {
        runWithStalls(1);
        assertThat(blamed).isFalse();
    }

    @Test
    void aFewAre() {
        runWithStalls(3);
        assertThat(blamed).isTrue();
    }

    @Test
    void aFellowThatIsHardToReachItselfIsNoWitness() {
        sim.network().slowDown("c", "a", Duration.ofMillis(600));
        runWithStalls(3);
        assertThat(blamed).isFalse();
    }
}
