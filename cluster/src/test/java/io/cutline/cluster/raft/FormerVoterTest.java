package io.cutline.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Seeds;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A group has left three nodes, and is coming back to two of them. The third has heard of neither move. */
class FormerVoterTest {
    private static final List<String> BEFORE = List.of("d", "e", "f");
    private static final List<String> NOW = List.of("a", "b", "c");

    private record Owner(List<String> target, List<String> learners) implements ModelRaft.Owner {
        @Override
        public void elected(long term) {}

        @Override
        public void applied(int index, ModelRaft.Entry entry) {}
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members) {
        return start(sim, name, members, new ModelRaft.Disk());
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members, ModelRaft.Disk disk) {
        return new ModelRaft(
                sim.start(name), disk, members, sim.random(), ModelRaft.Bug.NONE, new Owner(members, List.of()));
    }

    @Test
    void itIsNotElectedByItsFormerPeersEmptyReplicas() {
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            List<ModelRaft> replicas =
                    BEFORE.stream().map(name -> start(sim, name, BEFORE)).toList();
            ModelRaft left = replicas.getLast();
            assertThat(sim.runUntil(() -> left.isTrusted() && left.appliedIndex() >= 0, Duration.ofSeconds(20)))
                    .isTrue();
            sim.network().isolate("f", List.of("d", "e"));
            sim.run(Duration.ofSeconds(20));

            start(sim, "d", NOW);
            start(sim, "e", NOW);
            sim.network().heal();
            assertThat(sim.runUntil(left::leads, Duration.ofSeconds(30)))
                    .as("it leads")
                    .isFalse();
        });
    }

    /** The price of that rule. The log has swapped c, which is dead, for d, and the metadata has yet to record it. */
    @Test
    void expectedToFailTwoRestartsAtTheEndOfAMoveWaitForTheDeadMember() {
        List<String> voters = List.of("a", "b", "d");
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            Map<String, ModelRaft.Disk> disks = Map.of("b", new ModelRaft.Disk(), "d", new ModelRaft.Disk());
            Map<String, ModelRaft> replicas = new TreeMap<>();
            replicas.put("a", start(sim, "a", voters));
            Runnable startOthers = () ->
                    List.of("b", "d").forEach(name -> replicas.put(name, start(sim, name, voters, disks.get(name))));
            startOthers.run();
            BooleanSupplier whole = () -> replicas.values().stream().allMatch(ModelRaft::isTrusted);
            assertThat(sim.runUntil(whole, Duration.ofSeconds(20))).isTrue();
            sim.network().isolate("a", List.of("b", "d"));
            sim.run(Duration.ofSeconds(20));

            startOthers.run();
            replicas.values().forEach(replica -> replica.expectMembers(NOW));
            sim.network().heal();
            assertThat(sim.runUntil(whole, Duration.ofSeconds(60))).isFalse();

            // As when an operator has let it go on without c.
            replicas.values().forEach(replica -> replica.expectMembers(voters));
            assertThat(sim.runUntil(whole, Duration.ofSeconds(60))).isTrue();
        });
    }
}
