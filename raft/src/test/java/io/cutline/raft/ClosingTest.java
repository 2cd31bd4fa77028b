package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose disk fails or hangs while it is being closed. */
@Execution(ExecutionMode.CONCURRENT)
class ClosingTest {
    private static final int CACHE_BYTES = 32 << 10;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloseEndsThoughTheLogCannotBeRead(boolean begunByRatis) throws IOException {
        RaftSettings settings = new RaftSettings(TestGroup.SETTINGS.electionTimeout(), 1 << 20, 8, CACHE_BYTES);
        TestGroup group = new TestGroup(root, settings, "a");
        group.write(1, 0);
        Node node = group.leader();
        RatisRun run = ((RatisReplica) node.replica).running();
        long first = run.last().index() + 1;

        // The thread that applies is held in the first entry's reply, until the second is committed and only on disk.
        CompletableFuture<Void> gate = new CompletableFuture<>();
        ListMachine machine = node.machine;
        synchronized (machine) {
            node.replica.submit(node.term(), new byte[1]).thenRun(gate::join);
        }
        node.replica.submit(node.term(), new byte[2 * CACHE_BYTES]);
        eventually().until(() -> run.commitIndex() > first && run.cache().bytes() == 0);
        Path file = group.log("a").segments().getLast().file();
        Path aside = Files.move(file, root.resolve("aside"));

        RaftServer.Division division = run.server().getDivision(RaftGroupId.valueOf(group.id()));
        Thread.ofPlatform().daemon().start(begunByRatis ? division::close : node.replica::close);
        eventually().until(() -> isInCall(_ -> true, "stopAndJoin") && !run.isAlive());
        gate.complete(null);
        Thread closer = Thread.ofPlatform().daemon().start(() -> group.stop("a"));
        eventually().until(() -> !closer.isAlive());

        Files.move(aside, file);
        try (group) {
            group.start("a");
            group.assertWhole();
        }
    }

    /** By itself Ratis waits three seconds for its writer, and then frees that thread's buffer and unlocks the folder. */
    @Test
    void aCloseWaitsForAWriterThatHangs() throws IOException {
        try (TestGroup group = new TestGroup(root, "a")) {
            group.write(1, 0);
            Node node = group.leader();
            String ratisName = RaftGroupId.valueOf(group.id()).toString();
            Thread closer;
            // Each sync begins under this lock.
            synchronized (((RatisReplica) node.replica).folder()) {
                node.replica.submit(node.term(), new byte[1]);
                eventually().until(() -> isInCall(name -> name.contains(ratisName), "syncNewSegments"));
                closer = Thread.ofPlatform().daemon().start(() -> group.stop("a"));
                throughout().during(Duration.ofSeconds(6)).until(closer::isAlive);
            }
            eventually().until(() -> !closer.isAlive());
            group.start("a");
            group.assertWhole();
        }
    }

    /** It does so on the writer's thread, and waits there under the log's lock for the thread that evicts, which takes that lock. */
    @Test
    void evictionHasStoppedBeforeRatisClosesALogThatItCannotSync() throws IOException {
        try (TestGroup group = new TestGroup(root, "a")) {
            group.write(1, 0);
            Node node = group.leader();
            RatisReplica replica = (RatisReplica) node.replica;
            SegmentedRaftLog log = (SegmentedRaftLog) replica.running().log();
            String ratisName = RaftGroupId.valueOf(group.id()).toString();
            Predicate<String> writer = name -> name.contains(ratisName) && name.endsWith("LogWorker");
            Path current = group.log("a").segments().getLast().file().getParent();
            // This lock holds back the replica's own shutdown, which would stop the eviction too.
            synchronized (replica) {
                AutoCloseableLock lock;
                synchronized (replica.folder()) {
                    replica.submit(node.term(), new byte[1]);
                    eventually().until(() -> isInCall(writer, "syncNewSegments"));
                    lock = log.writeLock();
                    Files.move(current, root.resolve("aside"));
                }
                try (lock) {
                    eventually().until(() -> isInCall(writer, "writeLock") || isInCall(writer, "stopEviction"));
                    assertThat(isInCall(writer, "stopEviction")
                                    || !isInCall(name -> name.contains(ratisName + "-cacheEviction"), "run"))
                            .isTrue();
                }
            }
            eventually().until(() -> !node.failures.isEmpty());
        }
    }

    private static boolean isInCall(Predicate<String> thread, String method) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(entry -> thread.test(entry.getKey().getName()))
                .flatMap(entry -> Stream.of(entry.getValue()))
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }
}
