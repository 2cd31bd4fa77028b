package io.cutline.raft;

import static io.cutline.raft.TestGroup.PATIENT;
import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.Rpc;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders that are slow, but not slow enough for Raft to elect another. */
class TakeoverTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");

    @TempDir
    Path root;

    @Test
    void aFollowerTakesTheLeadFromOneThatLagsAndDoesNotTrustItAtOnceWhenItIsWell() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c")) {
            TestGroup.Node first = group.leader("a");
            group.assertWhole();
            long lostBefore = first.host.leadsLost();
            group.slowDown("a", Duration.ofMillis(150), Rpc.Lane.values());
            eventually().until(() -> group.tryWrite(0) && !group.leader().self().equals("a"));
            TestGroup.Node heir = group.leader();
            group.heal();
            eventually().until(() -> first.host.leadsLost() == lostBefore + 1);
            throughout().until(() -> !heir.health.isFitToLead("a", VOTERS));
            group.assertWhole();
        }
    }

    /** The others would refuse the leader's appends again and again, and never replace it. */
    @Test
    void amongFiveVotersOneThatIsRecoveringDoesNotPreventThat() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c", "d", "e")) {
            group.leader("a");
            group.assertWhole();
            group.stop("e");
            group.wipe("e");
            group.barCalls("a", "e");
            group.start("e");
            // An ordinary election begins with this call.
            group.slowDown(RecoveryElection.REPORT, Duration.ofMinutes(2));
            List<String> sound = List.of("b", "c", "d");
            sound.forEach(follower -> group.failCalls(follower, Takeover.SHUN));
            group.slowDown("a", Duration.ofMillis(300), Rpc.Lane.values());
            eventually()
                    .until(() -> sound.stream()
                            .allMatch(follower -> group.node(follower)
                                    .health
                                    .alliesAgainst("a", List.of("a", "b", "c", "d", "e"))
                                    .contains("e")));

            sound.forEach(group::mendCalls);

            eventually().until(() -> sound.contains(group.leader().self()));
            group.heal();
            group.assertWhole();
        }
    }

    /** No ordinary election would come before the test gave up. */
    @Test
    void andFromOneThatIsDeadWithoutWaitingForAnElection() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.slowDown(RecoveryElection.REPORT, Duration.ofMinutes(1));
            // Without each other's opinions, the followers cannot find it lagging.
            Rpc<?, ?> ping = Rpc.of("peer.ping", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);
            List.of("b", "c").forEach(follower -> group.failCalls(follower, ping));
            group.stop("a");
            eventually().until(() -> group.tryWrite(0));
        }
    }

    /** Ratis's own timers may by chance come first. No ordinary election can succeed here, so the story then starts again. */
    @Test
    void andFromOneThatIsSilent() {
        eventually()
                .pollInSameThread()
                .ignoreException(ConditionTimeoutException.class)
                .untilAsserted(() -> {
                    try (TestGroup group = new TestGroup(Files.createTempDirectory(root, "story"), "a", "b", "c")) {
                        group.assertWhole();
                        TestGroup.Node first = group.leader();
                        long term = first.term();
                        group.slowDown(RecoveryElection.REPORT, Duration.ofMinutes(1));

                        group.isolate(first.self());

                        eventually()
                                .atMost(Duration.ofSeconds(5))
                                .until(() -> group.currentLeader()
                                        .filter(heir -> heir.term() > term)
                                        .isPresent());
                        group.heal();
                        group.assertWhole();
                    }
                });
    }

    @Test
    void butNotFromOneThatAnotherFollowerStillHears() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c");
                Stalls stalls = new Stalls(root)) {
            long term = group.leader("a").term();
            group.assertWhole();
            group.cut("a", "b");
            group.cut("b", "a");
            throughout()
                    .untilAsserted(() -> stalls.assertUnlessStalledFor(
                            TestGroup.ELECTION_STALL,
                            () -> assertThat(group.node("c").term()).isEqualTo(term)));
        }
    }

    @Test
    void andFromOneThatAnswersPingsAtOnceWhileItsAppendsQueue() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.slowDown("a", Duration.ofMillis(700), Rpc.Lane.WRITE);
            eventually().until(() -> !group.leader().self().equals("a"));
            assertThat(group.leader().health.isFitToLead("a", VOTERS)).isFalse();
            group.heal();
            group.assertWhole();
        }
    }

    /** While the request for a vote is on its way, the other follower could take a further append, or stand as well. */
    @Test
    void oneElectionIsEnoughThoughAppendsKeepComing() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c");
                Stalls stalls = new Stalls(root)) {
            TestGroup.Node leader = group.leader("a");
            group.assertWhole();
            long term = leader.term();
            group.slowDown(Calls.VOTE, Duration.ofMillis(700));
            group.slowDown("a", Duration.ofMillis(150), Rpc.Lane.values());
            AtomicInteger entries = new AtomicInteger();
            eventually().until(() -> {
                leader.replica.submit(term, ("unawaited " + entries.incrementAndGet()).getBytes(UTF_8));
                return group.currentLeader().filter(node -> node.term() > term).isPresent();
            });
            assertElectedAtOnce(group, stalls, term);
        }
    }

    @Test
    void aFollowerThatIsNotTheHeirTellsTheHeirToStand() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c");
                Stalls stalls = new Stalls(root)) {
            long term = group.leader("a").term();
            group.assertWhole();
            // Between equal logs the first name is the heir.
            group.failCalls("b", Takeover.SHUN);
            // An ordinary election begins with this call.
            group.slowDown(RecoveryElection.REPORT, Duration.ofMinutes(1));
            group.slowDown("a", Duration.ofMillis(150), Rpc.Lane.values());
            eventually().until(() -> group.leader().self().equals("b"));
            assertElectedAtOnce(group, stalls, term);
        }
    }

    /** The others would choose a second heir, and the two would split the vote. */
    @Test
    void aCandidateForTheLeadOfOneThatIsGoneDoesNotLetItselfBePassedOver() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.isolate("b");
            var candidate = (RatisReplica) group.node("b").replica;
            eventually().until(() -> candidate.running().isStanding());
            var motion = new Takeover.Motion(group.id(), candidate.term(), true);

            List<Takeover.Stance> stances = new CopyOnWriteArrayList<>();
            eventually()
                    .until(() -> candidate
                            .shun(motion)
                            .thenApply(stance -> stances.add(stance) && !stance.mayStand())
                            .exceptionally(refusal -> refusal.getMessage().contains("standing already"))
                            .join());

            assertThat(stances).allMatch(Takeover.Stance::mayStand);
        }
    }

    private static void assertElectedAtOnce(TestGroup group, Stalls stalls, long oldTerm) {
        stalls.assertUnlessStalledFor(
                Duration.ofSeconds(1), () -> assertThat(group.leader().term()).isEqualTo(oldTerm + 1));
        group.heal();
        group.assertWhole();
    }

    @Test
    void ifItLosesTheElectionTheWinnerDoesNotTrustTheOldLeaderEither() throws IOException {
        try (TestGroup group = new TestGroup(root, PATIENT, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            long term = group.node("b").term();
            // So only b can stand in the leader's place, and only c can win.
            group.failCalls("c", Takeover.SHUN);
            group.failCalls("a", Calls.VOTE);
            group.failCalls("b", Calls.VOTE);
            group.slowDown("a", Duration.ofMillis(700), Rpc.Lane.WRITE);
            eventually().until(() -> group.node("b").term() > term);
            group.mendCalls("c");
            eventually().until(() -> group.leader().self().equals("c"));
            group.heal();
            throughout().until(() -> !group.node("c").health.isFitToLead("a", VOTERS));
            group.assertWhole();
        }
    }

    @Test
    void aFollowerThatAloneIsSlowLeavesTheLeaderBeAndIsNotHandedTheLead() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c");
                Stalls stalls = new Stalls(root)) {
            TestGroup.Node leader = group.leader("a");
            group.assertWhole();
            long term = leader.term();
            group.slowDown("b", Duration.ofMillis(150), Rpc.Lane.values());
            eventually().until(() -> !leader.health.isFitToLead("b", VOTERS));
            throughout()
                    .untilAsserted(() -> stalls.assertUnlessStalledFor(
                            TestGroup.ELECTION_STALL,
                            () -> assertThat(leader.term()).isEqualTo(term)));
            stalls.assertUnlessStalledFor(
                    TestGroup.ELECTION_STALL,
                    () -> assertThat(leader.health.isFitToLead("c", VOTERS)).isTrue());
        }
    }
}
