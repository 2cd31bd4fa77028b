package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups whose disks go back, though no cut has held their writes: none is made here. */
@Execution(CONCURRENT)
class WitnessedLossTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "2, false"})
    void aGroupThatLacksAnAcknowledgedWriteServesNothingUntilTheLossIsAccepted(int replicas, boolean isItsOwnSender)
            throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            eventually().until(() -> cluster.state().isUp("n3"));
            cluster.createIndex("a", 1, replicas);
            cluster.write("a", 10);
            cluster.assertNothingLost("a");
            IndexInfo index = cluster.state().requireIndex("a");
            GroupInfo group = index.groups().getFirst();
            int[] old = numbers(group.members().stream().limit(2).toList());
            int[] away = numbers(group.members().stream().skip(2).toList());
            int bystander = IntStream.range(0, 4)
                    .filter(node -> !group.isOn(TestCluster.name(node)))
                    .findFirst()
                    .orElseThrow();

            cluster.crash(old);
            Map<Integer, Path> disks = new HashMap<>();
            for (int node : old) {
                disks.put(node, cluster.copyDisk(node));
            }
            cluster.start(old).awaitGreen();
            cluster.crash(away);
            cluster.write(cluster.node(isItsOwnSender ? old[0] : bystander), "a", 1);
            cluster.crash(old);
            for (int node : old) {
                Path replica = cluster.folder(node, group);
                IOUtils.rm(replica);
                Files.move(disks.get(node).resolve(cluster.disk(node).relativize(replica)), replica);
            }
            cluster.start(old).start(away);

            CompletableFuture<Long> count = cluster.node(bystander).documents().count(index);
            assertThat(count).failsWithin(TestCluster.PATIENCE);
            assertThat(cluster.awaitProblem(bystander, "cutline admin accept-data-loss a")
                            .status())
                    .isEqualTo(Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            cluster.awaitGreen();
            cluster.assertEveryReplicaHas("a", 10);
            cluster.write("a", 1);
            cluster.crash(old);
            cluster.start(old).awaitGreen();
            cluster.assertEveryReplicaHas("a", 11);
        }
    }

    private static int[] numbers(List<String> nodes) {
        return nodes.stream().mapToInt(TestCluster::number).toArray();
    }
}
