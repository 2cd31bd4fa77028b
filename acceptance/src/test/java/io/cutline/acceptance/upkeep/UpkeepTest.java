package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;

/** What an operator does to real processes, and what happens to their disks, while writes go on through node 0. */
class UpkeepTest {
    private static final int SHARDS = 12;
    private static final String INDEX = """
            {"settings": {"number_of_shards": 12, "number_of_replicas": 2}, "mappings": {"properties": {"n": {"type": "long"}}}}""";

    @Test
    void nodesAreAddedDrainedAndLost() throws Exception {
        try (LocalCluster cluster = LocalCluster.ofNodes(4)
                .heap("512m")
                .rebuildAfter(Duration.ofSeconds(5))
                .start()) {
            cluster.rest(0).put("/things", INDEX).require();
            try (Writers writers = new Writers(cluster.rest(0), "things")) {
                writers.awaitProgress();
                cluster.addNode();
                eventually().until(() -> startedOn(cluster, "n4") >= 6);

                cluster.rest(0).put("/_nodes/n1/_drain", "").require();
                eventually()
                        .untilAsserted(() -> assertThat(Path.of(cluster.node(1).data(), "groups"))
                                .isEmptyDirectory());
                cluster.kill(1);
                writers.awaitProgress();

                cluster.awaitGreen();
                cluster.kill(2);
                eventually()
                        .until(() -> Stream.of("n0", "n3", "n4").allMatch(node -> startedOn(cluster, node) == SHARDS));
                cluster.awaitGreen();
                writers.awaitProgress();
                assertEveryReplicaHas(cluster, writers.finishAndCount());
            }
        }
    }

    @Test
    void aDamagedReplicaIsRebuiltAndAForeignFolderIsRefused() throws Exception {
        try (LocalCluster cluster = LocalCluster.ofNodes(3).heap("512m").start()) {
            cluster.rest(0).put("/things", INDEX).require();
            try (Writers writers = new Writers(cluster.rest(0), "things")) {
                writers.awaitProgress();
                stopCleanly(cluster, 1);
                damageLargestShardFile(Path.of(cluster.node(1).data()));
                cluster.startNode(1);
                cluster.awaitGreen();
                assertThat(cluster.dir().resolve("n1.log")).content().contains("Setting aside the damaged replica");

                cluster.kill(2);
                try (LocalCluster other = LocalCluster.ofNodes(3).heap("256m").start()) {
                    other.killAll();
                    cluster.restoreDisk(2, other.copyDisk(2));
                }
                startAndExpectExit(cluster, 2);
                assertThat(cluster.dir().resolve("n2.log")).content().contains("the data folder belongs to cluster");

                cluster.wipeDisk(2);
                cluster.startNode(2);
                cluster.awaitGreen();
                writers.awaitProgress();
                assertEveryReplicaHas(cluster, writers.finishAndCount());
            }
        }
    }

    /** A clean stop commits the shards, so that every file left is one that the next start reads. */
    private static void stopCleanly(LocalCluster cluster, int node) {
        ProcessHandle.of(cluster.node(node).pid()).orElseThrow().destroy();
        awaitExit(cluster, node);
    }

    private static void startAndExpectExit(LocalCluster cluster, int node) {
        // The launcher fails if the node exits before it listens, and succeeds if it exits just after.
        if (catchThrowable(() -> cluster.startNode(node)) == null) {
            awaitExit(cluster, node);
        }
    }

    private static void awaitExit(LocalCluster cluster, int node) {
        // A process that has ended has no command, even while nobody has collected it.
        eventually()
                .until(() -> ProcessHandle.of(cluster.node(node).pid())
                        .flatMap(process -> process.info().command())
                        .isEmpty());
        cluster.kill(node);
    }

    private static void damageLargestShardFile(Path disk) throws IOException {
        try (Stream<Path> files = Files.walk(disk)) {
            Path largest = files.filter(
                            file -> file.getParent().getFileName().toString().startsWith("shard-"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.writeUTF("rot");
            }
        }
    }

    private static void assertEveryReplicaHas(LocalCluster cluster, long documents) {
        eventually()
                .untilAsserted(() -> assertThat(shards(cluster)
                                .mapToLong(replica -> replica.path("docs").asLong())
                                .sum())
                        .isEqualTo(3 * documents));
    }

    private static long startedOn(LocalCluster cluster, String node) {
        return shards(cluster)
                .filter(replica -> replica.path("node").asText().equals(node)
                        && replica.path("state").asText().equals("STARTED"))
                .count();
    }

    private static Stream<JsonNode> shards(LocalCluster cluster) {
        return StreamSupport.stream(
                cluster.rest(0).get("/_cat/shards?format=json").require().spliterator(), false);
    }

    private static ConditionFactory eventually() {
        return await().atMost(Duration.ofMinutes(3)).pollInterval(Duration.ofMillis(250));
    }
}
