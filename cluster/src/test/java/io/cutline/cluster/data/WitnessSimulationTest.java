package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.data.WitnessWorld.Answer;
import io.cutline.cluster.data.WitnessWorld.Bug;
import io.cutline.core.wire.WireLevel;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A group that has gone back is noticed if any witness is left, and no other group is ever stopped. */
class WitnessSimulationTest {
    private static final Duration AMPLE = Duration.ofSeconds(10);

    enum Story {
        SUDDEN(WitnessSimulationTest::aGroupGoesBackJustAfterAWrite),
        OUTAGE(WitnessSimulationTest::everyNodeRestartsWithAGroupThatGoesBack),
        LATE(WitnessSimulationTest::theOnlyWitnessIsAwayWhenAGroupGoesBack),
        FORGETFUL(WitnessSimulationTest::theMetadataGoesBackWithAGroup),
        OUTGROWN(WitnessSimulationTest::aVoterLeadsAloneFromAnOldDisk),
        CHAOS(WitnessSimulationTest::anythingHappens);

        @SuppressWarnings("ImmutableEnumChecker") // A method reference.
        private final Consumer<WitnessWorld> plot;

        Story(Consumer<WitnessWorld> plot) {
            this.plot = plot;
        }

        void run(Bug bug, int seeds, int seedsInCi) {
            Seeds.run(seeds, seedsInCi, seed -> plot.accept(new WitnessWorld(seed, bug)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLossIsNoticedAndNothingElseIsTakenForOne(Story story) {
        story.run(Bug.NONE, 50, 500);
    }

    @ParameterizedTest
    @EnumSource(names = {"SUDDEN", "LATE", "CHAOS"})
    void soItIsBeforeTheUpgradeIsFinished(Story story) {
        WireLevel.startProcessAt(8);
        try {
            story.run(Bug.NONE, 20, 100);
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "NO_HEARING_BEFORE_CLEARANCE, SUDDEN, answers after the loss",
        "NO_PEER_IS_TOLD, SUDDEN, is red",
        "TESTIMONY_IS_NOT_STORED, OUTAGE, is red",
        "LATE_WORD_IS_IGNORED, LATE, is red",
        "DEPOSED_LEADER_IS_BELIEVED, CHAOS, red epochs",
        "EPOCH_OF_THE_REPLY, CHAOS, red epochs"
    })
    void aPlantedBugIsCaught(Bug bug, Story story, String complaint) {
        assertThatThrownBy(() -> story.run(bug, 30, 30)).hasMessageContaining(complaint);
    }

    @Test
    void anOnlyVoterWaitsLittleForASilentPeerAndOnceForAll() {
        Seeds.run(50, 500, seed -> {
            WitnessWorld world = new WitnessWorld(seed, Bug.NONE);
            world.sim.run(Duration.ofSeconds(1));
            for (String peer : world.bystanders().subList(1, world.bystanders().size())) {
                world.node(peer).pause();
                assertThat(timeOfALocalWrite(world)).isLessThan(Duration.ofMillis(100));
            }
            world.node(world.bystanders().getFirst()).pause();
            assertThat(timeOfALocalWrite(world)).isLessThan(Duration.ofMillis(1010));
            assertThat(timeOfALocalWrite(world)).isLessThan(Duration.ofMillis(1));
        });
    }

    @Test
    void itWaitsForAPeerAgainOnceAPartitionHasHealed() {
        Seeds.run(20, 100, seed -> {
            WitnessWorld world = new WitnessWorld(seed, Bug.NONE);
            if (world.voters.size() == 1) {
                world.sim.run(Duration.ofSeconds(1));
                world.sim.network().isolate(world.leader(), world.names);
                write(world, world.leader());
                world.sim.network().heal();
                world.sim.run(Duration.ofSeconds(1));
                world.bystanders().forEach(peer -> world.sim.network().slowDown(peer, Duration.ofMillis(5)));

                assertThat(timeOfALocalWrite(world)).isGreaterThan(Duration.ofMillis(5));
            }
        });
    }

    private static Duration timeOfALocalWrite(WitnessWorld world) {
        Answer answer = write(world, world.leader());
        return Duration.ofNanos(answer.answeredNanos() - answer.sentNanos());
    }

    private static Answer write(WitnessWorld world, String through) {
        int before = world.answers.size();
        world.send(through, true);
        assertThat(world.sim.runUntil(() -> world.answers.size() > before, AMPLE))
                .as("a write is acknowledged")
                .isTrue();
        return world.answers.getLast();
    }

    private static void writeAWhile(WitnessWorld world) {
        world.sim.run(Duration.ofSeconds(1));
        for (int i = world.random.nextInt(5); i > 0; i--) {
            write(world, world.any(world.names));
            world.sim.run(Duration.ofMillis(world.random.nextInt(700)));
        }
    }

    private static void keepSending(WitnessWorld world) {
        world.send(world.any(world.names), world.random.nextBoolean());
        world.sim.after(Duration.ofMillis(world.random.nextInt(60)), () -> keepSending(world));
    }

    private static void aGroupGoesBackJustAfterAWrite(WitnessWorld world) {
        writeAWhile(world);
        // Three voters that all go back, and the sender among them, leave no witness.
        write(world, world.any(world.voters.size() == 1 ? world.names : world.bystanders()));
        assertStopsAtOnce(world, () -> {});
    }

    private static void everyNodeRestartsWithAGroupThatGoesBack(WitnessWorld world) {
        writeAWhile(world);
        write(world, world.any(world.names));
        world.sim.run(Duration.ofSeconds(1));
        assertStopsAtOnce(world, () -> world.bystanders().forEach(world::restart));
    }

    private static void theMetadataGoesBackWithAGroup(WitnessWorld world) {
        world.electMetadataLeader(world.any(world.voters));
        writeAWhile(world);
        write(world, world.any(world.bystanders()));
        world.sim.run(Duration.ofSeconds(3));
        assertStopsAtOnce(world, world::metadataForgetsTestimony);
    }

    private static void aVoterLeadsAloneFromAnOldDisk(WitnessWorld world) {
        keepSending(world);
        world.sim.run(Duration.ofSeconds(2));
        world.voters.stream()
                .filter(voter -> !voter.equals(world.leader()))
                .limit(1)
                .forEach(world::startOutgrown);
        world.sim.run(Duration.ofSeconds(3));
        assertThat(world.redEpochs).as("red epochs").isEmpty();
    }

    private static void assertStopsAtOnce(WitnessWorld world, Runnable besides) {
        int answered = world.answers.size();
        world.goBackTo(world.random.nextInt(world.entries()));
        besides.run();
        keepSending(world);
        world.sim.run(Duration.ofSeconds(2));
        assertThat(world.index().lostWrites()).as("the index is red").isTrue();
        assertThat(world.answers).as("answers after the loss").hasSize(answered);
        assertServesOnceAccepted(world);
    }

    private static void assertServesOnceAccepted(WitnessWorld world) {
        world.acceptLoss(world.entries());
        world.sim.run(Duration.ofSeconds(3));
        assertThat(world.redEpochs).containsExactly(0);
        assertThat(world.answers.getLast().entry().epoch()).isEqualTo(1);
    }

    /** The group meanwhile gives the lost entries' terms and places to new ones. */
    private static void theOnlyWitnessIsAwayWhenAGroupGoesBack(WitnessWorld world) {
        String witness = world.any(world.bystanders());
        world.electMetadataLeader(world.any(
                world.names.stream().filter(name -> !name.equals(witness)).toList()));
        writeAWhile(world);
        write(world, witness);
        world.sim.network().isolate(witness, world.names);
        world.list(witness, world.random.nextBoolean());
        world.goBackTo(world.entries() - 1);
        keepSending(world);
        world.sim.run(AMPLE);
        world.sim.network().heal();
        world.list(witness, true);
        world.sim.run(Duration.ofSeconds(5));
        assertThat(world.index().lostWrites()).as("the index is red").isTrue();
        assertServesOnceAccepted(world);
    }

    private static void anythingHappens(WitnessWorld world) {
        boolean mayGoBack = world.random.nextBoolean();
        keepSending(world);
        for (int i = 0; i < 25; i++) {
            world.sim.run(Duration.ofMillis(world.random.nextInt(1200)));
            disturb(world, mayGoBack);
        }
        world.sim.network().heal();
        world.names.forEach(name -> {
            world.node(name).resume();
            world.list(name, true);
        });
        world.sim.run(AMPLE);

        assertThat(world.lost.keySet()).as("red epochs").containsAll(world.redEpochs);
        List<Answer> missed = world.answers.stream()
                .filter(answer -> answer.entry().epoch() == world.index().epoch() && world.isLost(answer))
                .filter(answer -> !answer.sender().hasCrashed())
                .toList();
        if (!world.index().lostWrites()) {
            assertThat(missed)
                    .as("unless it is red, losses that a node has seen")
                    .isEmpty();
            assertThat(world.sim.nowNanos() - world.answers.getLast().answeredNanos())
                    .as("unless it is red, the time since it served")
                    .isLessThan(Duration.ofSeconds(1).toNanos());
        }
    }

    private static void disturb(WitnessWorld world, boolean mayGoBack) {
        String node = world.any(world.names);
        int kept = Math.max(0, world.entries() - world.random.nextInt(10));
        switch (world.random.nextInt(13)) {
            case 0 -> world.restart(node);
            case 1 -> world.elect(world.any(world.voters));
            case 2 -> world.electMetadataLeader(node);
            case 3 -> world.node(node).pause();
            case 4 -> world.names.forEach(name -> world.node(name).resume());
            case 5 -> world.sim.network().isolate(node, world.names);
            case 6 -> world.sim.network().block(node, world.any(world.names));
            case 7 -> world.sim.network().delayMessages(0.3, Duration.ofSeconds(1));
            case 8 -> world.sim.network().loseMessages(0.1);
            case 9 -> world.sim.network().heal();
            case 10 -> world.list(node, world.random.nextBoolean());
            case 11 -> world.acceptLoss(kept);
            default -> world.goBackTo(mayGoBack ? kept : world.entries());
        }
    }
}
