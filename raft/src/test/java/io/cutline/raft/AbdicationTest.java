package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders whose disks hang, while their heartbeats go on. */
class AbdicationTest {
    @TempDir
    Path root;

    private final CompletableFuture<Void> mended = new CompletableFuture<>();
    private final ThreadScheduler prober = new ThreadScheduler("disk");
    private TestGroup group;

    @AfterEach
    void stop() {
        mended.complete(null);
        prober.close();
        group.close();
    }

    @Test
    void theLeadMovesThoughTheThreadThatTendsTheReplicaHangsToo() throws IOException {
        group = new TestGroup(root, TestGroup.PATIENT, "a", "b", "c");
        TestGroup.Node sick = group.leader("a");
        group.assertWhole();
        var _ = ((RatisReplica) sick.replica).inbox().handle(mended::join);
        assertThatTheOthersGoOnOnceItsDiskHangs(sick);
    }

    @Test
    void aLeaderWhoseReplicaFailsTellsAFollowerToStand() throws IOException {
        group = TestGroup.steady(root, Duration.ofSeconds(15), "a", "b", "c");
        group.assertWhole();
        TestGroup.Node sick = group.leader();
        // Unlike the replica's own term, that of its last entry does not rise with a rival's candidacy.
        long term = ((RatisReplica) sick.replica).last().term();
        try (Stalls stalls = new Stalls(root)) {
            long brokeNanos = System.nanoTime();
            sick.machine.broken = true;
            var _ = sick.replica.submit(term, new byte[1]);
            eventually().until(() -> group.leader().term() > term);
            Duration took = Duration.ofNanos(System.nanoTime() - brokeNanos);
            assertThat(group.nodes()).anyMatch(node -> !node.equals(sick) && wasCalledToStand(node, term));
            stalls.assertUnlessStalledFor(
                    TestGroup.ELECTION_STALL, () -> assertThat(took).isLessThan(Duration.ofSeconds(4)));
        }
    }

    /** Asks in turn with the messages, since an election may be won before the call that began it is on record. */
    private static boolean wasCalledToStand(TestGroup.Node node, long term) {
        RatisReplica replica = (RatisReplica) node.replica;
        return replica.inbox()
                .handle(() -> replica.running().wasCalledToStandIn(term))
                .join();
    }

    @Test
    void andThoughTheLeaderNeverGotReady() throws IOException {
        group = new TestGroup(root, TestGroup.PATIENT, "a", "b", "c");
        TestGroup.Node leader = group.leader("b");
        TestGroup.Node sick = group.node("a");
        group.assertWhole();
        CompletableFuture<Void> appliesNothing = new CompletableFuture<>();
        var machine = sick.machine;
        Thread.ofPlatform().start(() -> {
            synchronized (machine) {
                appliesNothing.complete(null);
                mended.join();
            }
        });
        appliesNothing.join();
        group.write(1, 0);
        eventually().ignoreExceptions().until(() -> {
            group.currentLeader()
                    .orElse(leader)
                    .replica
                    .transferLeadership("a")
                    .exceptionally(_ -> null)
                    .join();
            return ((RatisReplica) sick.replica).running().isLeader();
        });
        assertThatTheOthersGoOnOnceItsDiskHangs(sick);
    }

    private void assertThatTheOthersGoOnOnceItsDiskHangs(TestGroup.Node sick) {
        sick.health.disk().watch(prober, mended::join);
        eventually().until(() -> !group.leader().self().equals(sick.self()));
        group.write(3, 0);
        mended.complete(null);
        group.assertWhole();
    }
}
