package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters a, b and c, and learners x and y, on real Ratis. */
@Execution(ExecutionMode.CONCURRENT)
class LearnerTest {
    @TempDir
    Path folder;

    private static void start(TestGroup group, String... names) throws IOException {
        group.start(names);
        group.nodes().forEach(node -> node.replica.expectLearners(List.of("x", "y")));
    }

    @Test
    void learnersAreFilledByEachLeaderAndNoElectionWaitsForThem() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.writeAndTruncate();
            start(group, "x", "y");
            group.assertWhole();
            assertThat(group.node("x").machine.installs).hasValue(1);

            group.stop("a", "b", "c", "x", "y");
            start(group, "a", "b", "c");
            group.assertWhole();
            start(group, "x", "y");
            group.stop(group.leader().self());
            group.assertWhole();
            assertThat(group.leader().replica.status().members()).containsExactly("a", "b", "c");
        }
    }

    /** Voters that go back to old disks go through the same terms again, so terms and indices alone show nothing. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aLearnerNoticesThatItsEntriesWereWrittenAgainInTheSameTerm(int writesSince) throws IOException {
        List<String> voters = List.of("a", "b", "c");
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("a", "b", "c");
            for (String voter : voters) {
                group.backUp(voter);
            }
            start(group, "a", "b", "c", "x");
            group.write(10, 10);
            group.assertWhole();
            group.stop("a", "b", "c", "x");
            for (String voter : voters) {
                group.restore(voter);
            }
            start(group, "a", "b", "c");
            group.write(writesSince, 10);

            start(group, "x");
            eventually().until(() -> !group.node("x").failures.isEmpty());
            assertThat(group.node("x").failures).singleElement().isInstanceOf(LostEntriesException.class);
        }
    }

    @Test
    void aLeaderThatReachesOnlyLearnersCommitsNothingAndAdmitsNone() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            start(group, "x", "y");
            group.assertWhole();
            group.stop("y");
            group.backUp("y");
            start(group, "y");
            group.assertWhole();
            group.stop("y");
            group.restore("y");

            Node leader = group.leader("a");
            long term = leader.term();
            group.stop("b", "c");
            start(group, "y");
            assertThat(leader.replica.confirmLeadership(term).join()).isFalse();
            assertThat(group.tryWrite(1)).isFalse();
            throughout().until(() -> group.node("y").role() == RaftReplica.Role.RECOVERING);

            start(group, "b", "c");
            group.assertWhole();
        }
    }

    @Test
    void aLearnerThatOnceStoodInALaterTermIsFedAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            start(group, "x");
            group.assertWhole();
            group.stop("x");
            group.log("x").writeTerm(group.leader().term() + 2);
            start(group, "x");
            group.assertWhole();
        }
    }

    @Test
    void aLearnerBecomesAVoterAndAVoterALearner() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            start(group, "x");
            group.assertWhole();
            group.changeMembersAt("a", List.of("a", "b", "x"));
            group.nodes().forEach(node -> node.replica.expectLearners(List.of("c")));
            group.assertWhole();
            group.stop("a");
            group.assertWhole();
            assertThat(group.leader().self()).isIn("b", "x");
        }
    }
}
