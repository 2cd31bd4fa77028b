package io.cutline.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Seeds;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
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
        return new ModelRaft(
                sim.start(name),
                new ModelRaft.Disk(),
                members,
                sim.random(),
                ModelRaft.Bug.NONE,
                new Owner(members, List.of()));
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
}
