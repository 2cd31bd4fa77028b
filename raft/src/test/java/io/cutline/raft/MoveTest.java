package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A group keeps a majority at each step of a move, and needs no node back that it lost on the way. */
@Execution(ExecutionMode.CONCURRENT)
class MoveTest {
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final List<String> FOUR = List.of("a", "b", "c", "d");

    @TempDir
    Path folder;

    @Test
    void aNewcomerIsNoVoterUntilItMayVote() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.start("d");
            ListMachine machine = group.node("d").machine;
            // It takes the whole log, and applies none of it.
            synchronized (machine) {
                group.leader("a").replica.changeMembers(FOUR);
                throughout().until(() -> replica(group, "a").voters().all().equals(THREE));
                group.stop("a");
                group.write(1, 0);
            }
            change(group, "b", List.of("b", "c", "d"));
            group.assertWhole();
        }
    }

    @Test
    void aNewcomerVotesBeforeItHasHeardThatItIsAVoter() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.start("d");
            group.leader("a");
            group.beforeAppendTo = (node, _) -> {
                if (node.equals("d") && group.node("a") != null && isVoterAt(group, "a", "d")) {
                    group.cut("a", "d");
                }
            };
            eventually().until(() -> {
                group.leader("a").replica.changeMembers(FOUR);
                return isVoterAt(group, "b", "d") && isVoterAt(group, "c", "d");
            });
            group.beforeAppendTo = (_, _) -> {};
            group.stop("a");
            group.assertWhole();
        }
    }

    @Test
    void aNewcomerThatOnceVotedInALaterTermCanJoin() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.start("d");
            group.stop("d");
            group.log("d").writeTerm(group.leader().term() + 2);
            group.start("d");
            eventually().until(() -> {
                group.leader().replica.changeMembers(FOUR);
                return isVoterAt(group, "d", "d");
            });
            group.assertWhole();
        }
    }

    @Test
    void aVoterThatMissedAWholeMoveVotesForTheNewcomer() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.start("d");
            group.leader("a");
            group.isolate("b");
            change(group, "a", List.of("a", "b", "d"));
            group.write(3, 0);
            group.stop("a", "c");
            group.heal();
            group.assertWhole();
        }
    }

    @Test
    void aVoterOnItsWayOutStillVotes() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c", "d")) {
            loseTheLeaderWhileRemovingD(group);
            group.write(1, 0);
            group.stop("d");
            group.assertWhole();
        }
    }

    @Test
    void aLeaderThatWasElectedDuringARemovalCanAddThatVoterAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c", "d")) {
            loseTheLeaderWhileRemovingD(group);
            group.start("a");
            group.write(1, 0);
            change(group::leader, FOUR);
            group.assertWhole();
        }
    }

    /** Waits until the Ratis of d has noticed that it is to go. */
    private static void loseTheLeaderWhileRemovingD(TestGroup group) {
        RatisRun leaver = replica(group, "d").running();
        HalfChangedTest.stopTheLeaderWhileItRemovesD(group);
        eventually().until(() -> !leaver.isAlive());
        HalfChangedTest.mend(group);
    }

    @Test
    void votersThatAreDownGoBeforeThoseThatAreUp() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c", "d", "e")) {
            group.assertWhole();
            group.leader("a");
            group.stop("c", "e");
            change(group, "a", THREE);
            group.stop("d");
            group.assertWhole();
        }
    }

    @Test
    void noVoterGoesWhileTheRestCannotDoWithoutIt() throws IOException {
        try (TestGroup group = TestGroup.steady(folder, Duration.ofSeconds(6), "a", "b", "c")) {
            group.assertWhole();
            RaftReplica leader = group.leader("a").replica;
            group.stop("b");
            assertThatThrownBy(leader.changeMembers(List.of("a", "b"))::join).hasMessageContaining("no majority");
            assertThat(leader.status().members()).isEqualTo(THREE);
            group.assertWhole();
        }
    }

    @Test
    void aReportThatMeetsRatisClosingItselfDoesNotFailTheReplica() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.start("d");
            RatisReplica outsider = replica(group, "d");
            assertThatThrownBy(outsider.inbox().handle(() -> {
                outsider.running()
                        .server()
                        .getDivision(RaftGroupId.valueOf(group.id()))
                        .close();
                return outsider.last();
            })::join);
            assertThat(outsider.role()).isNotEqualTo(RaftReplica.Role.FAILED);
            change(group, "a", FOUR);
            group.assertWhole();
        }
    }

    static void change(TestGroup group, String leader, List<String> members) {
        change(() -> group.leader(leader), members);
    }

    /** Asks again after a failure, as the replica's owner does. */
    static void change(Supplier<TestGroup.Node> leader, List<String> members) {
        eventually().ignoreExceptions().until(() -> {
            leader.get().replica.changeMembers(members).join();
            return true;
        });
    }

    private static boolean isVoterAt(TestGroup group, String node, String voter) {
        return replica(group, node).voters().current().contains(voter);
    }

    private static RatisReplica replica(TestGroup group, String node) {
        return (RatisReplica) group.node(node).replica;
    }
}
