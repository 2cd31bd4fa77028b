package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.PATIENCE;
import static io.cutline.cluster.TestCluster.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** The two overrides give up what is gone, and nothing else. */
class AcceptedLossTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void anIntactReplicaThatCannotOpenIsNotGivenUp() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 0);
            cluster.write("a", 30);
            Path shards = cluster.folder(0, cluster.groups("a").getFirst()).resolve("shards");
            cluster.stop(0);
            // As on a full disk, opening fails for a reason that is no damage.
            Path kept = Files.move(shards, root.resolve("kept"));
            Files.createFile(shards);
            cluster.start(0);
            assertThat(cluster.node(0).joined()).succeedsWithin(PATIENCE);

            assertThatThrownBy(cluster.admin().acceptDataLoss("a")::join).hasMessageContaining("[n0] may still have");

            cluster.stop(0);
            Files.delete(shards);
            Files.move(kept, shards);
            cluster.start(0).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theReplicasOfAnIndexThatTheMetadataForgotAreKept() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.crash(0);
            eventually().until(() -> !cluster.state().isUp("n0"));
            cluster.createIndex("forgotten", 1, 0);
            cluster.write("forgotten", 10);
            GroupInfo group = cluster.groups("forgotten").getFirst();
            int host = TestCluster.number(group.members().getFirst());
            cluster.crash(1, 2);
            cluster.start(0);
            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.admin().acceptMetadataLoss().join() == null);

            cluster.start(1, 2).awaitGreen();
            eventually().until(() -> Files.notExists(cluster.folder(host, group)));
            assertThat(cluster.disk(host).resolve("forgotten"))
                    .isDirectoryRecursivelyContaining("glob:**/" + group.id() + "-*/**/log_*");

            // What the metadata takes away knowingly is still deleted.
            cluster.createIndex("deleted", 1, 2);
            cluster.write("deleted", 10);
            cluster.assertNothingLost("deleted");
            GroupInfo deleted = cluster.groups("deleted").getFirst();
            cluster.admin().deleteIndex("deleted").join();
            eventually().until(() -> Files.notExists(cluster.folder(host, deleted)));
            assertThat(cluster.disk(host).resolve("forgotten"))
                    .isDirectoryNotContaining("glob:**/" + deleted.id() + "*");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aGroupMayWriteToOneDiskOnlyFromItsRescueUntilItHasGrownAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 10);
            cluster.assertNothingLost("a");
            cluster.admin().acceptDataLoss("a").join();
            assertThat(wouldAwaitASecondReplica(cluster.state())).isTrue();

            cluster.crash(1, 2);
            cluster.admin().acceptMetadataLoss().join();
            cluster.admin().acceptDataLoss("a").join();
            cluster.write("a", 10);

            cluster.start(1, 2).awaitGreen();
            assertThat(wouldAwaitASecondReplica(cluster.state())).isTrue();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFieldThatTheMetadataForgotComesBackOnlyWithItsType() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.awaitGreen();
            // Without n1 a change needs n2, which then has the index whatever it misses later.
            cluster.stop(1);
            cluster.admin().drain(name(0), false).join();
            cluster.start(1).awaitGreen();
            cluster.stop(2);
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
            cluster.crash(0, 1);
            cluster.start(2);
            cluster.admin().acceptMetadataLoss().join();
            cluster.start(0, 1).awaitGreen();
            assertThat(cluster.state().requireIndex("a").mapping()).isEqualTo(TestCluster.MAPPING);

            assertThatThrownBy(
                            cluster.admin().putMapping("a", List.of(new Mapping.Field("price", FieldType.DOUBLE)))
                                    ::join)
                    .hasMessageContaining("[price] cannot be changed");
            cluster.admin()
                    .putMapping("a", List.of(new Mapping.Field("price", FieldType.LONG)))
                    .join();
        }
    }

    /** If the group had one member again, as when {@code number_of_replicas} is lowered to 0 and raised. */
    private static boolean wouldAwaitASecondReplica(ClusterState state) {
        IndexInfo index = state.requireIndex("a");
        return state.awaitsSecondReplica(index, index.groups().getFirst().settledOn(List.of(name(0))));
    }
}
