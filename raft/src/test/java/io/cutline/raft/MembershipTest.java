package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.rpc.BootClock;
import io.cutline.raft.RaftReplica.Role;
import io.cutline.raft.TestGroup.Node;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
    private static final List<String> FOUNDERS = List.of("a", "b", "c");

    /** No longer, since Ratis takes a newcomer to have been silent for 1.4 of these, and gives up on it at 15 s. */
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(6);

    @TempDir
    Path folder;

    @Test
    void aChangeTakesOneCallAndCostsTheLeaderNothing() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, LONG_TIMEOUT, "a")) {
            group.start("b", "c", "d");
            group.forbidTakeovers();
            Node leader = group.leader();
            long term = leader.term();
            leader.replica.changeMembers(FOUNDERS).join();
            group.stop("c");
            leader.replica.changeMembers(List.of("a", "b", "d")).join();
            leader.replica.changeMembers(List.of("a")).join();

            assertThat(leader.replica.status().members()).containsExactly("a");
            assertThat(group.leader().term()).isEqualTo(term);
        }
    }

    @Test
    void aDeadMemberIsReplacedFromASnapshotThatCarriesTheVoters() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("c");
            group.writeAndTruncate();
            group.start("d", FOUNDERS);
            group.changeMembers(List.of("a", "b", "d"));
            group.assertWhole();
            assertThat(group.node("d").machine.installs).hasValue(1);

            // Now the entries that named d go too, and b must learn of it from a snapshot alone.
            group.writeAndTruncate();
            group.stop("b");
            group.wipe("b");
            group.start("b");
            group.assertWhole();
            group.stop("a", "b", "d");
            group.start("a", "b", "d");
            assertThat(group.node("b").replica.status().members()).containsExactly("a", "b", "d");
            group.assertWhole();
        }
    }

    @Test
    void aLoneReplicaMovesAndTheOldOneDoesNotFail() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(5, 100);
            group.start("b", List.of("a"));
            Node old = group.leader();
            assertThatThrownBy(old.replica.changeMembers(List.of("b"))::join).hasMessageContaining("hand over first");
            group.changeMembers(List.of("a", "b"));
            group.changeMembersAt("b", List.of("b"));
            assertThat(group.node("b").replica.status().members()).containsExactly("b");
            throughout().until(() -> old.role() == Role.FOLLOWER && group.tryWrite(0));
            group.stop("a");
            group.assertWhole();
        }
    }

    @Test
    void aRemovedReplicaThatKeptRunningCanBeAddedAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.changeMembersAt("a", List.of("a", "b"));
            throughout().until(() -> group.node("c").failures.isEmpty());
            group.write(3, 100);
            group.changeMembers(FOUNDERS);
            group.assertWhole();
        }
    }

    @Test
    void aChangeCannotBeCalledOffBehindItsBack() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, LONG_TIMEOUT, "a", "b", "c")) {
            group.assertWhole();
            RaftReplica leader = group.leader().replica;
            List<String> four = List.of("a", "b", "c", "d");
            CompletableFuture<Void> first = leader.changeMembers(four);
            CompletableFuture<Void> second = leader.changeMembers(four);
            assertThatThrownBy(CompletableFuture.anyOf(first, second)::join).hasMessageContaining("already changing");
            assertThatThrownBy(leader.changeMembers(FOUNDERS)::join).hasMessageContaining("already changing");
            group.start("d", FOUNDERS);
            eventually().until(() -> leader.status().members().equals(four));
            group.assertWhole();
        }
    }

    @Test
    void theLeadGoesRoundUnderLoadAndNothingIsLostOrRepeated() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            AtomicBoolean done = new AtomicBoolean();
            CompletableFuture<Void> load = CompletableFuture.runAsync(
                    () -> {
                        while (!done.get()) {
                            group.write(1, 100);
                        }
                    },
                    task -> new Thread(task).start());
            for (int i = 1; i <= 9; i++) {
                group.leader(FOUNDERS.get(i % 3));
                int before = group.leader().machine.entries().size();
                eventually().until(() -> group.leader().machine.entries().size() > before);
            }
            done.set(true);
            load.join();
            group.assertWhole();
        }
    }

    @Test
    void theLeadIsNotHandedToAReplicaThatIsAway() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, LONG_TIMEOUT, "a", "b", "c")) {
            group.assertWhole();
            Node leader = group.leader("a");
            group.stop("c");
            assertThatThrownBy(leader.replica.transferLeadership("c")::join).hasMessageContaining("no trusted replica");
            group.assertWhole();
        }
    }

    /** Ratis elects a replica at once if it takes itself for the only voter, or for the only old one of a change. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedReplicaThatWasOnceAloneIsNotToldSoByASnapshot(boolean halfGrown) throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.writeAndTruncate();
            LogEntryProto alone = group.log("a").configuration().orElseThrow();
            group.start("b", List.of("a"));
            Path mark = group.log("b").root().resolve("committed");
            byte[] firstMark = Files.readAllBytes(mark);
            group.changeMembers(List.of("a", "b"));
            group.assertWhole();
            group.stop("a", "b");
            // As if the power had failed before b applied the change.
            var joint = RatisRun.configurationOf(List.of("a", "b")).toBuilder()
                    .addAllOldPeers(alone.getConfigurationEntry().getPeersList());
            group.log("b")
                    .writeConfiguration(
                            halfGrown
                                    ? alone.toBuilder()
                                            .setConfigurationEntry(joint)
                                            .build()
                                    : alone);
            Files.write(mark, firstMark);
            group.wipe("a");

            group.start("a", List.of("a", "b"));
            var told = new CompletableFuture<LogEntryProto>();
            group.node("a").machine.onInstall = () -> told.complete(
                    Futures.unchecked(() -> group.log("a").configuration().orElseThrow()));
            group.start("b", List.of("a", "b"));
            eventually().until(told::isDone);
            Voters voters = ReplicationLimit.votersIn(told.join());
            assertThat(voters.current()).containsExactlyInAnyOrder("a", "b");
            assertThat(voters.previous()).isEmpty();
            group.assertWhole();
        }
    }

    @Test
    void aLoneSurvivorGoesOnWhenForcedAndGrowsAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.write(5, 100);
            group.assertWhole();
            group.stop("a", "b");
            group.node("c")
                    .replica
                    .forceMembers(List.of("c"), 0, sighting(group, "c"))
                    .join();
            group.assertWhole();
            assertThat(group.leader().term()).isGreaterThan(RaftReplica.TERMS_SKIPPED_BY_FORCE);
            group.stop("c");
            group.start("c");
            group.start("d", List.of("c"));
            group.changeMembers(List.of("c", "d"));
            group.assertWhole();
        }
    }

    /** The node that runs the command may be paused between looking and forcing. */
    @Test
    void aForceThatComesAfterTheGroupHasGoneOnIsRefused() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("a", "b");
            var seen = sighting(group, "c");
            group.start("a", "b");
            group.write(5, 100);
            group.assertWhole();
            assertThatThrownBy(group.node("c").replica.forceMembers(List.of("c"), 0, seen)::join)
                    .hasMessageContaining("had a leader since");
            group.assertWhole();
        }
    }

    /** The others may have gone on without it, and it may be the one that was paused. */
    @Test
    void soIsOneThatComesLongAfterTheReplicaWasSeen() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("a", "b");
            var now = sighting(group, "c").orElseThrow();
            long then = BootClock.nanoTime() - 2 * RaftReplica.Sighting.GOOD_FOR.toNanos();
            var seen = new RaftReplica.Sighting(now.term(), now.lastIndex(), now.members(), Optional.of(then));
            assertThatThrownBy(group.node("c").replica.forceMembers(List.of("c"), 0, Optional.of(seen))::join)
                    .hasMessageContaining("had a leader since");
        }
    }

    private static Optional<RaftReplica.Sighting> sighting(TestGroup group, String name) {
        RaftReplica replica = group.node(name).replica;
        RaftReplica.Status status = replica.status();
        return Optional.of(
                new RaftReplica.Sighting(status.term(), replica.syncedIndex(), status.members(), Optional.empty()));
    }

    @Test
    void aForcedSurvivorTakesTheVotersThatAnElectionLoggedJustAfterItsLastEntry() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            String lagging = group.leader().self();
            String ahead = lagging.equals("c") ? "b" : "c";
            group.stop(lagging);
            group.write(5, 100);
            group.stop(Stream.of("a", "b", "c")
                    .filter(name -> !name.equals(lagging))
                    .toArray(String[]::new));
            group.start(lagging, ahead);

            for (String name : List.of(lagging, ahead)) {
                group.node(name)
                        .replica
                        .forceMembers(List.of(lagging, ahead), 0, sighting(group, name))
                        .join();
            }

            group.assertWhole();
            assertThat(group.node(lagging).replica.status().members()).containsExactlyInAnyOrder(lagging, ahead);
        }
    }

    @Test
    void forcedSurvivorsKeepTheBetterOfTheirLogs() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("b");
            group.write(5, 100);
            group.stop("a", "c");
            group.start("b", "c");
            group.node("b")
                    .replica
                    .forceMembers(List.of("b", "c"), 0, sighting(group, "b"))
                    .join();
            group.node("c")
                    .replica
                    .forceMembers(List.of("b", "c"), 0, sighting(group, "c"))
                    .join();
            group.assertWhole();
            assertThat(group.node("b").replica.status().members()).containsExactly("b", "c");
        }
    }
}
