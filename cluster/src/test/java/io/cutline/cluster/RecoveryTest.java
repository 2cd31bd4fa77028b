package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.number;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class RecoveryTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void aNewNodeGetsAShareAndADrainedOneGivesUpAll() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 6, 2);
            cluster.write("a", 200);
            cluster.start(3);
            eventually()
                    .until(() -> cluster.groups("a").stream()
                                    .filter(group ->
                                            !group.moving() && group.members().contains("n3"))
                                    .count()
                            == 2);

            List<GroupInfo> groups = cluster.state().groups().toList();
            cluster.admin().drain("n1", true).join();
            cluster.write("a", 200);
            eventually().until(() -> groups.stream().noneMatch(group -> Files.exists(cluster.folder(1, group))));
            cluster.stop(1);
            eventually().until(() -> !cluster.state().isUp("n1"));
            cluster.admin().forgetNode("n1").join();
            assertThat(cluster.awaitGreen().state().nodes()).containsOnlyKeys("n0", "n2", "n3");
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theReplicasOfANodeThatStaysAwayAreRebuilt() throws IOException {
        try (TestCluster cluster =
                new TestCluster(root, 3).rebuildAfter(Duration.ofSeconds(4)).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 4, 2);
            cluster.write("a", 200);
            cluster.crash(0);
            assertThat(cluster.admin().health().join().status()).isNotEqualTo(Health.Status.GREEN);
            eventually()
                    .until(() -> cluster.state()
                            .groups()
                            .noneMatch(group -> group.hosts().contains("n0")));
            cluster.awaitGreen();
            cluster.write("a", 200);

            cluster.start(0);
            eventually()
                    .until(() -> cluster.node(1)
                                    .catalog()
                                    .state()
                                    .dataGroups()
                                    .filter(group ->
                                            !group.moving() && group.members().contains("n0"))
                                    .count()
                            == 3);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void leadershipIsHandedOverAtAStopAndComesBack() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 3, 2);
            cluster.write("a", 30);
            cluster.stop(2);
            cluster.write("a", 30);
            cluster.start(2).awaitGreen();
            eventually()
                    .untilAsserted(
                            () -> assertThat(cluster.admin().health().join().replicas())
                                    .filteredOn(Health.Replica::leader)
                                    .extracting(replica -> replica.node().orElseThrow())
                                    .containsExactlyInAnyOrder("n0", "n1", "n2"));
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void damagedReplicasAreRebuiltFromPeers() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 500);
            cluster.assertNothingLost("a");
            GroupInfo group = cluster.groups("a").getFirst();
            cluster.stop(1);
            flipAByte(largestShardFile(cluster.folder(1, group)));
            Files.writeString(cluster.folder(1, cluster.state().metadata()).resolve("checkpoint"), "not a checkpoint");
            cluster.start(1).awaitGreen();
            cluster.assertNothingLost("a");
            eventually()
                    .untilAsserted(
                            () -> assertThat(cluster.disk(1).resolve("damaged")).isEmptyDirectory());

            // Damage to a replica that is open is found in the background.
            cluster.node(2).data().checkpointNow().join();
            Path rotten = largestShardFile(cluster.folder(2, group));
            Path witness = Files.createFile(cluster.folder(2, group).resolve("witness"));
            flipAByte(rotten);
            eventually().until(() -> Files.notExists(witness));
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOnlyReplicaIsSoundAgainOnceItsFilesCanBeRead() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 500);
            cluster.node(0).data().checkpointNow().join();
            Path file = largestShardFile(cluster.folder(0, cluster.groups("a").getFirst()));
            flipAByte(file);
            cluster.awaitProblem(0, "is in trouble");

            flipAByte(file);

            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDamagedReplicaDoesNotGiveWayToALaggingOneAndWaitsForTheThird() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5).start(0, 1, 2, 3, 4)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            GroupInfo group = cluster.groups("a").getFirst();
            int damaged = number(group.members().get(0));
            int away = number(group.members().get(1));
            int lagging = number(group.members().get(2));
            cluster.write("a", 100);
            cluster.assertNothingLost("a");
            cluster.stop(lagging);
            cluster.write("a", 100);
            cluster.node(damaged).data().checkpointNow().join();
            cluster.crash(away);

            Path witness = Files.createFile(cluster.folder(damaged, group).resolve("witness"));
            flipAByte(largestShardFile(cluster.folder(damaged, group)));
            cluster.start(lagging);
            awaitRed(cluster, "CorruptReplicaException");
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);
            assertThat(witness).exists();

            cluster.start(away).awaitGreen();
            assertThat(witness).doesNotExist();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void twoDamagedReplicasAreNotRebuiltFromALaggingThird() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            GroupInfo group = groupWithWritesOnAllThree(cluster);
            cluster.stop(2);
            cluster.write("a", 100);
            cluster.crash(0, 1);

            Path mended = cluster.folder(0, group).resolve("log/voters");
            flipAByte(mended);
            flipAByte(cluster.folder(1, group).resolve("log/voters"));
            cluster.start(0, 1, 2);
            awaitRed(cluster, "CorruptReplicaException");
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);

            flipAByte(mended);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOnlyReplicaIsNeverReplacedByAnEmptyOne() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 100);
            GroupInfo group = cluster.groups("a").getFirst();
            int host = number(group.members().getFirst());
            cluster.stop(host);
            Path sound = cluster.copyDisk(host);

            Path damaged = largestShardFile(cluster.folder(host, group));
            flipAByte(damaged);
            cluster.start(host);
            awaitRed(cluster, "CorruptReplicaException");
            assertThat(damaged).exists();

            cluster.crash(host);
            cluster.wipe(host);
            cluster.start(host);
            awaitRed(cluster, "no intact replica answers");

            cluster.crash(host);
            cluster.restoreDisk(host, sound);
            cluster.start(host).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDamagedReplicaDoesNotGiveWayToAnOldOneAndALaggingOne() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            GroupInfo group = groupWithWritesOnAllThree(cluster);
            cluster.crash(1);
            Path old = cluster.copyDisk(1);
            cluster.start(1).awaitGreen();
            cluster.crash(2);
            cluster.write("a", 100);
            eventually().until(() -> documentsOn(cluster, "n0") == 200);
            cluster.crash(0, 1);

            cluster.restoreDisk(1, old);
            flipAByte(cluster.folder(0, group).resolve("log/voters"));
            cluster.start(0, 1, 2);
            awaitRed(cluster, "CorruptReplicaException");
            eventually().until(() -> documentsOn(cluster, "n1") >= 0 && documentsOn(cluster, "n2") >= 0);
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            cluster.awaitGreen();
            cluster.assertIsKeptAsForgotten(0, group);
        }
    }

    private static GroupInfo groupWithWritesOnAllThree(TestCluster cluster) {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 2);
        GroupInfo group = cluster.groups("a").getFirst();
        cluster.write("a", 100);
        cluster.assertNothingLost("a");
        return group;
    }

    /** Negative unless the node has a replica open. */
    private static long documentsOn(TestCluster cluster, String node) {
        return cluster.admin().health().join().replicas().stream()
                .filter(replica -> replica.node().equals(Optional.of(node)))
                .flatMapToLong(replica -> replica.docs().stream())
                .findAny()
                .orElse(-1);
    }

    @Test
    @Execution(CONCURRENT)
    void aLogThatVanishesIsDamageAndWhatIsLeftOutlastsTheAcceptedLoss() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 10);
            GroupInfo group = cluster.groups("a").getFirst();
            cluster.crash(0);
            IOUtils.rm(cluster.folder(0, group).resolve("log"));
            awaitRed(cluster.start(0), "is missing");

            cluster.admin().acceptDataLoss("a").join();
            cluster.assertIsKeptAsForgotten(0, group);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void metadataThatGoesBackWithNoRescueDeletesNoOnlyCopy() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.admin().drain("n3", true).join();
            for (int index = 0; index < 4; index++) {
                cluster.createIndex("old" + index, 1, 0);
            }
            // Otherwise the old disks' only replicas would wait for n3, and the metadata could not get ahead of it
            // unnoticed.
            cluster.crashAndExcuse(3);
            cluster.crash(0, 1, 2);
            List<Path> old = List.of(cluster.copyDisk(0), cluster.copyDisk(1), cluster.copyDisk(2));
            cluster.start(0, 1, 2, 3).awaitGreen();
            cluster.admin().drain("n3", false).join();
            IndexInfo moved = eventually()
                    .until(
                            () -> cluster.state().indices().values().stream()
                                    .filter(index ->
                                            index.groups().getFirst().members().equals(List.of("n3")))
                                    .findAny(),
                            Optional::isPresent)
                    .orElseThrow();
            for (int entry = 0; entry < 20; entry++) {
                cluster.write(moved.name(), 1);
            }
            cluster.createIndex("made", 1, 3);
            cluster.write("made", 10);
            GroupInfo made = cluster.groups("made").getFirst();
            cluster.awaitGreen();
            eventually().until(() -> Files.exists(cluster.folder(3, made).resolve("listed")));
            long version = cluster.state().version();
            cluster.crash(0, 1, 2, 3);
            cluster.forgetStoredStates(3);

            for (int node = 0; node < 3; node++) {
                cluster.restoreDisk(node, old.get(node));
            }
            cluster.start(0, 1, 2).awaitGreen();
            while (cluster.state().version() <= version) {
                cluster.admin()
                        .putUser(
                                "u" + cluster.state().version(),
                                Optional.of(""),
                                Optional.of(Rights.NONE),
                                Optional.empty())
                        .join();
            }
            cluster.start(3).assertIsKeptAsForgotten(3, made);
            cluster.assertIsKeptAsForgotten(3, moved.groups().getFirst());
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFieldThatOldDisksMadeTheMetadataForgetComesBackOnlyWithItsType() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            Path metadata = cluster.folder(0, cluster.state().metadata());
            cluster.crash(0);
            Path old = cluster.copyDisk(0).resolve(cluster.disk(0).relativize(metadata));
            cluster.start(0).awaitGreen();
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
            cluster.crash(0);
            IOUtils.rm(metadata);
            Files.move(old, metadata);
            cluster.forgetStoredStates(0);

            cluster.start(0).awaitGreen();
            assertThatThrownBy(
                            cluster.admin().putMapping("a", List.of(new Mapping.Field("price", FieldType.DOUBLE)))
                                    ::join)
                    .hasMessageContaining("[price] cannot be changed");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatMissedADeletionKeepsNothingOfTheIndex() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            GroupInfo group = cluster.groups("a").getFirst();
            eventually().until(() -> Files.exists(cluster.folder(2, group).resolve("listed")));
            cluster.stop(2);
            cluster.admin().deleteIndex("a").join();
            cluster.start(2);
            eventually().until(() -> Files.notExists(cluster.folder(2, group)));
            assertThat(cluster.disk(2).resolve("forgotten")).doesNotExist();
        }
    }

    private static void awaitRed(TestCluster cluster, String problem) {
        eventually().untilAsserted(() -> {
            Health health = cluster.admin().health().join();
            assertThat(health.problems()).anyMatch(text -> text.contains(problem));
            assertThat(health.status()).isEqualTo(Health.Status.RED);
        });
    }

    private static Path largestShardFile(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getParent().endsWith("shard-0"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static void flipAByte(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            channel.read(one, channel.size() / 2);
            channel.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), channel.size() / 2);
        }
    }
}
