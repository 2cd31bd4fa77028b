package io.cutline.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.cluster.state.NodeTraits;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What starts a peer's probation or costs it the lead, and what does not. */
class PeerHealthTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final Duration MOMENT = Duration.ofMillis(500);
    private static final int STEP_MILLIS = 10;

    private final Simulation sim = new Simulation(1);
    private PeerHealth health;
    private PeerHealth fellow;
    private Peer peer;

    /** Node b starts some seconds after the others. */
    @BeforeEach
    void start() {
        health = start("a");
        peer = health.peer("b");
        fellow = start("c");
        node("a").repeat(MOMENT, () -> health.watchVoters(VOTERS));
        node("c").repeat(MOMENT, () -> fellow.watchVoters(VOTERS));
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
        health.blame("b");
        sim.run(Peer.PROBATION.minus(MOMENT));
        assertThat(health.isFitToLead("b", VOTERS)).isFalse();
        sim.run(MOMENT.multipliedBy(2));
        assertThat(health.isFitToLead("b", VOTERS)).isTrue();
    }

    /** Under 40% loss, TCP stalls like this: for a few hundred milliseconds at a time, and is prompt in between. */
    @Test
    void aLeaderWhoseConnectionsKeepStallingIsReplaced() {
        sim.run(Peer.SETTLING);
        assertThat(isOpposedWhileStalling(350, "a", "c")).isFalse();
        assertThat(isOpposedWithin(500)).isFalse();
        assertThat(isOpposedWhileStalling(350, "a", "c") || isOpposedWithin(500))
                .isTrue();
    }

    @Test
    void evenIfOneFollowerHasSeenItStallOnlyOnce() {
        sim.run(Peer.SETTLING);
        isOpposedWhileStalling(350, "c");
        assertThat(isOpposedWithin(700)).isFalse();
        assertThat(isOpposedWhileStalling(550, "a", "c") || isOpposedWithin(700))
                .isTrue();
    }

    @Test
    void amongSmallNodesPingsAreFewAndASlowLeaderIsStillReplaced() {
        Map<String, NodeInfo> nodes = new TreeMap<>();
        for (int i = 0; i < 30; i++) {
            String name = "n" + i;
            nodes.put(name, new NodeInfo(name, "", "", "", "", true, false, new NodeTraits(1, true, true)));
            start(name);
        }
        List.of(health, fellow).forEach(each -> each.see(new ClusterState(1, nodes, Map.of())));
        node("a").repeat(MOMENT, () -> nodes.keySet().forEach(health::watch));
        sim.run(Duration.ofSeconds(10));
        long before = node("a").calls();
        sim.run(Duration.ofSeconds(10));
        assertThat((node("a").calls() - before) / 10).isLessThan(14);

        sim.network().slowDown("b", Duration.ofMillis(300));
        assertThat(isOpposedWithin(4000)).isTrue();
    }

    @Test
    void butNotForOnePause() {
        sim.run(Peer.SETTLING);
        assertThat(isOpposedWhileStalling(900, "a", "c") || isOpposedWithin(5000))
                .isFalse();
    }

    /** On a machine that is short of cores, each node in turn is held up by its collector or by the others. */
    @Test
    void norWhereEveryNodeStallsNowAndThen() {
        sim.run(Peer.SETTLING);
        for (int round = 0; round < 10; round++) {
            sim.network().slowDown("a", "c", Duration.ofMillis(120));
            sim.run(Duration.ofMillis(200));
            sim.network().heal();
            assertThat(isOpposedWithin(1700) || isOpposedWhileStalling(350, "a", "c") || isOpposedWithin(450))
                    .isFalse();
        }
    }

    @Test
    void norForOneLinkThatKeepsStalling() {
        sim.run(Peer.SETTLING);
        for (int stall = 0; stall < 10; stall++) {
            assertThat(isOpposedWhileStalling(550, "a") || isOpposedWithin(500)).isFalse();
        }
    }

    /** Holds back what b sends to these nodes, and then delivers all of it at once. */
    private boolean isOpposedWhileStalling(int millis, String... followers) {
        boolean opposed = false;
        for (int left = millis; left > 0; left -= STEP_MILLIS) {
            for (String follower : followers) {
                sim.network().slowDown("b", follower, Duration.ofMillis(left));
            }
            opposed |= isOpposedWithin(STEP_MILLIS);
        }
        sim.network().heal();
        return opposed;
    }

    private boolean isOpposedWithin(int millis) {
        boolean opposed = false;
        for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
            sim.run(Duration.ofMillis(STEP_MILLIS));
            opposed |= !health.alliesAgainst("b", VOTERS).isEmpty();
        }
        return opposed;
    }
}
