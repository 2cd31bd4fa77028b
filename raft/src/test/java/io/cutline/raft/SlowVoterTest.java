package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One voter takes longer over each message than a round of the recovery election waits, or a leader would. */
@Execution(ExecutionMode.CONCURRENT)
class SlowVoterTest {
    @TempDir
    Path root;

    @Test
    void itHandsOnWritesThatOnlyItHasAfterAllRestart() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.stop("c");
            group.write(5, 0);
            group.stop("a", "b");
            group.wipe("b");
            goesOnBesideSlowA(group, "a", "b", "c");
        }
    }

    @Test
    void itsVoteIsNotWaitedForAfterAnotherRestarts() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("b");
            group.assertWhole();
            group.slowDown("a", Duration.ofMillis(1200), Rpc.Lane.values());
            group.stop("b");
            goesOnBesideSlowA(group, "b");
        }
    }

    /** A round trip of one and a half election timeouts, as among nodes that are starved of CPU. */
    @Test
    void votersThatAreAllSlowStillElectALeaderAndTakeWrites() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            List.of("a", "b", "c").forEach(node -> group.slowDown(node, Duration.ofMillis(375), Rpc.Lane.values()));
            group.stop("a");

            TestGroup.eventually().until(() -> group.tryWrite(0));
            TestGroup.eventually()
                    .until(() -> group.leader()
                            .replica
                            .confirmLeadership(group.leader().term())
                            .join());
            group.start("a");
            group.heal();
            group.assertWhole();
        }
    }

    /** 761. A ping is given up after 2 s, so nothing tells these voters from dead ones. */
    @Test
    void expectedToFailVotersThatAreAllOverTwoSecondsApartElectALeader() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            List.of("a", "b", "c").forEach(node -> group.slowDown(node, Duration.ofMillis(1500), Rpc.Lane.values()));
            group.stop("a");

            TestGroup.eventually().during(Duration.ofSeconds(15)).until(() -> !group.tryWrite(0));
        }
    }

    private static void goesOnBesideSlowA(TestGroup group, String... starting) throws IOException {
        group.slowDown("a", Duration.ofMillis(1200), Rpc.Lane.values());
        group.start(starting);
        TestGroup.eventually().atMost(Duration.ofMinutes(3)).until(() -> group.tryWrite(0));
        group.heal();
        group.assertWhole();
    }
}
