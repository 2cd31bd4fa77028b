package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.ForgottenReplica;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.Lookup;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an accepted loss keeps of damaged files. A checkpoint has 20 documents, and the log 10 more, each in an entry of its own. */
@Execution(CONCURRENT)
class SalvageTest {
    enum Damage {
        ENTRY,
        ENTRY_THAT_THE_SHARDS_HAVE,
        WHOLE_LOG,
        MARK,
        CHECKPOINT,
        SHARD,
        SHARD_AND_THE_START_OF_THE_LOG,
        MISSING_COMMIT_AND_THE_START_OF_THE_LOG,
        UNREADABLE_CHECKPOINT,
        UNREADABLE_VOTE_AND_MISSING_MARK
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void anOnlyReplicaKeepsAllThatIsSound(Damage damage) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            GroupInfo group = fill(cluster, 0);
            Path folder = cluster.folder(0, group);
            Path checkpoint = folder.resolve("shards/checkpoint");
            byte[] earlier = Files.readAllBytes(checkpoint);
            if (damage == Damage.ENTRY_THAT_THE_SHARDS_HAVE || damage == Damage.WHOLE_LOG) {
                cluster.node(0).data().checkpointNow().join();
            }
            cluster.crash(0);
            // As after a crash between the shards' commits and the checkpoint's.
            Files.write(checkpoint, earlier);
            long left = inflict(damage, folder);

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.count("a")).isBetween(left, damage == Damage.ENTRY ? 30 : left);
            long kept = cluster.count("a");
            cluster.assertIsKeptAsForgotten(0, group);
            eventually()
                    .untilAsserted(
                            () -> assertThat(cluster.admin().health().join().problems())
                                    .anyMatch(text -> text.contains("forgotten/" + group.id())));
            List<String> ids = new ArrayList<>();
            ForgottenReplica.read(
                    fileIn(folder.getParent().resolveSibling("forgotten"), group.id() + "-"), (id, _) -> ids.add(id));
            assertThat(ids).hasSize((int) kept).doesNotHaveDuplicates();
            for (int entry = 0; entry < 10; entry++) {
                cluster.write("a", 1);
            }
            cluster.crash(0);
            cluster.start(0).awaitGreen();
            assertThat(cluster.count("a")).isEqualTo(kept + 10);
        }
    }

    /** Gives the number of documents that must be left. A checkpoint that came by itself may have saved more. */
    private static long inflict(Damage damage, Path folder) throws IOException {
        switch (damage) {
            case ENTRY, ENTRY_THAT_THE_SHARDS_HAVE -> spoilEntryOf(25, folder);
            case WHOLE_LOG -> IOUtils.rm(folder.resolve("log"));
            case MARK -> Files.delete(folder.resolve("log/committed"));
            case CHECKPOINT -> Files.writeString(folder.resolve("shards/checkpoint"), "not a checkpoint");
            case SHARD -> Files.writeString(fileIn(folder.resolve("shards/shard-0"), "segments_"), "no commit");
            case SHARD_AND_THE_START_OF_THE_LOG -> {
                inflict(Damage.SHARD, folder);
                dropStartOfLog(folder);
            }
            case UNREADABLE_CHECKPOINT -> {
                // A folder opens, and then every read of it fails.
                Files.delete(folder.resolve("shards/checkpoint"));
                Files.createDirectory(folder.resolve("shards/checkpoint"));
            }
            case UNREADABLE_VOTE_AND_MISSING_MARK -> {
                inflict(Damage.MARK, folder);
                Path vote = fileIn(folder, "log_inprogress_").resolveSibling("raft-meta");
                Files.delete(vote);
                Files.createDirectory(vote);
            }
            case MISSING_COMMIT_AND_THE_START_OF_THE_LOG -> {
                Files.delete(fileIn(folder.resolve("shards/shard-0"), "segments_"));
                dropStartOfLog(folder);
            }
        }
        return damage == Damage.ENTRY ? 29 : 30;
    }

    @Test
    void aShardThatTheLogCannotBringUpToDateKeepsItsOwnDocuments() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path folder = cluster.folder(0, fill(cluster, 0));
            Path shard = folder.resolve("shards/shard-0");
            Path old = Files.createDirectory(root.resolve("old"));
            cluster.node(0).data().checkpointNow().join();
            cluster.stop(0);
            try (Stream<Path> files = Files.list(shard)) {
                for (Path file : files.toList()) {
                    Files.copy(file, old.resolve(file.getFileName()));
                }
            }
            cluster.start(0).awaitGreen();
            cluster.write("a", 10);
            cluster.node(0).data().checkpointNow().join();
            cluster.crash(0);
            IOUtils.rm(shard);
            Files.move(old, shard);
            dropStartOfLog(folder);

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.count("a")).isEqualTo(30 + inSecondShard(30, 40));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"_0.cfs", "_0.si"})
    void aDamagedSegmentCostsNoOtherSegmentAndNoLoggedWrite(String file) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 5);
            cluster.node(0).data().checkpointNow().join();
            cluster.stop(0);
            cluster.start(0).awaitGreen();
            cluster.write("a", 5);
            cluster.node(0).data().checkpointNow().join();
            // The first takes a number, and in the replay it does not.
            send(cluster, new Write.Delete("d0", Optional.empty()));
            send(cluster, new Write.Delete("d5", Optional.empty()));
            Version put = ((WriteResult.Applied) send(cluster, new Write.Create("new", source(1)))).version();
            Optional<Write.Expected> seen = Optional.of(new Write.Expected(put.seqNo(), put.term()));
            send(cluster, new Write.Index("new", source(2), seen));
            assertThat(send(cluster, new Write.Index("new", source(3), seen))).isInstanceOf(WriteResult.Failed.class);
            assertThat(send(cluster, new Write.Create("d6", source(4)))).isInstanceOf(WriteResult.Failed.class);
            Path shard = cluster.folder(0, cluster.groups("a").getFirst()).resolve("shards/shard-0");
            cluster.crash(0);
            Files.writeString(fileIn(shard, file), "no segment");
            dropStartOfLog(shard.getParent().getParent());

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.count("a")).isEqualTo(5);
            IndexInfo index = cluster.state().requireIndex("a");
            Map.of("new", 2, "d6", 6)
                    .forEach((id, n) -> assertThat(cluster.node(0)
                                    .documents()
                                    .get(index, id, _ -> {})
                                    .join())
                            .isInstanceOfSatisfying(
                                    Lookup.Found.class,
                                    found -> assertThat(found.source()).isEqualTo(source(n))));
        }
    }

    @Test
    void conditionsBeyondAFlawAreJudgedAsTheyWere() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            send(cluster, new Write.Create("row", source(1)));
            Version lost = ((WriteResult.Applied) send(cluster, new Write.Index("row", source(2), Optional.empty())))
                    .version();
            Optional<Write.Expected> seen = Optional.of(new Write.Expected(lost.seqNo(), lost.term()));
            send(cluster, new Write.Index("row", source(3), seen));
            assertThat(send(cluster, new Write.Index("row", source(4), seen))).isInstanceOf(WriteResult.Failed.class);
            Path folder = cluster.folder(0, cluster.groups("a").getFirst());
            cluster.crash(0);
            spoilEntryOf(2, folder);

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.node(0)
                            .documents()
                            .get(cluster.state().requireIndex("a"), "row", _ -> {})
                            .join())
                    .isInstanceOfSatisfying(
                            Lookup.Found.class,
                            found -> assertThat(found.source()).isEqualTo(source(3)));
        }
    }

    @Test
    void refusedWritesToLostDocumentsCostNoConditionalWriteToOthers() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path folder = withTrimmableLog(cluster, versioned(10));
            assertThat(List.of(send(cluster, versioned(8)), send(cluster, versioned(9))))
                    .hasOnlyElementsOfType(WriteResult.Failed.class);
            Version put = ((WriteResult.Applied) send(cluster, new Write.Create("new", source(1)))).version();
            send(cluster, new Write.Delete("new", Optional.of(new Write.Expected(put.seqNo(), put.term()))));
            cluster.crash(0);
            Files.writeString(fileIn(folder, "_0.cfs"), "no segment");
            dropStartOfLog(folder);

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.node(0)
                            .documents()
                            .get(cluster.state().requireIndex("a"), "new", _ -> {})
                            .join())
                    .isNotInstanceOf(Lookup.Found.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatALostDocumentHadRefusedStaysRefused(boolean isInSegment) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path folder = withTrimmableLog(cluster, isInSegment ? versioned(10) : new Write.Create("other", source(1)));
            if (!isInSegment) {
                send(cluster, versioned(10));
            }
            IndexInfo index = cluster.state().requireIndex("a");
            List<Write> writes = List.of(
                    versioned(8),
                    new Write.Create("kept", source(5)),
                    new Write.Create("fed", source(7)),
                    new Write.Index("fed", source(6), Optional.of(new Write.Expected(1, Write.Expected.ANY_TERM))));
            assertThat(cluster.node(0).documents().write(index, writes).join())
                    .map(WriteResult.Failed.class::isInstance)
                    .containsExactly(true, false, true, true);
            cluster.crash(0);
            if (isInSegment) {
                Files.writeString(fileIn(folder, "_0.cfs"), "no segment");
                dropStartOfLog(folder);
            } else {
                spoilEntryOf(10, folder);
            }

            acceptLoss(cluster.start(0), 1);
            IndexInfo salvaged = cluster.state().requireIndex("a");
            assertThat(List.of("fed", "kept"))
                    .filteredOn(id -> cluster.node(0)
                                            .documents()
                                            .get(salvaged, id, _ -> {})
                                            .join()
                                    instanceof Lookup.Found found
                            // A checkpoint that came by itself may have saved this one.
                            && !Arrays.equals(found.source(), source(10)))
                    .containsExactly("kept");
        }
    }

    @Test
    void aLostCheckpointDoesNotPutOldWritesUnderANewMapping() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path folder = withTrimmableLog(cluster, versioned(1));
            assertThat(send(
                            cluster,
                            new Write.Create("loose", "{\"later\":\"text\"}".getBytes(StandardCharsets.UTF_8))))
                    .isInstanceOf(WriteResult.Applied.class);
            cluster.admin()
                    .putMapping("a", new Mapping(List.of(new Mapping.Field("later", FieldType.LONG))))
                    .join();
            cluster.crash(0);
            inflict(Damage.CHECKPOINT, folder);
            dropStartOfLog(folder);

            acceptLoss(cluster.start(0), 1);
            assertThat(cluster.count("a")).isEqualTo(3);
        }
    }

    @Test
    void aRowBeyondAFlawDoesNotPassForTheVersionWhoseNumberItGets() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            send(cluster, new Write.Create("lost", source(1)));
            Version old = ((WriteResult.Applied) send(cluster, new Write.Create("row", source(2)))).version();
            send(cluster, new Write.Index("row", source(3), Optional.empty()));
            Path folder = cluster.folder(0, cluster.groups("a").getFirst());
            cluster.crash(0);
            spoilEntryOf(1, folder);

            acceptLoss(cluster.start(0), 1);
            Optional<Write.Expected> stale = Optional.of(new Write.Expected(old.seqNo(), old.term()));
            assertThat(send(cluster, new Write.Index("row", source(4), stale))).isInstanceOf(WriteResult.Failed.class);
        }
    }

    /** One shard with two documents, each in a segment of its own. */
    private static Path withTrimmableLog(TestCluster cluster, Write first) throws IOException {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 0);
        send(cluster, first);
        cluster.node(0).data().checkpointNow().join();
        cluster.stop(0);
        cluster.start(0).awaitGreen();
        cluster.write("a", 1);
        cluster.node(0).data().checkpointNow().join();
        return cluster.folder(0, cluster.groups("a").getFirst());
    }

    private static Write versioned(int version) {
        return new Write.Index(
                "fed", source(version), Optional.empty(), Optional.of(new Write.External(version, false)));
    }

    private static byte[] source(int n) {
        return ("{\"n\":" + n + "}").getBytes(StandardCharsets.UTF_8);
    }

    private static WriteResult send(TestCluster cluster, Write write) {
        return cluster.node(0)
                .documents()
                .write(cluster.state().requireIndex("a"), List.of(write))
                .join()
                .getFirst();
    }

    private static long inSecondShard(int from, int to) {
        return IntStream.range(from, to)
                .filter(n -> IndexInfo.shardOf("d" + n, 2) == 1)
                .count();
    }

    @Test
    void twoDamagedReplicasKeepMoreThanAThirdThatLags() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            GroupInfo group = fill(cluster, 2);
            cluster.stop(2);
            cluster.write("a", 10);
            cluster.crash(0, 1);
            for (int node = 0; node < 2; node++) {
                Files.writeString(cluster.folder(node, group).resolve("log/voters"), "not the voters");
            }
            acceptLoss(cluster.start(0, 1, 2), 2);
            cluster.assertNothingLost("a");
        }
    }

    /** The restart begins a second file of the log, with the checkpoint's last entry in it. */
    private static GroupInfo fill(TestCluster cluster, int replicas) throws IOException {
        cluster.awaitGreen();
        cluster.admin()
                .createIndex("a", new IndexSettings(2, replicas, 10, 1), TestCluster.MAPPING)
                .join();
        cluster.write("a", 19);
        cluster.stop(0);
        cluster.start(0).awaitGreen();
        cluster.write("a", 1);
        cluster.node(0).data().checkpointNow().join();
        for (int entry = 0; entry < 10; entry++) {
            cluster.write("a", 1);
        }
        return cluster.groups("a").getFirst();
    }

    private static void acceptLoss(TestCluster cluster, int damaged) {
        eventually()
                .until(() -> cluster.admin().health().join().problems().stream()
                                .filter(problem -> problem.contains("CorruptReplicaException"))
                                .count()
                        == damaged);
        assertThat(cluster.admin().health().join().problems()).anyMatch(text -> text.endsWith("accept-data-loss a"));
        cluster.admin().acceptDataLoss("a").join();
        cluster.awaitGreen();
    }

    private static void spoilEntryOf(int document, Path folder) throws IOException {
        Path log = fileIn(folder, "log_inprogress_");
        String bytes = Files.readString(log, StandardCharsets.ISO_8859_1);
        String source = "{\"n\":" + document + "}";
        assertThat(bytes).contains(source);
        Files.writeString(log, bytes.replace(source, source.replace('n', 'm')), StandardCharsets.ISO_8859_1);
    }

    private static void dropStartOfLog(Path folder) throws IOException {
        Files.delete(fileIn(folder, "log_0-"));
    }

    private static Path fileIn(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .findAny()
                    .orElseThrow();
        }
    }
}
