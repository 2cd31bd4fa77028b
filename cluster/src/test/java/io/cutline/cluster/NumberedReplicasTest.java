package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.shard.Shard;
import io.cutline.shard.numbering.Extent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NumberedReplicasTest {
    private static final Column KEY = TestCluster.MAPPING.fields().getFirst().column();

    @Test
    void numbersThatOneNodeAskedForReachEveryReplicaAndOneThatIsRebuilt(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 200);
            eventually().until(() -> extentOn(cluster, 1).isPresent());
            cluster.write("a", 50);
            cluster.assertNothingLost("a");
            Extent extent = extentOn(cluster, 1).orElseThrow();
            assertThat(extent.name().sorted()).isEqualTo(200);
            assertThat(extent.count()).isEqualTo(250);

            cluster.node(0).data().checkpointNow().join();
            cluster.node(2).data().checkpointNow().join();
            cluster.crash(1);
            cluster.wipe(1);
            cluster.start(1).awaitGreen();
            eventually().untilAsserted(() -> {
                for (int node = 0; node < 3; node++) {
                    assertThat(extentOn(cluster, node)).contains(extent);
                }
            });
        }
    }

    private static Optional<Extent> extentOn(TestCluster cluster, int number) {
        ClusterNode node = cluster.node(number);
        return node.data().opened(cluster.state().requireIndex("a"), 0).flatMap(shard -> {
            if (!(shard.openReader(shard.maxSeqNo()) instanceof Shard.Opened.Ready(var reader))) {
                return Optional.empty();
            }
            try (reader) {
                return node.shardStore().numberings().extent(reader, KEY);
            }
        });
    }
}
