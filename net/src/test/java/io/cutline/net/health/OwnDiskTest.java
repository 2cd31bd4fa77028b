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

/** Which disks cost their nodes the lead, and which do not. */
class OwnDiskTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final Duration STEP = Duration.ofMillis(50);

    private final Simulation sim = new Simulation(1);
    private final Map<String, PeerHealth> health = new HashMap<>();
    private final Map<String, Integer> syncMillis = new HashMap<>();

    @BeforeEach
    void start() {
        for (String name : VOTERS) {
            SimNode node = sim.start(name);
            health.put(name, new PeerHealth(node, node));
            syncMillis.put(name, 2);
            node.repeat(STEP, () -> health.get(name).watchVoters(VOTERS));
            probe(node);
        }
        sim.run(Duration.ofSeconds(3));
    }

    private void probe(SimNode node) {
        OwnDisk disk = health.get(node.self()).disk();
        disk.began();
        node.schedule(
                Duration.ofMillis(syncMillis.get(node.self())),
                () -> node.schedule(Duration.ofMillis(disk.succeededPromptly() ? 250 : 0), () -> probe(node)));
    }

    private void assertThroughout(Duration time, Runnable assertion) {
        for (long step = 0; step < time.dividedBy(STEP); step++) {
            sim.run(STEP);
            assertion.run();
        }
    }

    private void assertThatNoneLags() {
        assertThat(health.values())
                .allMatch(node -> node.withMuchFasterDisks(VOTERS).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_200, 2_000, 1_000_000})
    void aDiskThatAloneIsSlowLagsWithinTwoSecondsAndIsHandedNothing(int millis) {
        syncMillis.put("a", millis);
        sim.run(Duration.ofSeconds(2));
        assertThroughout(Duration.ofSeconds(40), () -> {
            assertThat(health.get("a").withMuchFasterDisks(VOTERS)).containsExactly("b", "c");
            assertThat(health.get("b").withMuchFasterDisks(VOTERS)).isEmpty();
            assertThat(health.get("b").isFitToLead("a", VOTERS)).isFalse();
        });
        assertThat(health.get("b").isFitToLead("c", VOTERS)).isTrue();
    }

    @Test
    void soDoesOneWhoseErrorsTheProbesMiss() {
        health.get("a").disk().erred();
        sim.run(Duration.ofSeconds(2));
        assertThat(health.get("a").withMuchFasterDisks(VOTERS)).containsExactly("b", "c");
        assertThroughout(
                Peer.PROBATION,
                () -> assertThat(health.get("b").isFitToLead("a", VOTERS)).isFalse());
        assertThatNoneLags();
        sim.run(Duration.ofSeconds(11));
        assertThat(health.get("b").isFitToLead("a", VOTERS)).isTrue();
    }

    @Test
    void whereAllErrNoneLags() {
        health.values().forEach(node -> node.disk().erred());
        assertThroughout(Duration.ofSeconds(9), this::assertThatNoneLags);
    }

    @Test
    void itMayLeadAgainAfterItsProbation() {
        syncMillis.put("a", 700);
        sim.run(Duration.ofSeconds(5));
        syncMillis.put("a", 2);
        sim.run(Peer.PROBATION.minusSeconds(1));
        assertThatNoneLags();
        assertThat(health.get("b").isFitToLead("a", VOTERS)).isFalse();
        sim.run(Duration.ofSeconds(3));
        assertThat(health.get("b").isFitToLead("a", VOTERS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 2_000, 1_000_000})
    void whereAllAreSlowNoneLags(int millis) {
        VOTERS.forEach(name -> syncMillis.put(name, millis));
        assertThroughout(Duration.ofSeconds(20), this::assertThatNoneLags);
    }

    @Test
    void norDoesOneThatIsBusyAndStallsForASecondNowAndThen() {
        for (int stall = 0; stall < 10; stall++) {
            syncMillis.put("a", 1_000);
            assertThroughout(Duration.ofMillis(700), this::assertThatNoneLags);
            syncMillis.put("a", 300);
            assertThroughout(Duration.ofSeconds(2), this::assertThatNoneLags);
        }
    }
}
