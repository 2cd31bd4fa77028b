package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that are all slow, as when they are starved of CPU, against one that is slow alone. Times are simulated. */
class SlowVotersTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final Duration STEP = Duration.ofMillis(50);

    private final Simulation sim = new Simulation(1);
    private final Map<String, PeerHealth> health = new HashMap<>();
    private Duration longestSeen = Duration.ZERO;

    @BeforeEach
    void start() {
        for (String name : VOTERS) {
            SimNode node = sim.start(name);
            health.put(name, new PeerHealth(node, node));
            node.repeat(STEP, () -> {
                health.get(name).watchVoters(VOTERS);
                Duration seen = roundTripAt(name);
                longestSeen = seen.compareTo(longestSeen) > 0 ? seen : longestSeen;
            });
        }
        sim.run(Duration.ofSeconds(3));
    }

    private Duration roundTripAt(String node) {
        return health.get(node).roundTripIfAllAreSlow(VOTERS);
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 400, 700})
    void whereAllAreSlowEachKnowsHowSlowAndNoLeadIsHandedOver(int millis) {
        assertThat(health.get("a").isFitToLead("b", VOTERS)).isTrue();
        VOTERS.forEach(node -> sim.network().slowDown(node, Duration.ofMillis(millis)));
        sim.run(Duration.ofSeconds(10));

        assertThat(VOTERS).allSatisfy(node -> assertThat(roundTripAt(node)).isGreaterThan(Duration.ofMillis(millis)));
        assertThat(health.get("a").isFitToLead("b", VOTERS)).isFalse();

        sim.network().heal();
        sim.run(Duration.ofSeconds(3));
        assertThat(VOTERS).allMatch(node -> roundTripAt(node).isZero());
        sim.run(Duration.ofMinutes(1));
        assertThat(health.get("a").isFitToLead("b", VOTERS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1_200, 1_990, 5_000})
    void oneSlowVoterMakesNobodyWaitLonger(int millis) {
        sim.network().slowDown("a", Duration.ofMillis(millis));
        sim.run(Duration.ofSeconds(30));

        assertThat(longestSeen).isZero();
    }

    @Test
    void norDoesOneThatIsPausedAndWakes() {
        sim.node("a").orElseThrow().pause();
        sim.run(Duration.ofMillis(1500));
        sim.node("a").orElseThrow().resume();
        sim.run(Duration.ofSeconds(5));

        assertThat(longestSeen).isZero();
    }
}
