package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.recovery.Roll;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A group has left three nodes, and is coming back to two of them. The third has heard of neither move. */
class FormerVoterTest {
    private static final List<String> BEFORE = List.of("d", "e", "f");
    private static final List<String> NOW = List.of("a", "b", "c");
    private static final List<String> PAIR = List.of("a", "b");

    private record Owner(List<String> target, List<String> abandoned, List<String> learners)
            implements ModelRaft.Owner {
        @Override
        public void elected(long term) {}

        @Override
        public void applied(int index, ModelCalls.Entry entry) {}
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members) {
        return start(sim, name, members, new Disk());
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members, Disk disk) {
        return start(sim, name, members, members, disk);
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members, List<String> target, Disk disk) {
        return start(sim, name, members, new Owner(target, List.of(), List.of()), disk);
    }

    private static ModelRaft start(Simulation sim, String name, List<String> members, Owner owner, Disk disk) {
        return new ModelRaft(sim.start(name), disk, members, sim.random(), Bug.NONE, owner);
    }

    static List<List<String>> targets() {
        return List.of(NOW, BEFORE);
    }

    @ParameterizedTest
    @MethodSource("targets")
    void itIsNotElectedByItsFormerPeersEmptyReplicas(List<String> target) {
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            List<ModelRaft> replicas =
                    BEFORE.stream().map(name -> start(sim, name, BEFORE)).toList();
            ModelRaft left = replicas.getLast();
            assertThat(sim.runUntil(() -> left.isTrusted() && left.appliedIndex() >= 0, Duration.ofSeconds(20)))
                    .isTrue();
            sim.network().isolate("f", List.of("d", "e"));
            sim.run(Duration.ofSeconds(20));

            start(sim, "d", NOW, target, new Disk());
            start(sim, "e", NOW, target, new Disk());
            sim.network().heal();
            assertThat(sim.runUntil(left::leads, Duration.ofSeconds(30)))
                    .as("it leads")
                    .isFalse();
        });
    }

    static List<Roll> rollsThatNameAThird() {
        return List.of(
                new Roll(NOW, NOW),
                new Roll(PAIR, NOW),
                new Roll(PAIR, PAIR, List.of("c")),
                new Roll(List.of("a", "b", "d"), NOW));
    }

    /**
     * Of two voters, a was elected while adding c, committed with c alone, and lost its disk. Running all along, b has heard nothing
     * of that, and c is slow to return. The move may have been recorded or given up, or have begun before a removal was recorded.
     */
    @ParameterizedTest
    @MethodSource("rollsThatNameAThird")
    void aVoterThatMissedTheComingOfAThirdIsNotElectedByAnEmptyDisk(Roll roll) {
        Owner owner = new Owner(roll.target(), roll.abandoned(), List.of());
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            Disk kept = new Disk();
            ModelRaft behind = cutOffOneOfTwo(sim, kept);
            if (seed % 2 == 0) {
                behind.expectMembers(roll);
            }
            Disk newcomers = kept.duplicate();
            newcomers.log.add(new ModelCalls.Entry(newcomers.term, 0, NOW, List.of()));

            start(sim, "a", roll.members(), owner, new Disk());
            start(sim, "d", PAIR);
            sim.network().heal();
            assertThat(sim.runUntil(behind::leads, Duration.ofSeconds(30)))
                    .as("it leads")
                    .isFalse();

            ModelRaft newcomer = start(sim, "c", roll.members(), owner, newcomers);
            assertThat(sim.runUntil(newcomer::leads, Duration.ofSeconds(60))).isTrue();
        });
    }

    /** The same, but b has restarted, and heard c late while that was still empty. Now c is paused. */
    @Test
    void norOnALateReportFromBeforeTheThirdWasFilled() {
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            Disk kept = new Disk();
            cutOffOneOfTwo(sim, kept);
            Owner owner = new Owner(NOW, List.of(), List.of());
            ModelRaft behind = start(sim, "b", PAIR, owner, kept.duplicate());
            start(sim, "c", PAIR, owner, new Disk());
            sim.network().slowDown("c", "b", Duration.ofSeconds(2));
            sim.run(Duration.ofSeconds(10));
            sim.network().slowDown("c", "b", Duration.ZERO);
            sim.run(Duration.ofMinutes(1));

            Disk newcomers = kept.duplicate();
            newcomers.log.add(new ModelCalls.Entry(newcomers.term, 0, NOW, List.of()));
            ModelRaft newcomer = start(sim, "c", PAIR, owner, newcomers);
            sim.node("c").orElseThrow().pause();
            start(sim, "a", PAIR, owner, new Disk());
            sim.network().heal();
            assertThat(sim.runUntil(behind::leads, Duration.ofSeconds(30)))
                    .as("it leads")
                    .isFalse();

            sim.node("c").orElseThrow().resume();
            assertThat(sim.runUntil(newcomer::leads, Duration.ofSeconds(60))).isTrue();
        });
    }

    /** Two voters restart while they move towards a third, which is slow. */
    @Test
    void aSlowNewcomerDoesNotStopTheRecoveryElectionOfTwoVoters() {
        Simulation sim = new Simulation(0);
        List<ModelRaft> replicas = NOW.stream()
                .map(name -> start(sim, name, PAIR, NOW, new Disk()))
                .toList();
        sim.network().slowDown("c", Duration.ofSeconds(2));
        BooleanSupplier led = () -> replicas.stream().anyMatch(ModelRaft::leads);
        assertThat(sim.runUntil(led, Duration.ofSeconds(20))).isTrue();
    }

    private static ModelRaft cutOffOneOfTwo(Simulation sim, Disk others) {
        start(sim, "a", PAIR, others);
        ModelRaft behind = start(sim, "b", PAIR);
        sim.run(Duration.ofSeconds(20));
        sim.network().isolate("b", List.of("a"));
        sim.run(Duration.ofSeconds(20));
        return behind;
    }

    /** The log has swapped c, which is dead, for d, and the metadata has yet to record it. */
    @Test
    void twoRestartsAtTheEndOfAMoveDoNotWaitForTheDeadMember() {
        List<String> voters = List.of("a", "b", "d");
        Seeds.run(10, 100, seed -> {
            Simulation sim = new Simulation(seed);
            Map<String, Disk> disks = Map.of("b", new Disk(), "d", new Disk());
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
            assertThat(sim.runUntil(whole, Duration.ofSeconds(60))).isTrue();
        });
    }
}
