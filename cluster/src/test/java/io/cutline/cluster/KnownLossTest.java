package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.data.LedgerChecks;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataBlob;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;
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
            WriteResult.Applied lost = loseAWrite(cluster, index);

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
            assertThat(next.version().seqNo()).isEqualTo(lost.version().seqNo());
            assertThat(next.version().term()).isGreaterThan(lost.version().term());
        }
    }

    /** Any third replica is away meanwhile. */
    private static WriteResult.Applied loseAWrite(TestCluster cluster, IndexInfo index) throws IOException {
        GroupInfo group = index.groups().getFirst();
        int[] old =
                group.members().stream().limit(2).mapToInt(TestCluster::number).toArray();
        int[] away =
                group.members().stream().skip(2).mapToInt(TestCluster::number).toArray();
        cluster.assertNothingLost("a");
        cluster.crash(old);
        Map<Integer, Path> disks = new HashMap<>();
        for (int node : old) {
            disks.put(node, cluster.copyDisk(node));
        }
        cluster.start(old).awaitGreen();
        cluster.crash(away);
        var lost = (WriteResult.Applied) put(cluster.node(old[0])).join();
        cluster.floors.put(
                index.uuid(),
                new LedgerChecks.Floor(0, new long[] {lost.version().seqNo()}, List.of()));
        cluster.crash(old);
        for (int node : old) {
            Path replica = cluster.folder(node, group);
            IOUtils.rm(replica);
            Files.move(disks.get(node).resolve(cluster.disk(node).relativize(replica)), replica);
        }
        cluster.start(old).start(away);
        return lost;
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
