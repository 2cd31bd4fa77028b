package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders whose disks hang, while their heartbeats go on. */
class AbdicationTest {
    /** So that no ordinary election, on a busy machine, does the work. */
    private static final RaftSettings PATIENT = new RaftSettings(Duration.ofSeconds(3), 16 << 10, 1);

    private final CompletableFuture<Void> mended = new CompletableFuture<>();
    private final ThreadScheduler prober = new ThreadScheduler("disk");
    private TestGroup group;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        group = new TestGroup(root, PATIENT, "a", "b", "c");
    }

    @AfterEach
    void stop() {
        mended.complete(null);
        prober.close();
        group.close();
    }

    @Test
    void theLeadMovesThoughTheThreadThatTendsTheReplicaHangsToo() {
        TestGroup.Node sick = group.leader("a");
        group.assertWhole();
        var _ = ((RatisReplica) sick.replica).inbox().handle(mended::join);
        assertThatTheOthersGoOnOnceItsDiskHangs(sick);
    }

    @Test
    void aLeaderWhoseReplicaFailsTellsAFollowerToStand() {
        TestGroup.Node sick = group.leader("a");
        group.assertWhole();
        long term = sick.term();
        sick.machine.broken = true;
        var _ = sick.replica.submit(term, new byte[1]);
        eventually().until(() -> group.leader().term() > term);
        assertThat(List.of("b", "c"))
                .anyMatch(name ->
                        ((RatisReplica) group.node(name).replica).running().wasCalledToStandIn(term));
    }

    @Test
    void andThoughTheLeaderNeverGotReady() {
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
