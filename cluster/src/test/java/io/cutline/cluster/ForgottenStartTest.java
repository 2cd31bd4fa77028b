package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks take the metadata back to before a group started, which has taken writes since. */
class ForgottenStartTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void noEmptyGroupTakesItsPlaceWhileItsNodeIsDown() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            GroupInfo group = createUnstarted(cluster, "a", 3);
            cluster.crash(0, 1, 2);
            List<Path> old = List.of(cluster.copyDisk(0), cluster.copyDisk(1), cluster.copyDisk(2));
            Files.delete(cluster.folder(3, group));
            cluster.start(0, 1, 2).awaitGreen();
            write(cluster, "a", 3);
            cluster.crash(0, 1, 2, 3);

            for (int node = 0; node < 3; node++) {
                cluster.restoreDisk(node, old.get(node));
            }
            cluster.start(0, 1, 2);
            eventually()
                    .until(() ->
                            cluster.state().version() > 0 && !cluster.state().isUp("n3"));
            throughout().until(() -> cluster.groups("a").equals(List.of(group)));
            assertThat(cluster.admin().health().join().status()).isEqualTo(Health.Status.RED);

            cluster.forgetStoredStates(3);
            cluster.start(3).awaitGreen();
            assertThat(cluster.count("a")).isEqualTo(10);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void norIfItIsDamagedUntilAnOperatorSaysSo() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            GroupInfo group = createUnstarted(cluster, "a", 0);
            Path metadata = cluster.folder(0, cluster.state().metadata());
            cluster.crash(0);
            Path old = cluster.copyDisk(0).resolve(cluster.disk(0).relativize(metadata));
            Files.delete(cluster.folder(0, group));
            cluster.start(0).awaitGreen();
            write(cluster, "a", 0);
            cluster.crash(0);

            IOUtils.rm(metadata);
            Files.move(old, metadata);
            cluster.forgetStoredStates(0);
            Files.writeString(cluster.folder(0, group).resolve("log/voters"), "damaged");
            cluster.start(0);
            cluster.awaitProblem(0, "Corrupt");
            throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            cluster.assertIsKeptAsForgotten(0, group);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOlderBuildsReplicaOfAGroupThatIsForgottenAltogetherIsKept() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).start(0)) {
            cluster.awaitGreen();
            Path metadata = cluster.folder(0, cluster.state().metadata());
            cluster.crash(0);
            Path old = cluster.copyDisk(0).resolve(cluster.disk(0).relativize(metadata));
            cluster.start(0).awaitGreen();
            cluster.createIndex("a", 1, 0);
            GroupInfo group = cluster.groups("a").getFirst();
            write(cluster, "a", 0);
            cluster.crash(0);

            IOUtils.rm(metadata, cluster.folder(0, group).resolve("listed"));
            Files.move(old, metadata);
            cluster.forgetStoredStates(0);
            cluster.start(0).assertIsKeptAsForgotten(0, group);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Execution(CONCURRENT)
    void aNodeThatItHasLeftDoesNotStartItEmpty(boolean replaced) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            GroupInfo group = forgetThatItLeft(cluster, replaced, false);
            cluster.forgetStoredStates(0, 1, 2, 3);
            cluster.start(0, 1, 2, 3);
            cluster.awaitProblem(0, "moved or replaced");
            throughout().until(() -> cluster.groups("a").equals(List.of(group)));
            assertThat(cluster.admin().health().join().status()).isEqualTo(Health.Status.RED);

            cluster.admin().acceptDataLoss("a").join();
            cluster.awaitGreen();
        }
    }

    /** That node's disk is old too, and so just as it was when the group had yet to start. Only n3 knows better, and it comes late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Execution(CONCURRENT)
    void norDoesANodeThatDoesNotKnowThatItLeft(boolean replaced) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            forgetThatItLeft(cluster, replaced, true);
            cluster.start(0, 1, 2).awaitProblem(0, "nodes [n3] may have writes");
            throughout().until(() -> cluster.state().indices().values().stream().noneMatch(IndexInfo::open));

            cluster.start(3).awaitProblem(0, "the metadata has gone back");
            cluster.admin().acceptMetadataLoss().join();
            cluster.awaitGreen();
            assertThat(cluster.count("a")).as("of 10 that were acknowledged").isEqualTo(10);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOperatorCanStartItWithoutANodeThatIsGone() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2, 3)) {
            cluster.awaitGreen();
            GroupInfo group = createUnstarted(cluster, "a", 2);
            cluster.crash(0, 1, 2, 3);
            Files.delete(cluster.folder(2, group));

            cluster.start(0, 1, 2).awaitProblem(0, "cutline admin accept-data-loss a");
            cluster.admin().acceptDataLoss("a").join();
            cluster.write("a", 10);
        }
    }

    /** A group on n2 is moved to n3, or replaced by one there. Then the metadata goes back, with the rest of the disks or alone. No node runs afterwards. */
    private static GroupInfo forgetThatItLeft(TestCluster cluster, boolean replaced, boolean wholeDisks)
            throws IOException {
        cluster.awaitGreen();
        GroupInfo metadata = cluster.state().metadata();
        GroupInfo group = createUnstarted(cluster, "a", 2);
        cluster.crash(0, 1, 2, 3);
        Files.delete(cluster.folder(2, group));
        List<Path> old = List.of(cluster.copyDisk(0), cluster.copyDisk(1), cluster.copyDisk(2));
        List<String> elsewhere = List.of("n3");
        if (replaced) {
            Files.createFile(cluster.folder(2, group));
            cluster.start(0, 1, 2, 3).awaitHealth(Health.Status.RED);
            change(cluster, group, GroupInfo.unstarted(UUID.randomUUID(), 0, 1, elsewhere));
        } else {
            cluster.start(0, 1, 2, 3).awaitGreen();
            GroupInfo started = group.settledOn(group.members());
            change(cluster, started, started.movingTo(elsewhere));
        }
        eventually().until(() -> Files.notExists(cluster.folder(2, group)));
        cluster.awaitGreen();
        write(cluster, "a", 3);
        cluster.crash(0, 1, 2, 3);

        for (int node = 0; node < 3; node++) {
            Path part = wholeDisks ? cluster.disk(node) : cluster.folder(node, metadata);
            IOUtils.rm(part);
            Files.move(old.get(node).resolve(cluster.disk(node).relativize(part)), part);
        }
        return group;
    }

    private static void change(TestCluster cluster, GroupInfo from, GroupInfo to) {
        submit(cluster, new Command.ChangeGroups(List.of(new GroupChange(from, to))));
    }

    private static void submit(TestCluster cluster, Command command) {
        ((MetadataClient) cluster.node(0).catalog()).submit(command).join();
    }

    /** A file in the place of its folder keeps the group from starting. */
    static GroupInfo createUnstarted(TestCluster cluster, String name, int host) throws IOException {
        GroupInfo group = GroupInfo.unstarted(UUID.randomUUID(), 0, 1, List.of(TestCluster.name(host)));
        eventually().until(cluster.node(host)::hasSettledIn);
        Files.createFile(cluster.folder(host, group));
        var index = new IndexInfo(
                name, UUID.randomUUID(), 0, false, new IndexSettings(1, 0, 1), TestCluster.MAPPING, List.of(group));
        submit(cluster, new Command.CreateIndex(index));
        return group;
    }

    private static void write(TestCluster cluster, String index, int host) {
        eventually()
                .until(() -> Files.exists(
                        cluster.folder(host, cluster.groups(index).getFirst()).resolve("listed")));
        cluster.write(index, 10);
    }
}
