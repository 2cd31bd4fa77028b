package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.RaftReplica.Role;
import io.cutline.raft.TestGroup.Node;
import io.cutline.raft.recovery.Incumbents;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The recovering-replica rule on real Ratis, one story at a time. */
@Execution(ExecutionMode.CONCURRENT)
class StaleDiskTest {
    @TempDir
    Path folder;

    private TestGroup threeLedByA() throws IOException {
        TestGroup group = new TestGroup(folder, "a", "b", "c");
        group.assertWhole();
        group.leader("a");
        return group;
    }

    private static void assertUnavailable(TestGroup group, String... recovering) {
        eventually().until(() -> group.currentLeader().isEmpty());
        throughout()
                .until(() -> group.currentLeader().isEmpty()
                        && Stream.of(recovering)
                                .allMatch(name -> group.node(name).role() == Role.RECOVERING));
    }

    @Test
    void aFollowerReturnsEmptyAndThenOldUnderOneLeader() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.write(20, 100);
            group.stop("c");
            group.wipe("c");
            group.start("c");
            group.assertWhole();

            group.stop("c");
            group.backUp("c");
            group.start("c");
            group.write(20, 100);
            group.assertWhole();
            group.stop("c");
            group.restore("c");
            group.start("c");
            group.assertWhole();
        }
    }

    /** Plain Raft would elect b with c's vote, and lose what only a and c had. */
    @Test
    void anOldDiskDoesNotHelpALaggingReplicaToLead() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.stop("c");
            group.backUp("c");
            group.start("c");
            group.assertWhole();
            group.isolate("b");
            group.write(10, 100);
            group.stop("a", "c");
            group.restore("c");
            group.heal();
            group.start("c");
            assertUnavailable(group, "c");
            group.start("a");
            group.assertWhole();
        }
    }

    /** Outside the fault model: every disk that had the writes goes back, and there is no witness. {@code KnownLossTest} has one. */
    @Test
    void twoOldDisksAndALaggingReplicaLookLikeAnEarlierPowerCut() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.stop("a", "b", "c");
            group.backUp("a");
            group.backUp("b");
            group.start("a", "b", "c");
            group.assertWhole();
            group.stop("c");
            group.write(3, 100);
            String acknowledged = group.leader().machine.entries().getLast();
            group.stop("a", "b");
            group.restore("a");
            group.restore("b");

            group.start("a", "b", "c");
            group.write(1, 10);
            assertThat(group.leader().machine.entries()).doesNotContain(acknowledged);
        }
    }

    @Test
    void oneStaleAndOneWipedWaitForTheThird() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.stop("b");
            group.backUp("b");
            group.start("b");
            group.writeAndTruncate();
            group.assertWhole();
            group.stop("a", "b", "c");
            group.wipe("a");
            group.restore("b");
            group.start("a", "b");
            assertUnavailable(group, "a", "b");
            group.start("c");
            group.assertWhole();
            assertThat(group.node("a").machine.installs).hasValue(1);
        }
    }

    @Test
    void allRestartAndTheLeadersDiskIsLost() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.isolate("c");
            group.write(10, 100);
            group.stop("a", "b", "c");
            group.heal();
            group.wipe("a");
            group.start("a", "b", "c");
            assertThat(group.leader().self()).isEqualTo("b");
            group.assertWhole();
        }
    }

    @Test
    void theBestLogLeadsAboveATermThatOnlyAnotherReplicaSaw() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.stop("c");
            group.write(5, 100);
            group.stop("a", "b");
            Files.writeString(
                    group.log("c").segments().getFirst().file().resolveSibling("raft-meta"), "term=40\nvotedFor=c\n");
            group.start("a", "b", "c");
            assertThat(group.leader().term()).isGreaterThan(40);
            group.assertWhole();
        }
    }

    @Test
    void twoOfThreeRestartAndAgainDuringRecovery() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.writeAndTruncate();
            group.stop("b", "c");
            group.wipe("b");
            group.start("b", "c");
            group.write(1, 100);
            group.stop("a");
            group.start("a");
            group.assertWhole();
        }
    }

    @Test
    void aRecoveringReplicaDoesNotConfirmALeader() throws IOException {
        try (TestGroup group = threeLedByA()) {
            Node leader = group.node("a");
            long term = leader.term();

            group.isolate("b");
            group.stop("c");
            group.start("c");
            Voters voters = new Voters(List.of("a", "b", "c"), List.of());
            assertThat(leader.host
                            .termChecks()
                            .confirm(group.id(), term, voters, Incumbents.NONE, Duration.ZERO)
                            .join())
                    .isFalse();
            assertUnavailable(group, "c");
            group.heal();
            group.assertWhole();
        }
    }

    @Test
    void eitherOfTwoVotersMayLoseItsDisk() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b")) {
            for (String name : List.of("a", "b")) {
                group.assertWhole();
                group.stop(name);
                group.wipe(name);
                group.start(name);
            }
            group.assertWhole();
        }
    }

    @Test
    void twoOfFiveReturnEmptyWhileTheOthersServe() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c", "d", "e")) {
            group.assertWhole();
            group.stop("a", "b");
            group.wipe("a");
            group.wipe("b");
            group.write(5, 100);
            group.start("a", "b");
            group.assertWhole();
            group.stop("c", "d");
            group.assertWhole();
        }
    }

    /** After the power cut, c has never heard of the only replica that may lead. */
    @Test
    void anOldDiskRemembersOldMembers() throws IOException {
        try (TestGroup group = threeLedByA()) {
            group.stop("c");
            group.backUp("c");
            group.start("c");
            group.start("d", List.of("a", "b", "c"));
            group.changeMembersAt("a", List.of("a", "c", "d"));
            group.stop("b");
            group.assertWhole();
            group.stop("a", "c", "d");
            group.wipe("a");
            group.restore("c");
            group.start("a", "c", "d");
            assertThat(group.leader().self()).isEqualTo("d");
            group.assertWhole();
            assertThat(group.node("c").replica.status().members()).containsExactly("a", "c", "d");
        }
    }

    @Test
    void aReplicaThatWinsTheRollCallAndCannotStoreItsTermFails() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("a", "b", "c");
            List<String> names = List.of("a", "b", "c");
            List<Path> obstacles = new ArrayList<>();
            for (String name : names) {
                group.start(name);
                Path current =
                        group.log(name).root().resolve(group.id().toString()).resolve("current");
                obstacles.add(Files.createDirectory(current.resolve("raft-meta.tmp")));
                group.isolate(name);
            }
            group.heal();
            TestGroup.eventually()
                    .until(() -> names.stream()
                            .anyMatch(name -> !group.node(name).failures.isEmpty()));
            group.stop("a", "b", "c");
            IOUtils.rm(obstacles.toArray(Path[]::new));
            group.start("a", "b", "c");
            group.assertWhole();
        }
    }

    @Test
    void aPromiseOutlivesARestart() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("a", "b", "c");
            group.start("a");
            RecoveryElection.Claim claim =
                    new RecoveryElection.Claim(group.id(), 1000, new Machine.Position(999, 999), List.of(), false);
            Supplier<Optional<RecoveryGate.Promise>> promise = () -> ((RatisReplica) group.node("a").replica)
                    .promise(claim)
                    .join()
                    .promise();
            assertThat(promise.get()).isPresent();
            group.stop("a");
            group.start("a");
            assertThat(promise.get()).isEmpty();
            group.start("b", "c");
            group.assertWhole();
        }
    }
}
