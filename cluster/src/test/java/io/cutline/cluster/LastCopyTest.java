package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.LastWrite;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Data is given up only on proof that another copy contains it, and some command reaches all that is sound. */
@Execution(CONCURRENT)
class LastCopyTest {
    @TempDir
    Path root;

    @Test
    void aReplicaWithNoWriteInItsLogIsNotEmpty() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            GroupInfo group = fill(cluster, 0);
            cluster.node(0).data().checkpointNow().join();
            cluster.stop(0);
            Path folder = cluster.folder(0, group);
            Machine.Position last = LastWrite.in(folder, group.id()).orElseThrow();
            IOUtils.rm(folder.resolve("log"));
            assertThat(LastWrite.in(folder, group.id())).contains(last);
        }
    }

    @Test
    void aLongerLogDoesNotContainAReplicaThatWasGivenUp() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5).start(0, 1, 2, 3, 4)) {
            GroupInfo group = fill(cluster, 2);
            int[] voters =
                    group.members().stream().mapToInt(TestCluster::number).toArray();
            cluster.stop(voters[0]);
            cluster.write("a", 1);
            cluster.stop(voters[1]);
            cluster.start(voters[0]);
            eventually()
                    .until(() -> cluster.node(voters[2]).admin().health().join().problems().stream()
                            .noneMatch(text -> text.startsWith("the metadata") && !text.contains("on n" + voters[1])));
            cluster.stop(voters[2]);
            eventually()
                    .until(() -> !cluster.state().isUp("n" + voters[1])
                            && !cluster.state().isUp("n" + voters[2]));
            cluster.admin().acceptDataLoss("a").join();
            for (int entry = 0; entry < 20; entry++) {
                cluster.write("a", 1);
            }
            cluster.start(voters[1], voters[2]).awaitGreen();
            cluster.assertIsKeptAsForgotten(voters[1], group);
            cluster.assertIsKeptAsForgotten(voters[2], group);
        }
    }

    @Test
    void theOnlyReplicaOfTheMetadataIsMadeAfreshFromTheStoredState() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            fill(cluster, 0);
            GroupInfo metadata = cluster.state().metadata();
            cluster.stop(0);
            IOUtils.rm(cluster.folder(0, metadata).resolve("raft"));

            cluster.start(0).awaitProblem(0, "cutline admin accept-metadata-loss");
            cluster.admin().acceptMetadataLoss().join();
            cluster.awaitGreen();
            cluster.write("a", 10);
            cluster.crash(0);
            cluster.start(0, 1, 2).awaitGreen();
            cluster.assertNothingLost("a");
            cluster.assertIsKeptAsForgotten(0, metadata);
        }
    }

    @Test
    void noNodeJoinsAHistoryThatItsLastVoterHasLeft() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            fill(cluster, 2);
            cluster.node(2).transport().joinHistory(-1);
            cluster.node(2).admin().acceptMetadataLoss().join();
            cluster.awaitProblem(0, "an operator gave up node n0");
            List<String> advice =
                    cluster.awaitProblem(0, "an operator gave up node n1").problems();

            eventually()
                    .ignoreExceptions()
                    .until(() -> !cluster.node(2).rejoin(_ -> {}).join());
            assertThatThrownBy(cluster.node(0).rejoin(_ -> {})::join).hasMessageContaining("history");
            assertThat(advice).noneMatch(text -> text.startsWith("node n2") && text.contains("rejoin"));
            cluster.crash(2);
            cluster.start(2).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void twoOverridesAtOnceBeginOneHistory() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.crash(0, 1, 2);
            cluster.start(0, 1);
            eventually()
                    .until(() -> cluster.node(0).clusterId().isPresent()
                            && cluster.node(1).clusterId().isPresent());
            List<CompletableFuture<Boolean>> overrides = Stream.of(0, 1)
                    .map(node ->
                            cluster.node(node).admin().acceptMetadataLoss().handle((_, failure) -> failure == null))
                    .toList();
            assertThat(overrides.stream().map(CompletableFuture::join)).containsExactlyInAnyOrder(true, false);
            eventually()
                    .until(() -> cluster.node(0).catalog().state().history().id()
                            == cluster.node(1).catalog().state().history().id());
        }
    }

    private static GroupInfo fill(TestCluster cluster, int replicas) {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, replicas);
        cluster.write("a", 10);
        cluster.assertNothingLost("a");
        return cluster.groups("a").getFirst();
    }
}
