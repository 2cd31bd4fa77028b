package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What starts a peer's probation, and what does not. */
class PeerHealthTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final Duration MOMENT = Duration.ofMillis(500);

    private final Simulation sim = new Simulation(1);
    private PeerHealth health;
    private Peer peer;

    /** Node b starts some seconds after the others. */
    @BeforeEach
    void start() {
        health = start("a");
        peer = health.peer("b");
        start("c");
        node("a").repeat(MOMENT, () -> health.watchVoters(VOTERS));
        sim.run(Duration.ofSeconds(3));
        start("b");
        sim.run(Duration.ofSeconds(3));
    }

    private PeerHealth start(String name) {
        SimNode node = sim.start(name);
        return new PeerHealth(node, node);
    }

    private SimNode node(String name) {
        return sim.node(name).orElseThrow();
    }

    private void list(boolean up) {
        health.see(new ClusterState(1, Map.of("b", new NodeInfo("b", "", "", "", "", up, false)), Map.of()));
    }

    private void assertSettlesAndThenEndsProbation() {
        sim.run(Peer.SETTLING.minus(MOMENT));
        assertThat(peer.isSuspect()).isFalse();
        assertThat(health.isFitToLead("b", VOTERS)).isFalse();
        sim.run(MOMENT.multipliedBy(2));
        assertThat(health.isFitToLead("b", VOTERS)).isTrue();
        assertThat(peer.hasBeenWellFor(Peer.PROBATION)).isFalse();
        sim.run(Peer.PROBATION.minus(Peer.SETTLING));
        assertThat(peer.hasBeenWellFor(Peer.PROBATION)).isTrue();
    }

    @Test
    void aLateStartOrAShortPauseStartsNoProbation() {
        node("b").pause();
        peer.probe();
        sim.run(Duration.ofMillis(200));
        assertThat(peer.isSuspect()).isTrue();
        node("b").resume();
        sim.run(MOMENT);
        assertThat(peer.hasBeenWellFor(Peer.PROBATION)).isTrue();
    }

    @Test
    void aRestartDoes() {
        node("b").crash();
        sim.run(Duration.ofSeconds(3));
        assertThat(peer.isSuspect()).isTrue();
        start("b");
        assertSettlesAndThenEndsProbation();
    }

    @Test
    void soDoesBeingListedAsDown() {
        list(true);
        assertThat(health.isSettled()).isTrue();
        list(false);
        assertThat(health.isSettled()).isFalse();
        sim.run(Peer.PROBATION.multipliedBy(2));
        assertThat(health.isSettled()).isTrue();
        assertThat(peer.hasBeenWellFor(Peer.SETTLING)).isFalse();
        list(true);
        assertSettlesAndThenEndsProbation();
    }

    @Test
    void aLeaderThatWasReplacedForLaggingGetsNoLeadForAWholeProbation() {
        health.blame("b", VOTERS);
        sim.run(Peer.PROBATION.minus(MOMENT));
        assertThat(health.isFitToLead("b", VOTERS)).isFalse();
        sim.run(MOMENT.multipliedBy(2));
        assertThat(health.isFitToLead("b", VOTERS)).isTrue();
    }
}
