package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.core.access.Rights;
import io.cutline.metadata.MetadataView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** What the write lease stops, and what waits for it. */
@Execution(CONCURRENT)
class WriteLeaseTest {
    @TempDir
    Path root;

    @Test
    void aGroupServesNothingOnceItsLeaderHasLongBeenWithoutTheMetadata() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            fillAnIndexWithoutReplicas(cluster);
            try (TestCluster.Deafness _ = cluster.deafen(3)) {
                eventually().until(() -> !cluster.node(3).catalog().holdsWriteLease());
                CompletableFuture<Long> count =
                        cluster.node(3).documents().count(cluster.state().requireIndex("a"));
                assertThatThrownBy(count::join).hasMessageContaining("its lease has lapsed");
            }
            cluster.awaitGreen();
            cluster.write("a", 40);
            cluster.assertNothingLost("a");
        }
    }

    /** Nobody can tell that the node has crashed, so its lease is watched as if it had only hung. */
    @Test
    void aReplicaIsGivenUpOnlyWhenItsNodesLeaseHasLapsed() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            fillAnIndexWithoutReplicas(cluster);
            MetadataView hung = cluster.node(3).catalog();
            cluster.crash(3);

            CompletableFuture<Void> accepted = cluster.admin().acceptDataLoss("a");
            eventually().until(() -> cluster.state().requireIndex("a").epoch() > 0);
            assertThat(hung.holdsWriteLease()).isFalse();
            assertThat(accepted).succeedsWithin(PATIENCE);
            cluster.write("a", 40);
        }
    }

    @Test
    void aNodeThatReturnsWhileTheOverrideWaitsLosesNothing() throws IOException {
        try (TestCluster cluster =
                new TestCluster(root, 3).writeLease(Duration.ofDays(1)).start(0, 1, 2, 3)) {
            fillAnIndexWithoutReplicas(cluster);
            cluster.crash(3);
            CompletableFuture<Void> accepted = cluster.admin().acceptDataLoss("a");
            eventually()
                    .until(() -> cluster.admin()
                            .health()
                            .join()
                            .problems()
                            .toString()
                            .contains("frozen"));

            cluster.start(3);
            assertThatThrownBy(accepted::join).hasMessageContaining("called off");
            cluster.awaitGreen();
            cluster.write("a", 40);
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aLossOfMetadataIsAcknowledgedOnlyWhenNoNodeCanAdmitASuspendedUser() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.admin()
                    .putUser("ana", Optional.of("verifier"), Optional.of(Rights.ALL), Optional.empty())
                    .join();
            MetadataView hung = cluster.node(0).catalog();
            eventually().until(hung::holdsWriteLease);

            assertThat(goOnWithOneVoter(cluster)).succeedsWithin(PATIENCE);
            assertThat(hung.holdsWriteLease()).isFalse();
        }
    }

    @Test
    void whereNobodyLogsInALossOfMetadataWaitsForNoLease() throws IOException {
        try (TestCluster cluster =
                new TestCluster(root, 3).writeLease(Duration.ofDays(1)).start(0, 1, 2)) {
            cluster.awaitGreen();
            assertThat(goOnWithOneVoter(cluster)).succeedsWithin(PATIENCE);
        }
    }

    /** It restarts, so that it cannot still take itself for the leader. */
    private static CompletableFuture<Void> goOnWithOneVoter(TestCluster cluster) throws IOException {
        cluster.crash(0, 1, 2);
        cluster.start(2);
        return CompletableFuture.runAsync(
                () -> AcceptedLossTest.acceptMetadataLoss(cluster, 2, 2), Thread::startVirtualThread);
    }

    private static void fillAnIndexWithoutReplicas(TestCluster cluster) {
        cluster.awaitGreen();
        cluster.createIndex("a", 4, 0);
        cluster.write("a", 40);
        assertThat(cluster.state().requireIndex("a").groupsOn("n3")).isNotEmpty();
    }
}
