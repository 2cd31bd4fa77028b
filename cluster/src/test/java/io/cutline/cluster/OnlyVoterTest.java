package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.core.access.Rights;
import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A group with one voter has no quorum to contradict an old or a copied disk. */
@Execution(CONCURRENT)
class OnlyVoterTest {
    @TempDir
    Path root;

    /** Only its thread for the metadata hangs, which is as if it woke with a write waiting, and came to that first. */
    @Test
    void aNodeThatWasReplacedByACopyOfItsDiskAcknowledgesNothingOnceThatOpens() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 4, 0);
            cluster.write("a", 40);
            eventually()
                    .until(() -> cluster.groups("a").stream()
                            .anyMatch(group -> group.hosts().equals(List.of("n3"))));
            cluster.stop(3);
            Path copy = cluster.copyDisk(3);
            cluster.start(3).awaitGreen();
            ClusterNode predecessor = cluster.node(3);
            try (TestCluster.Deafness _ = cluster.deafen(3)) {
                assertThat(cluster.startAs(4, "n3", copy).joined()).succeedsWithin(PATIENCE);
                cluster.admin().acceptDataLoss("a").join();
                assertThat(predecessor.catalog().holdsWriteLease()).isFalse();

                CompletableFuture<Void> write = CompletableFuture.runAsync(
                        () -> cluster.write(predecessor, "a", 40), Thread::startVirtualThread);
                throughout().until(() -> !write.isDone() || write.isCompletedExceptionally());
            }
            throughout().until(() -> !predecessor.catalog().holdsWriteLease());
        }
    }

    /** Or one old disk and a power cut would make the cluster forget an index that has three copies. */
    @Test
    void nothingIsPlacedOrAcknowledgedWhileTheMetadataIsOnOneDisk() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.admin().drain("n1", true).join();
            cluster.admin().drain("n2", true).join();
            eventually().until(() -> cluster.state().metadata().hosts().size() == 1);
            cluster.createIndex("a", 1, 2);
            List<Path> obstacles = Stream.of(1, 2)
                    .map(node -> cluster.folder(node, cluster.state().metadata()))
                    .toList();
            for (Path obstacle : obstacles) {
                eventually().until(() -> Files.notExists(obstacle));
                Files.createFile(obstacle);
            }
            cluster.admin().drain("n1", false).join();
            cluster.admin().drain("n2", false).join();

            CompletableFuture<Void> user =
                    cluster.admin().putUser("ana", Optional.of("hash"), Optional.of(Rights.NONE), Optional.empty());
            CompletableFuture<Void> created =
                    CompletableFuture.runAsync(() -> cluster.createIndex("b", 1, 2), Thread::startVirtualThread);
            throughout()
                    .until(() -> cluster.state()
                            .dataGroups()
                            .allMatch(group -> group.hosts().size() == 1));
            assertThat(user).isNotDone();
            for (Path obstacle : obstacles) {
                Files.delete(obstacle);
            }
            eventually().until(() -> created.isDone() && !cluster.state().awaitsSecondVoter());
            assertThat(user).succeedsWithin(TestCluster.PATIENCE);
            cluster.createIndex("c", 1, 2);
            cluster.awaitGreen();
        }
    }

    @Test
    void aSoleSeedThatHasShrunkToOneVoterAdmitsNobody() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 2).startedByHand().start(0, 1)) {
            cluster.awaitGreen();
            cluster.admin().drain("n1", true).join();
            eventually().until(() -> cluster.state().metadata().hosts().size() == 1);
            cluster.crash(1);
            cluster.stop(0);
            cluster.seeds(1);
            cluster.start(0).awaitHealth(Health.Status.YELLOW);

            cluster.start(2);
            throughout().until(() -> cluster.node(2).clusterId().isEmpty());
        }
    }

    @Test
    void aSoleSeedOfAGrownClusterStartsOnlyWithMoreSeedsAndThenWaitsOnAnOldDisk() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path fromItsTimeAlone = growAsAnEarlierBuildWould(cluster);
            cluster.write("a", 20);
            String other = cluster.state().nodes().get("n1").transport();
            cluster.crash(0, 1, 2);
            assertThat(cluster.start(0).node(0).refused())
                    .succeedsWithin(PATIENCE)
                    .asString()
                    .contains("its own only seed", other);

            cluster.crash(0);
            cluster.seeds(3);
            cluster.restoreDisk(0, fromItsTimeAlone);
            cluster.start(0).awaitProblem(0, "waits for every seed");
            throughout().until(() -> !cluster.node(0).joined().isDone());
            cluster.start(1, 2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    /** Gives a copy of the seed's disk from its time alone. Later starts are by hand. */
    private static Path growAsAnEarlierBuildWould(TestCluster cluster) throws IOException {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 2);
        cluster.stop(0);
        Path fromItsTimeAlone = cluster.copyDisk(0);
        cluster.start(0, 1, 2).awaitHealth(Health.Status.YELLOW);
        eventually().until(() -> cluster.groups("a").getFirst().members().size() == 3);
        cluster.awaitGreen();
        cluster.startedByHand();
        return fromItsTimeAlone;
    }

    @Test
    void aSoleSeedWhoseFirstStartOnThisBuildIsFromAnOldDiskWaits() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            Path fromItsTimeAlone = growAsAnEarlierBuildWould(cluster);
            cluster.write("a", 20);
            cluster.crash(0, 1, 2);
            cluster.restoreDisk(0, fromItsTimeAlone);
            startAsAfterAnUpgrade(cluster).awaitProblem(0, "cutline admin confirm-alone");
            throughout().until(() -> !cluster.node(0).joined().isDone());

            cluster.crash(0);
            cluster.seeds(3);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aSingleNodeNeedsOneCommandAfterAnUpgradeUnlessItsSeedsAreKeptUp() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.crash(0);
            startAsAfterAnUpgrade(cluster).awaitGreen();

            cluster.crash(0);
            startAsAfterAnUpgrade(cluster.startedByHand()).awaitProblem(0, "confirm-alone");
            cluster.crash(0);
            cluster.start(0).awaitProblem(0, "confirm-alone");
            cluster.node(0).confirmAlone();
            cluster.awaitGreen();
            cluster.crash(0);
            cluster.start(0).awaitGreen();
        }
    }

    private static TestCluster startAsAfterAnUpgrade(TestCluster cluster) throws IOException {
        Files.delete(cluster.disk(0).resolve("node.vouched"));
        cluster.forgetStoredStates(0);
        return cluster.start(0);
    }
}
