package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.IndexSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
        SHARD_AND_THE_START_OF_THE_LOG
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
                return inSecondShard(0, 30);
            }
        }
        return damage == Damage.ENTRY ? 25 : 30;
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
