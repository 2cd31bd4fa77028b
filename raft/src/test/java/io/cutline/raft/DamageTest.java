package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.raft.RaftReplica.Role;
import io.cutline.raft.TestGroup.Node;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors from the disk and the machine, and files that are not as they were left. */
@Execution(ExecutionMode.CONCURRENT)
class DamageTest {
    @TempDir
    Path folder;

    private static void flip(Path file, long offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Math.toIntExact(offset)] ^= 1;
        Files.write(file, bytes);
    }

    @Test
    void aMachineThatThrowsFailsItsReplicaAloneAndLosesNothing() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            Node leader = group.leader("a");
            leader.machine.broken = true;
            assertThat(group.tryWrite(10)).isFalse();
            eventually().until(() -> !leader.failures.isEmpty());
            assertThat(leader.role()).isEqualTo(Role.FAILED);
            assertThat(leader.failures)
                    .singleElement()
                    .extracting(Throwable::getMessage)
                    .isEqualTo("No space left on device");
            group.write(3, 10);
            group.stop("a");
            group.start("a");
            group.assertWhole();
        }
    }

    /** A file in the place of the log's folder makes every later write to it fail. */
    @Test
    void anErrorThatStopsAReplicaCountsAgainstItsDisk() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            Node leader = group.leader("a");
            assertThat(leader.health.disk().isSlow()).isFalse();
            leader.machine.broken = true;
            var _ = leader.replica.submit(leader.term(), new byte[1]);
            eventually().until(leader.health.disk()::isSlow);
        }
    }

    @Test
    void aLogThatCannotBeWrittenFailsItsReplicaAsLeaderOrFollower() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            for (String name : List.of("a", "b")) {
                group.assertWhole();
                group.leader("a");
                Node victim = group.node(name);
                Path log = group.log(name).segments().getFirst().file().getParent();
                Path aside = Files.move(log, log.resolveSibling("aside"));
                Files.createFile(log);
                group.writeAtOnce(50);
                group.write(5, 8 << 10);
                eventually().until(() -> victim.role() == Role.FAILED && victim.failures.size() == 1);
                group.stop(name);
                Files.delete(log);
                Files.move(aside, log);
                group.start(name);
            }
            group.assertWhole();
        }
    }

    /** The log's lock is fair, so holding it lines up the closing first, and the eviction from its cache behind that. */
    @Test
    void aReplicaClosesThoughItsLogIsAboutToEvictAFile() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(30, 8 << 10);
            RatisRun run = ((RatisReplica) group.leader().replica).running();
            var log = (RaftLogBase) run.log();
            CompletableFuture<Void> closed;
            try (var _ = log.readLock()) {
                closed = CompletableFuture.runAsync(
                        run::close, task -> Thread.ofPlatform().daemon().start(task));
                throughout().until(() -> !closed.isDone());
                for (long index = 0; index < 30; index++) {
                    log.get(index);
                }
                throughout().until(() -> !closed.isDone());
            }
            assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void aLeaderWhoseDiskHangsHandsOver() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            RatisReplica stuck = (RatisReplica) group.leader("a").replica;
            // Every sync of the log takes this lock.
            synchronized (stuck.folder()) {
                group.write(3, 10);
                assertThat(group.leader().self()).isNotEqualTo("a");
            }
            group.assertWhole();
        }
    }

    @Test
    void aTornTailIsCutOffAndFetchedAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.write(5, 1000);
            group.assertWhole();
            group.stop("a", "b", "c");
            Path tail = group.log("a").segments().getLast().file();
            flip(tail, Files.size(tail) / 2);
            // As after a power cut, which tears only what was not yet synced, and so was not yet marked as committed.
            Files.write(group.log("a").root().resolve("committed"), new byte[0]);
            byte[] torn = Files.readAllBytes(tail);
            Files.write(
                    group.log("b").segments().getLast().file(), new byte[] {100, 1, 2, 3}, StandardOpenOption.APPEND);
            group.start("a", "b", "c");
            group.assertWhole();
            try (Stream<Path> files = Files.list(group.log("a").root())) {
                assertThat(files.filter(file -> file.getFileName().toString().startsWith("torn")))
                        .singleElement(InstanceOfAssertFactories.PATH)
                        .hasBinaryContent(torn);
            }
        }
    }

    @Test
    void aFlawAmongCommittedEntriesIsCorruptionAndNothingIsCutOff() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(2, 1000);
            group.node("a").machine.commit();
            group.write(5, 1000);
            group.stop("a");
            Path tail = group.log("a").segments().getLast().file();
            byte[] sound = Files.readAllBytes(tail);

            // The header, an entry that the state has, one that it lacks, and the last.
            for (int offset : List.of(0, 500, sound.length / 2, sound.length - 1)) {
                flip(tail, offset);
                assertThatThrownBy(() -> group.start("a")).isInstanceOf(CorruptReplicaException.class);
                flip(tail, offset);
                assertThat(tail).hasBinaryContent(sound);
            }
            group.backUp("a");
            Files.write(tail, Arrays.copyOf(sound, sound.length / 2));
            assertCorrupt(group, "was committed up to");
            Files.delete(tail);
            assertCorrupt(group, "was committed up to");

            group.start("a");
            group.assertWhole();
        }
    }

    @Test
    void pastItsMarkALoneVoterStillTellsRotFromATear() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            Path mark = group.log("a").root().resolve("committed");
            byte[] firstMark = Files.readAllBytes(mark);
            group.write(5, 1000);
            group.stop("a");
            Files.write(mark, firstMark);
            LogSegment tail = group.log("a").segments().getLast();
            byte[] sound = Files.readAllBytes(tail.file());
            group.backUp("a");
            flip(tail.file(), 0);
            assertCorrupt(group, "and not torn");

            byte[] rotten = sound.clone();
            Arrays.fill(rotten, 100, sound.length, (byte) 1);
            Files.write(tail.file(), rotten);
            assertCorrupt(group, "and not torn");

            for (int from = 0; from < sound.length; from++) {
                byte[] torn = sound.clone();
                Arrays.fill(torn, from, Math.min(sound.length, (from / 512 + 1) * 512), (byte) 0);
                for (byte[] left : List.of(torn, Arrays.copyOf(sound, from))) {
                    Files.write(tail.file(), left);
                    assertThat(tail.read().rotten()).as("torn at %d", from).isFalse();
                }
            }
            group.start("a");
        }
    }

    @Test
    void aLoneVoterSyncsItsMarkBeforeEachAcknowledgement() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(1, 10);
            assertThat(syncsOf(group.log("a").root().resolve("committed"), () -> group.write(5, 1000)))
                    .hasSizeGreaterThanOrEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutItsMarkALoneVoterTakesNoFlawForATear(boolean ofOlderBuild) throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(5, 1000);
            group.stop("a");
            if (ofOlderBuild) {
                giveFormat4(group);
            }
            Files.delete(group.log("a").root().resolve("committed"));
            Path tail = group.log("a").segments().getLast().file();
            byte[] bytes = Files.readAllBytes(tail);
            Arrays.fill(bytes, bytes.length - 512, bytes.length, (byte) 0);
            Files.write(tail, bytes);
            group.backUp("a");
            assertCorrupt(group, "and no mark");
        }
    }

    @Test
    void onlyALoneLogOfAnOlderBuildMayLackItsMarkAndOnlyOnce() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(5, 1000);
            group.stop("a");
            Path mark = group.log("a").root().resolve("committed");
            giveFormat4(group);
            Files.delete(mark);
            group.log("a").prepare(Machine.Position.NONE);

            group.backUp("a");
            Files.delete(mark);
            assertCorrupt(group, "has lost the mark");
            flip(mark, 3);
            assertCorrupt(group, "has lost the mark");
            group.start("a");
            group.assertWhole();
        }
    }

    private static void giveFormat4(TestGroup group) throws IOException {
        Path voters = group.log("a").root().resolve("voters");
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(voters)).putInt(Integer.BYTES, 4);
        CRC32C crc = new CRC32C();
        crc.update(bytes.position(Integer.BYTES));
        Files.write(voters, bytes.putInt(0, (int) crc.getValue()).array());
    }

    /** As Ratis closes a file, it ignores a sync that fails. That is harmless only while it has synced every entry before. */
    @Test
    void aFullFileIsClosedWithNothingLeftToSync() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(1, 10);
            List<RecordedEvent> syncs = syncsOf(group.log("a").root(), () -> {
                group.writeAtOnce(1000);
                group.write(3, 40 << 10);
            });
            assertThat(group.log("a").segments()).hasSizeGreaterThan(3);
            assertThat(syncs.stream()
                            .flatMap(sync -> sync.getStackTrace().getFrames().stream())
                            .map(frame -> frame.getMethod().getType().getName()))
                    .anyMatch(type -> type.endsWith("$WriteLog"))
                    .noneMatch(type -> type.endsWith("$FinalizeLogSegment"));
        }
    }

    /** After a sync that failed, Linux still shows the bytes, but no later sync puts them on the disk. */
    @Test
    void entriesThatMayNeverHaveBeenSyncedAreWrittenAgain() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(1, 5000);
            Node node = group.leader();
            node.machine.commit();
            Machine.Position durable = node.machine.durable();
            group.stop("a");
            Path mark = group.log("a").root().resolve("committed");
            byte[] earlierMark = Files.readAllBytes(mark);
            group.start("a");
            group.write(1, 3000);
            group.stop("a");
            Files.write(mark, earlierMark);
            Path tail = group.log("a").segments().getLast().file();
            byte[] before = Files.readAllBytes(tail);

            assertThat(bytesWrittenByPreparing(group, durable, tail)).isGreaterThan(3000);
            assertThat(tail).hasBinaryContent(before);

            group.start("a");
            group.write(1, 3000);
            group.assertWhole();
            group.stop("a");
            tail = group.log("a").segments().getLast().file();
            assertThat(bytesWrittenByPreparing(group, durable, tail)).isZero();
        }
    }

    private long bytesWrittenByPreparing(TestGroup group, Machine.Position durable, Path file) throws IOException {
        Runnable prepare =
                () -> assertThatCode(() -> group.log("a").prepare(durable)).doesNotThrowAnyException();
        return eventsOf("jdk.FileWrite", file, prepare).stream()
                .mapToLong(write -> write.getLong("bytesWritten"))
                .sum();
    }

    private List<RecordedEvent> syncsOf(Path path, Runnable work) throws IOException {
        return eventsOf("jdk.FileForce", path, work);
    }

    /** Of the files at or below a path. */
    private List<RecordedEvent> eventsOf(String kind, Path path, Runnable work) throws IOException {
        try (Recording syncs = new Recording()) {
            syncs.enable(kind).with("throttle", "off").withoutThreshold().withStackTrace();
            syncs.start();
            work.run();
            syncs.dump(folder.resolve("syncs.jfr"));
        }
        return RecordingFile.readAllEvents(folder.resolve("syncs.jfr")).stream()
                .filter(event -> event.getEventType().getName().equals(kind)
                        && String.valueOf(event.getString("path")).startsWith(path.toString()))
                .toList();
    }

    /** A full disk leaves Ratis's file empty. */
    @Test
    void aLostTermAndVoteAreMadeAfresh() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.write(5, 1000);
            group.assertWhole();
            long term = group.leader().term();
            group.stop("a", "b", "c");
            Files.writeString(vote(group, "a"), "");
            Files.writeString(vote(group, "b"), "term=x");
            Files.delete(vote(group, "c"));
            group.start("a", "b", "c");
            group.assertWhole();
            assertThat(group.leader().term()).isGreaterThan(term);
        }
    }

    private static Path vote(TestGroup group, String name) throws IOException {
        return group.log(name).segments().getFirst().file().resolveSibling("raft-meta");
    }

    @Test
    void aFileThatReplacesATruncatedOneOfTheSameNameIsSyncedIntoItsFolder() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a");
                Recording syncs = new Recording()) {
            group.write(1, 10);
            group.stop("a");
            String current = vote(group, "a").getParent().toString();
            LogFolder log = group.log("a");
            Object stream = new Object();
            log.syncNewSegments(stream, 4, 5);

            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            log.syncNewSegments(stream, 5, 6);
            log.syncNewSegments(stream, 4, 7);
            log.syncNewSegments(stream, 7, 8);
            syncs.dump(folder.resolve("syncs.jfr"));
            assertThat(RecordingFile.readAllEvents(folder.resolve("syncs.jfr")))
                    .filteredOn(event -> event.hasField("path") && current.equals(event.getString("path")))
                    .hasSize(1);
        }
    }

    @Test
    void eachNewFileOfTheLogIsSyncedIntoItsFolderOnce() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(1, 10);
            int before = group.log("a").segments().size();
            Path current = vote(group, "a").getParent();
            long syncs = syncsOf(current, () -> group.write(40, 4 << 10)).stream()
                    .filter(sync -> sync.getString("path").equals(current.toString()))
                    .count();
            assertThat(syncs)
                    .isGreaterThan(1)
                    .isEqualTo(group.log("a").segments().size() - before);
        }
    }

    @Test
    void aChangedNameInRatissFileOfVotersIsNotBelieved() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.writeAndTruncate();
            group.stop("c");
            Path voters = group.log("c").segments().getFirst().file().resolveSibling("raft-meta.conf");
            Files.writeString(
                    voters,
                    Files.readString(voters, StandardCharsets.ISO_8859_1).replace('b', 'x'),
                    StandardCharsets.ISO_8859_1);
            group.start("c");
            assertThat(group.node("c").replica.status().members()).containsExactly("a", "b", "c");
            group.assertWhole();
        }
    }

    @Test
    void otherDamageIsCorruption() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.writeAndTruncate();
            group.write(6, 8 << 10);
            group.stop("a");
            List<LogSegment> segments = group.log("a").segments();

            group.backUp("a");
            flip(segments.get(1).file(), 100);
            assertCorrupt(group, "is damaged after");
            Files.delete(segments.get(1).file());
            assertCorrupt(group, "entries are missing");
            IOUtils.rm(folder.resolve("a").resolve("machine"));
            assertCorrupt(group, "the log begins at");
            IOUtils.rm(group.log("a").root());
            assertCorrupt(group, "is missing");

            group.start("a");
            group.assertWhole();
        }
    }

    /** Ratis ignores a deletion that fails, and goes on to later files. */
    @Test
    void aGapOrAFlawAmongTheSpareFilesIsNoCorruption() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(4, 8 << 10);
            Path undeleted = group.log("a").segments().getFirst().file();
            byte[] contents = Files.readAllBytes(undeleted);
            group.writeAndTruncate();
            group.stop("a");
            Files.write(undeleted, contents);
            group.start("a");
            group.assertWhole();
            assertThat(undeleted).doesNotExist();

            group.stop("a");
            Path spare = group.log("a").segments().getFirst().file();
            flip(spare, 100);
            group.start("a");
            group.assertWhole();
            assertThat(spare).doesNotExist();
        }
    }

    /** Ratis ignores a truncation that fails, and begins the next file before it notices. */
    @Test
    void aTruncationThatFailsIsNoCorruption() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            Node deposed = group.leader("a");
            group.assertWhole();
            long synced = deposed.replica.syncedIndex();
            group.isolate("a");
            deposed.replica.submit(deposed.term(), new byte[1]);
            eventually().until(() -> deposed.replica.syncedIndex() > synced);
            eventually().until(() -> group.leader() != deposed);
            group.write(2, 10);

            Path file = group.log("a").segments().getLast().file();
            Path aside = Files.move(file, folder.resolve("aside"));
            Files.createDirectory(file);
            group.heal();
            eventually().until(() -> !deposed.failures.isEmpty());
            group.stop("a");
            Files.delete(file);
            Files.move(aside, file);

            group.start("a");
            group.assertWhole();
            assertThat(group.node("a").machine.entries()).doesNotContain("\0");
        }
    }

    private static void assertCorrupt(TestGroup group, String message) throws IOException {
        assertThatThrownBy(() -> group.start("a"))
                .isInstanceOf(CorruptReplicaException.class)
                .hasMessageContaining(message);
        group.restore("a");
        group.backUp("a");
    }

    @Test
    void aCrashBetweenInstallingASnapshotAndDroppingTheLogIsRepaired() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.stop("c");
            group.writeAndTruncate();
            Files.copy(folder.resolve("a/machine/state"), folder.resolve("c/machine/state"));
            group.start("c");
            group.assertWhole();
            assertThat(group.node("c").machine.installs).hasValue(0);
        }
    }

    @Test
    void aSnapshotMustArriveWholeAndInItsFolder() throws IOException {
        UUID id = UUID.randomUUID();
        byte[] bytes = {1, 2, 3};
        long checksum = Calls.checksum(bytes);
        try (SnapshotReceiver receiver = new SnapshotReceiver(folder.resolve("in"))) {
            assertThatThrownBy(() -> receiver.write(id, new Calls.Piece("f", 0, bytes, checksum + 1)))
                    .hasMessageContaining("damaged");
            assertThatThrownBy(() -> receiver.write(id, new Calls.Piece("../f", 0, bytes, checksum)))
                    .hasMessageContaining("may not hold");
            receiver.write(id, new Calls.Piece("f", 0, bytes, checksum));
            assertThatThrownBy(() -> receiver.write(id, new Calls.Piece("f", 6, bytes, checksum)))
                    .hasMessageContaining("not 6");
            Calls.Install install =
                    new Calls.Install(id, 1, id, Machine.Position.NONE, Map.of("f", 3L, "g", 0L), bytes);
            assertThatThrownBy(() -> receiver.finish(install, _ -> {})).hasMessageContaining("lacks g");
        }
    }
}
