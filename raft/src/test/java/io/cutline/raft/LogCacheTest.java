package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs that may keep far less on the heap than one file holds, as on a node with very many groups. */
class LogCacheTest {
    private static final long CACHE_BYTES = 32 << 10;
    private static final RaftSettings SETTINGS =
            new RaftSettings(TestGroup.SETTINGS.electionTimeout(), 1 << 20, 8, CACHE_BYTES);

    @TempDir
    Path root;

    @Test
    void aLogKeepsWithinItsShareAndIsStillReadForFollowersAndAfterARestart() throws IOException {
        try (TestGroup group = new TestGroup(root, SETTINGS, "a", "b", "c")) {
            group.write(1, 0);
            group.assertWhole();
            group.stop("c");
            group.write(10, 20 << 10);
            group.write(2, 5 * EntryChunk.MAX_BYTES);
            awaitSmallCaches(group);
            group.write(10, 20 << 10);
            awaitSmallCaches(group);

            group.start("c");
            group.assertWhole();
            awaitSmallCaches(group);

            group.stop("a", "b", "c");
            group.start("a", "b", "c");
            group.assertWhole();
            awaitSmallCaches(group);
        }
    }

    /** Each entry of a file has a record on the heap, which is larger than a small entry itself. */
    @Test
    void spareFilesGoOnceTheirEntriesAreTooManyForTheHeap() throws IOException {
        try (TestGroup group = new TestGroup(root, SETTINGS, "a")) {
            TestGroup.Node leader = group.leader();
            RatisRun run = ((RatisReplica) leader.replica).running();
            group.writeAtOnce(1000);
            group.write(1, 0);
            eventually().pollInterval(Duration.ofMillis(200)).until(() -> {
                group.write(1, 0);
                leader.machine.commit();
                return run.log().getStartIndex() > 1000 - CACHE_BYTES / 200;
            });
            group.stop("a");
            group.start("a");
            group.assertWhole();
        }
    }

    /** As it closes a file, Ratis counts all in it as synced. But it ignores a sync that fails, and does not sync the file's name. */
    @Test
    void aFileIsNotClosedEarlyWhileItHasEntriesToSync() throws IOException {
        try (TestGroup group = new TestGroup(root, SETTINGS, "a")) {
            group.write(1, 0);
            TestGroup.Node leader = group.leader();
            RatisRun run = ((RatisReplica) leader.replica).running();
            LogFolder folder = ((RatisReplica) leader.replica).folder();
            long first = run.last().index() + 1;
            // Each sync begins under this lock.
            synchronized (folder) {
                for (long index = first; index < first + 3; index++) {
                    leader.replica.submit(leader.term(), new byte[2 * (int) CACHE_BYTES]);
                    long appended = index;
                    eventually().until(() -> run.last().index() >= appended);
                    run.cache().trim();
                }
            }
            eventually().until(() -> run.syncedIndex() >= first + 2);

            assertThat(group.log("a").segments()).allMatch(segment -> segment.start() <= first);
            awaitSmallCaches(group);
        }
    }

    private static void awaitSmallCaches(TestGroup group) {
        for (TestGroup.Node node : group.nodes()) {
            eventually()
                    .until(() -> ((RatisReplica) node.replica).running().cache().bytes() <= CACHE_BYTES);
        }
    }
}
