package io.cutline.cluster.raft;

import static io.cutline.cluster.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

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
            group.leader("a").replica.changeMembers(List.of("a", "b", "x")).join();
            group.nodes().forEach(node -> node.replica.expectLearners(List.of("c")));
            group.assertWhole();
            group.stop("a");
            group.assertWhole();
            assertThat(group.leader().self()).isIn("b", "x");
        }
    }
}
