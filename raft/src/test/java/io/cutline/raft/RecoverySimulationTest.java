package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovering-replica rule under crashes, old and empty disks, pauses, partitions, late messages and changes of voters. */
class RecoverySimulationTest {
    private static RecoveryStory settled(long seed, Bug bug) {
        return new RecoveryStory(seed, bug, List.of(2, 3, 3, 3, 4, 5).get((int) (seed % 6)));
    }

    private static RecoveryStory moving(long seed, Bug bug) {
        return new MovingStory(seed, bug, List.of(1, 2, 3, 3).get((int) (seed % 4)));
    }

    @Test
    void nothingCommittedIsLostAndTheGroupRecovers() {
        Seeds.run(300, seed -> assertThat(settled(seed, Bug.NONE).run()).isEmpty());
    }

    @Test
    void nothingCommittedIsLostAndTheGroupRecoversWhileItsVotersChange() {
        Seeds.run(300, seed -> assertThat(moving(seed, Bug.NONE).run()).isEmpty());
    }

    @Test
    void nothingCommittedIsLostAndTheGroupRecoversWhenMovesAreGivenUp() {
        Seeds.run(100, 500, seed -> assertThat(new GivenUpMoveStory(seed).run()).isEmpty());
    }

    @Test
    void threeFaultsWhileTwoVotersAddAThirdLeaveALeader() {
        Seeds.run(
                20,
                200,
                seed -> assertThat(new HalfAddedStory(seed, false).run()).isEmpty());
    }

    /** The newcomer has the best log, which ends inside the change. */
    @Test
    void soDoTheSameFaultsInALongChange() {
        Seeds.run(
                20,
                200,
                seed -> assertThat(new HalfAddedStory(seed, true).run()).isEmpty());
    }

    @Test
    void twoVotersThatRestartBesideADeadNewcomerLoseNothingAndGoOnOnceItIsBack() {
        Seeds.run(
                200, 1000, seed -> assertThat(new GrowingPairStory(seed).run()).isEmpty());
    }

    @Test
    void aRemovalThatLosesAVoterEndsByItselfOnceThatIsBack() {
        Seeds.run(
                60, 300, seed -> assertThat(new StruckRemovalStory(seed).run()).isEmpty());
    }

    @Test
    void oneBrokenLinkStopsNoRecoveryElection() {
        Seeds.run(300, 1000, seed -> assertThat(new BrokenLinkStory(seed).run()).isEmpty());
    }

    @Test
    void twoVotersGoRoundTheBrokenLinkBetweenThem() {
        Seeds.run(40, 200, seed -> assertThat(new BrokenPairStory(seed).run()).isEmpty());
    }

    @Test
    void oneSlowVoterStopsNoRecoveryElection() {
        Seeds.run(100, 500, seed -> assertThat(new SlowVoterStory(seed).run()).isEmpty());
    }

    /** It reports in time, so its first promise gets no more patience than any other. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 30})
    void norDoesAVoterThatIsSlowToPromise(int seconds) {
        RecoveryStory story = SlowVoterStory.withPromisesTaking(Duration.ofSeconds(seconds));
        story.sim.run(Duration.ofMinutes(2));
        assertThat(story.committed).isNotEmpty();
    }

    @Test
    void nothingCommittedIsLostOnTheWordOfLateReports() {
        Seeds.run(
                60,
                300,
                seed -> assertThat(SlowVoterStory.amongOtherFaults(seed).run()).isEmpty());
    }

    @Test
    void aMoveThatLosesAnyOneNodeAtAnyStepGoesOnWithoutIt() {
        Seeds.run(
                600,
                seed -> assertThat(new StruckMoveStory(seed, Bug.NONE).run()).isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = {"VOTES_BY_CONFIGURATION", "JOINS_UNTRUSTED"})
    void aPlantedBugThatStopsAMoveIsCaught(Bug bug) {
        assertCaught(bug, StruckMoveStory::new, violation -> violation.contains("without"));
    }

    private static RecoveryStory settledWithLearners(long seed, Bug bug) {
        return new RecoveryStory(seed, bug, 3).withLearners(1 + (int) (seed % 2));
    }

    @Test
    void learnersCatchUpBeforeTheyAnswerAndNobodyWaitsForThem() {
        Seeds.run(
                300,
                seed -> assertThat(settledWithLearners(seed, Bug.NONE).run()).isEmpty());
    }

    @Test
    void nothingCommittedIsLostWhileLearnersComeAndGoAndBecomeVoters() {
        Seeds.run(
                300,
                seed -> assertThat(moving(seed, Bug.NONE)
                                .withLearners((int) (seed % 3))
                                .run())
                        .isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"LEARNER_COUNTED,replaced", "LEARNER_TRUSTED_AT_ONCE,lacks"})
    void aPlantedBugOfLearnersIsCaught(Bug bug, String symptom) {
        assertCaught(bug, RecoverySimulationTest::settledWithLearners, violation -> violation.contains(symptom));
    }

    @Test
    void aDiskThatWonARollCallIsLostAndFoundAgain() {
        Seeds.run(20, seed -> assertThat(new FoundDiskStory(seed).run()).isEmpty());
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "NO_GATE",
                "MARKER_NOT_COMMITTED",
                "TRUSTED_ON_ADMISSION",
                "ELECTION_BY_A_MAJORITY",
                "RECOVERING_REPLICA_CONFIRMS"
            })
    void aPlantedBugIsCaught(Bug bug) {
        assertCaught(bug, RecoverySimulationTest::settled, violation -> !violation.contains("recover"));
    }

    @ParameterizedTest
    @CsvSource({
        "REFILLED_WITH_ITS_TIME_ALONE,lacks",
        "NO_REPLICATION_LIMIT,recover",
        "LOGGED_VOTERS_SUFFICE,replaced",
        "STOPPED_VOTER_COUNTED,recover"
    })
    void aPlantedBugInAChangeOfVotersIsCaught(Bug bug, String symptom) {
        assertCaught(bug, RecoverySimulationTest::moving, violation -> violation.contains(symptom));
    }

    private static void assertCaught(Bug bug, BiFunction<Long, Bug, RecoveryStory> story, Predicate<String> symptom) {
        Optional<String> violation = LongStream.range(0, 3000)
                .parallel()
                .mapToObj(
                        seed -> story.apply(seed, bug).run().filter(symptom).map(what -> "seed " + seed + ": " + what))
                .flatMap(Optional::stream)
                .findFirst();
        System.out.println(bug + ": " + violation.orElse("not caught"));
        assertThat(violation).isPresent();
    }
}
