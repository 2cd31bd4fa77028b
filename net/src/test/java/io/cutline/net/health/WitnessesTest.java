package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Among five nodes, x leads two groups with different followers, and the metadata. What one's stalls mean to the others. */
class WitnessesTest {
    private static final List<String> NODES = List.of("x", "a", "b", "c", "d");
    private static final Map<String, List<String>> GROUPS =
            Map.of("ab", List.of("x", "a", "b"), "cd", List.of("x", "c", "d"), "metadata", NODES);
    private static final Duration TICK = Duration.ofMillis(200);

    private final Simulation sim = new Simulation(1);
    private final Map<String, PeerHealth> health = new HashMap<>();

    /** The groups in which some follower would have taken the lead. */
    private final Set<String> taken = new TreeSet<>();

    @BeforeEach
    void start() {
        for (String name : NODES) {
            SimNode node = sim.start(name);
            health.put(name, new PeerHealth(node, node));
            node.repeat(TICK, () -> check(name));
        }
        sim.run(Duration.ofSeconds(5));
    }

    private void check(String name) {
        health.get(name).watchVoters(NODES);
        GROUPS.forEach((group, voters) -> {
            boolean follows = !name.equals("x") && voters.contains(name);
            if (follows && !health.get(name).alliesAgainst("x", voters).isEmpty()) {
                taken.add(group);
            }
        });
    }

    /** Holds up one ping on each link between that node and these. */
    private void stall(String node, String... peers) {
        List.of(peers).forEach(peer -> sim.network().slowDown(node, peer, TICK));
        sim.run(TICK);
        List.of(peers).forEach(peer -> sim.network().slowDown(node, peer, Duration.ZERO));
        sim.run(TICK.multipliedBy(5));
    }

    @Test
    void aFewStallsOnAnyTwoLinksCostItAllItsLeadsAtOnce() {
        stall("x", "a", "c");
        stall("x", "a");
        assertThat(taken).containsExactly("ab", "cd", "metadata");
    }

    @Test
    void aLinkThatStandsStillIsAWitnessToo() {
        sim.network().block("x", "c");
        sim.run(Duration.ofSeconds(3));
        assertThat(taken).isEmpty();
        stall("x", "a");
        stall("x", "a");
        assertThat(taken).containsExactly("ab", "cd", "metadata");
    }

    @Test
    void oneHiccupOfAllItsLinksCostsNone() {
        stall("x", "a", "b", "c", "d");
        assertThat(taken).isEmpty();
    }

    @Test
    void norDoesOneBadLink() {
        for (int stall = 0; stall < 10; stall++) {
            stall("x", "a");
        }
        assertThat(taken).isEmpty();
    }

    @Test
    void norTheWordOfANodeThatLosesPacketsItself() {
        stall("a", "x", "b", "c", "d");
        stall("a", "x", "b", "c", "d");
        stall("x", "c");
        assertThat(taken).isEmpty();
    }

    @Test
    void norPausesOfItsOwn() {
        SimNode busy = sim.node("x").orElseThrow();
        for (int pause = 0; pause < 20; pause++) {
            busy.pause();
            sim.run(TICK.multipliedBy(2));
            busy.resume();
            sim.run(TICK.multipliedBy(4));
        }
        assertThat(taken).isEmpty();
    }

    @Test
    void itIsHandedNoLeadWhileALinkKeepsStallingThoughSeldom() {
        stall("x", "a");
        stall("x", "a");
        for (int stall = 0; stall < 10; stall++) {
            stall("x", "a");
            sim.run(Duration.ofSeconds(8));
            assertThat(health.get("a").isFitToLead("x", NODES)).isFalse();
        }
        sim.run(Peer.PROBATION);
        assertThat(health.get("a").isFitToLead("x", NODES)).isTrue();
    }
}
