package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.LedgerChecks;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataBlob;
import io.cutline.raft.RaftReplica;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose disks have all gone back, though a cut has held their writes. The test plays the assembler. */
@Execution(CONCURRENT)
class KnownLossTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aGroupThatLacksWhatACutHeldServesNothingUntilTheLossIsAccepted(int replicas) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, replicas);
            cluster.write("a", 10);
            IndexInfo index = cluster.state().requireIndex("a");
            long lost = loseAWrite(cluster, index);

            eventually().until(() -> complains(cluster, "has yet to show that it has every write"));
            CompletableFuture<Long> count = cluster.node(0).documents().count(index);
            CompletableFuture<WriteResult> write = put(cluster.node(0));
            throughout().until(() -> !count.isDone() && !write.isDone());

            eventually().until(() -> {
                for (int node = 0; node < 3; node++) {
                    MetadataBlob metadata = cluster.node(node).metadataBlob();
                    metadata.leadingTerm().ifPresent(term -> metadata.noteLoss(term, index));
                }
                return complains(cluster, "cutline admin accept-data-loss a");
            });
            assertThat(write.join()).asString().contains("has lost writes");
            assertThat(count).failsWithin(TestCluster.PATIENCE);
            assertThat(cluster.admin().health().join().documents()).isEmpty();

            cluster.admin().acceptDataLoss("a").join();
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
            var next = (WriteResult.Applied) put(cluster.node(0)).join();
            assertThat(next.version().seqNo()).isEqualTo(lost);
            assertThat(next.version().term()).isGreaterThanOrEqualTo(RaftReplica.firstTermOf(1));
        }
    }

    /** Gives its number. Only the cut knows of it: a write that was really made would have a witness, as in {@link WitnessedLossTest}. */
    private static long loseAWrite(TestCluster cluster, IndexInfo index) throws IOException {
        int[] voters = index.groups().getFirst().members().stream()
                .mapToInt(TestCluster::number)
                .toArray();
        cluster.assertNothingLost("a");
        long seqNo = cluster.count("a");
        cluster.crash(voters);
        cluster.floors.put(index.uuid(), new LedgerChecks.Floor(0, new long[] {seqNo}, List.of()));
        cluster.start(voters);
        return seqNo;
    }

    private static boolean complains(TestCluster cluster, String problem) {
        Health health = cluster.admin().health().join();
        return health.status() == Health.Status.RED
                && health.problems().stream().anyMatch(text -> text.contains(problem));
    }

    private static CompletableFuture<WriteResult> put(ClusterNode through) {
        Write write = new Write.Index("x", "{}".getBytes(StandardCharsets.UTF_8), Optional.empty());
        return through.documents()
                .write(through.catalog().state().requireIndex("a"), List.of(write))
                .thenApply(List::getFirst);
    }
}
