package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

class FormingTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void sixNodesFormOneClusterWithFiveVoters() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 6).start(5, 3, 1, 0, 2, 4)) {
            Health health = cluster.awaitGreen();
            assertThat(health.state().nodes()).hasSize(6);
            assertThat(health.state().metadata().members()).hasSize(5);
            assertThat(IntStream.range(0, 6)
                            .mapToObj(node -> cluster.node(node).clusterId())
                            .distinct())
                    .hasSize(1);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSingleSeedGrowsAndIsNotMisledByAnOldOrEmptyDisk() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 2, 2);
            cluster.write("a", 20);
            assertThat(cluster.admin().health().join().status()).isEqualTo(Health.Status.YELLOW);
            Optional<UUID> id = cluster.node(0).clusterId();
            cluster.stop(0);
            Path fromItsTimeAlone = cluster.copyDisk(0);

            cluster.start(0, 1, 2);
            assertThat(cluster.awaitGreen().state().metadata().members()).hasSize(3);
            cluster.write("a", 20);

            cluster.crash(0);
            cluster.restoreDisk(0, fromItsTimeAlone);
            cluster.start(0).awaitGreen();
            cluster.assertNothingLost("a");

            cluster.crash(0);
            cluster.wipe(0);
            cluster.start(0).awaitGreen();
            assertThat(cluster.node(0).clusterId()).isEqualTo(id);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theFirstSeedWipedAfterAPowerCutWaitsForTheOthers() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 4, 2);
            cluster.write("a", 100);
            Optional<UUID> id = cluster.node(0).clusterId();
            cluster.crash(0, 1, 2);
            cluster.wipe(0);

            cluster.start(0);
            assertThat(cluster.admin().health().join().status()).isEqualTo(Health.Status.RED);
            assertThat(cluster.node(0).clusterId()).isEmpty();

            cluster.start(1, 2).awaitGreen();
            assertThat(cluster.node(0).clusterId()).isEqualTo(id);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSoleSeedWipedAfterAPowerCutFoundsNothing() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0, 1, 2)) {
            eventually().until(() -> cluster.state().metadata().members().size() == 3);
            cluster.awaitGreen();
            cluster.createIndex("a", 2, 2);
            cluster.write("a", 20);
            cluster.assertNothingLost("a");
            Optional<UUID> id = cluster.node(0).clusterId();
            cluster.crash(0, 1, 2);
            cluster.wipe(0);

            cluster.start(0);
            throughout().until(() -> cluster.node(0).clusterId().isEmpty());

            cluster.start(1, 2).awaitGreen();
            assertThat(cluster.node(0).clusterId()).isEqualTo(id);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRequestToFoundLapsesAndIsRefusedInACluster() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 2).start(0, 1)) {
            cluster.awaitGreen();
            assertThatThrownBy(cluster.node(1).found(PATIENCE)::join)
                    .hasMessageContaining("already belongs to cluster");
            cluster.crash(0, 1);
            cluster.wipe(0);
            cluster.wipe(1);

            cluster.start(0);
            assertThatThrownBy(cluster.node(0).found(Duration.ofSeconds(1))::join)
                    .hasMessageContaining("Every seed must be up");
            cluster.start(1);
            throughout().until(() -> cluster.node(0).clusterId().isEmpty());

            cluster.node(1).found(PATIENCE).join();
            cluster.awaitGreen();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFolderOfAnotherClusterAndASecondNodeOfOneNameAreRefused() throws IOException {
        try (TestCluster other = new TestCluster(root.resolve("other"), 1).start(0);
                TestCluster cluster = new TestCluster(root.resolve("ours"), 2).start(0, 1)) {
            other.awaitGreen();
            other.stop(0);
            cluster.awaitGreen();
            assertThat(cluster.startAs(2, "n1", cluster.disk(2)).refused())
                    .succeedsWithin(PATIENCE)
                    .asString()
                    .contains("another node named n1");
            cluster.crash(2, 0);

            assertThat(cluster.startAs(0, "n0", other.disk(0)).refused())
                    .succeedsWithin(PATIENCE)
                    .asString()
                    .contains("belongs to cluster");
            assertThat(cluster.node(1).refused()).isNotDone();
            cluster.crash(0);
            cluster.start(0).awaitGreen();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void nodesFindEachOtherAtNewAddresses() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0, 1, 2)) {
            eventually().until(() -> cluster.state().metadata().members().size() == 3);
            cluster.createIndex("a", 3, 2);
            cluster.write("a", 30);
            cluster.crash(0, 1, 2);
            cluster.startAs(3, "n1", cluster.disk(1));
            cluster.startAs(4, "n2", cluster.disk(2));
            cluster.start(0).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDiskFromWhileASecondReplicaWasAwaitedDoesNotLeadAlone() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 2).start(0, 1)) {
            cluster.awaitGreen();
            cluster.admin().drain("n1", true).join();
            cluster.createIndex("a", 1, 1);
            Path obstacle =
                    Files.createFile(cluster.folder(1, cluster.groups("a").getFirst()));
            cluster.admin().drain("n1", false).join();
            eventually().until(() -> cluster.groups("a").getFirst().moving());
            cluster.write("a", 20);
            cluster.stop(0);
            Path stillTheOnlyVoter = cluster.copyDisk(0);

            Files.delete(obstacle);
            cluster.start(0).awaitGreen();
            cluster.write("a", 20);

            cluster.crash(0);
            cluster.restoreDisk(0, stillTheOnlyVoter);
            cluster.start(0).awaitHealth(Health.Status.YELLOW);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDiskFromItsTimeAloneWaitsForTheOtherSeeds() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 20);
            cluster.stop(0);
            Path fromItsTimeAlone = cluster.copyDisk(0);
            cluster.seeds(3);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.write("a", 20);

            cluster.crash(0, 1, 2);
            cluster.restoreDisk(0, fromItsTimeAlone);
            cluster.start(0);
            throughout().until(() -> !cluster.node(0).joined().isDone());

            cluster.start(1, 2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    /** With no other seed, it would go on alone from this old disk, and found a second cluster on an empty one. */
    @Test
    @Execution(CONCURRENT)
    void aSoleSeedAdmitsNobodyUntilItHasAnother() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startedByHand().start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 1);
            cluster.write("a", 20);
            cluster.start(1);
            assertThatThrownBy(cluster.node(1).found(Duration.ofSeconds(4))::join)
                    .hasMessageContaining("no cluster was founded");
            assertThat(cluster.node(1).clusterId()).isEmpty();
            cluster.stop(0);
            Path fromItsTimeAlone = cluster.copyDisk(0);

            cluster.seeds(2);
            cluster.start(0);
            eventually().until(() -> cluster.state().metadata().members().size() == 2);
            cluster.awaitGreen();
            cluster.write("a", 20);
            cluster.crash(0, 1);
            cluster.wipe(0);
            assertThatThrownBy(cluster.start(0).node(0).found(Duration.ofSeconds(2))::join)
                    .hasMessageContaining("Every seed must be up");
            cluster.crash(0);
            cluster.restoreDisk(0, fromItsTimeAlone);
            cluster.start(0, 1).awaitHealth(Health.Status.YELLOW);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void amongThreeNodesAWriteWaitsForASecondReplica() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.admin().drain("n1", true).join();
            cluster.admin().drain("n2", true).join();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 20);
            cluster.admin().setReplicas("a", 2, false).join();
            GroupInfo group = cluster.groups("a").getFirst();
            List<Path> obstacles =
                    List.of(Files.createFile(cluster.folder(1, group)), Files.createFile(cluster.folder(2, group)));
            cluster.admin().drain("n1", false).join();
            cluster.admin().drain("n2", false).join();

            CompletableFuture<Void> write =
                    CompletableFuture.runAsync(() -> cluster.write("a", 20), Thread::startVirtualThread);
            throughout().until(() -> !write.isDone());
            assertThat(cluster.count("a")).isEqualTo(20);
            IOUtils.rm(obstacles.toArray(Path[]::new));
            assertThat(write).succeedsWithin(PATIENCE);

            cluster.crash(0, 1, 2);
            cluster.wipe(0);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSoleSeedThatWentOnAloneFromAnOldDiskDoesNotTakeTheOthersWithIt() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 20);
            cluster.stop(0);
            Path fromItsTimeAlone = cluster.copyDisk(0);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.write("a", 20);

            cluster.crash(0, 1, 2);
            cluster.restoreDisk(0, fromItsTimeAlone);
            cluster.start(0).awaitHealth(Health.Status.YELLOW);

            cluster.start(1, 2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }
}
