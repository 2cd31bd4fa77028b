package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata forks, by an override or by old disks, and the two sides meet. */
@Execution(CONCURRENT)
class TwoHistoriesTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGivenUpMajorityStaysAClusterUntilAnOperatorChooses(boolean choosesIt) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            writeToThree(cluster);
            // That cuts n2 off, but for greetings, until the override takes it into a history of its own.
            cluster.node(2).transport().joinHistory(-1);
            cluster.node(2).admin().acceptMetadataLoss().join();
            cluster.awaitProblem(2, "node n0 is in another history");
            assertThatThrownBy(cluster.node(2).admin().acceptDataLoss("a")::join)
                    .hasMessageContaining("[n0, n1] may still have");
            cluster.node(2)
                    .admin()
                    .createIndex("b", new IndexSettings(1, 0, 1), TestCluster.MAPPING)
                    .join();
            cluster.createIndex("b", 1, 2);
            GroupInfo dropped = cluster.node(choosesIt ? 2 : 0)
                    .catalog()
                    .state()
                    .requireIndex("b")
                    .groupOf(0);

            assertThat(cluster.awaitProblem(0, "an operator gave up node n0").status())
                    .isEqualTo(Health.Status.RED);
            cluster.write("a", 10);
            throughout().until(() -> cluster.count("a") == 20);

            int[] losers = choosesIt ? new int[] {2} : new int[] {0, 1};
            for (int node : losers) {
                eventually()
                        .ignoreExceptions()
                        .until(() -> !cluster.node(node).rejoin(_ -> {}).join());
                assertThat(cluster.node(node).refused()).isDone();
                cluster.crash(node);
            }
            cluster.start(losers).awaitGreen();
            cluster.assertEveryReplicaHas("a", 20);
            assertThat(cluster.groups("b")).extracting(GroupInfo::id).doesNotContain(dropped.id());
            cluster.assertIsKeptAsForgotten(losers[0], dropped);
        }
    }

    @Test
    void anOverrideDuringABriefPartitionChangesNothing() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            String leader = cluster.awaitGreen().metadataLeader().orElseThrow();
            ClusterNode node = cluster.node((TestCluster.number(leader) + 1) % 3);
            long history = cluster.state().history().id();
            eventually().until(node::isInTouch);
            node.transport().joinHistory(-1);

            CompletableFuture<Void> override = node.admin().acceptMetadataLoss();
            assertThat(node.catalog().sync()).failsWithin(PATIENCE);
            node.transport().joinHistory(history);

            assertThatThrownBy(override::join).hasMessageContaining("has a leader");
        }
    }

    @Test
    void aSurvivorDoesNotBringBackItsHistoryBesideOneThatGaveItUp() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            assertThatThrownBy(cluster.node(0).rejoin(_ -> {})::join).hasMessageContaining("no other history");
            cluster.crash(0, 1, 2);
            AcceptedLossTest.acceptMetadataLoss(cluster.start(2), 2, 2);
            cluster.crash(2);
            AcceptedLossTest.acceptMetadataLoss(cluster.start(0), 0, 0);

            cluster.start(1, 2).awaitProblem(2, "changes to the metadata that they lack");
            assertThat(cluster.node(1).joined()).succeedsWithin(PATIENCE);
            throughout().until(() -> !cluster.node(2).joined().isDone());
            assertThatThrownBy(cluster.node(2).admin().acceptMetadataLoss()::join)
                    .hasMessageContaining("went on without this one");
        }
    }

    @Test
    void theOverrideStartsFromWhatARestartedNodeThatIsNoVoterHasStored() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.stop(2);
            Files.delete(cluster.folder(3, ForgottenStartTest.createUnstarted(cluster, "a", 3)));
            cluster.awaitHealth(Health.Status.YELLOW);
            cluster.write("a", 10);
            cluster.crash(0, 1, 3);

            eventually().until(cluster.start(2, 3).node(2)::clusterId, Optional::isPresent);
            cluster.node(2).admin().acceptMetadataLoss().join();
            cluster.node(2).admin().acceptDataLoss("a").join();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aNodeThatRunsButHasYetToJoinIsNotTakenForGone() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            Files.delete(cluster.folder(3, ForgottenStartTest.createUnstarted(cluster, "a", 3)));
            cluster.awaitGreen();
            cluster.write("a", 10);
            // As in the midst of a crossing: no call by name reaches it, and no greeting shows it to be a stranger.
            cluster.node(3).transport().joinHistory(-1);
            eventually().until(() -> !cluster.state().isUp("n3"));

            assertThatThrownBy(cluster.admin().acceptDataLoss("a")::join).hasMessageContaining("[n3] may still have");

            cluster.node(3).transport().joinHistory(cluster.state().history().id());
            eventually().until(() -> cluster.state().isUp("n3"));
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void metadataThatHasGoneBackStaysRedUntilTheOverrideThoughItsWitnessLeaves() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            cluster.crash(0, 1, 2);
            List<Path> old = List.of(cluster.copyDisk(0), cluster.copyDisk(1), cluster.copyDisk(2));
            cluster.start(0, 1, 2).awaitGreen();
            cluster.node(3).admin().drain("n3", true).join();
            cluster.crash(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                cluster.restoreDisk(node, old.get(node));
            }
            cluster.start(0, 1, 2).awaitProblem(0, "nodes [n3] have stored a state");

            cluster.crash(0, 1, 2, 3);
            assertThat(cluster.start(0, 1, 2)
                            .awaitProblem(0, "nodes [n3] have stored a state")
                            .status())
                    .isEqualTo(Health.Status.RED);
            cluster.awaitProblem(0, "accept-metadata-loss");
            assertThat(cluster.node(0).joined()).isNotDone();

            cluster.start(3).admin().acceptMetadataLoss().join();
            assertThat(cluster.awaitGreen().state().nodes().get("n3").draining())
                    .isTrue();
        }
    }

    private static void writeToThree(TestCluster cluster) {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 2);
        cluster.write("a", 10);
        cluster.assertNothingLost("a");
    }
}
