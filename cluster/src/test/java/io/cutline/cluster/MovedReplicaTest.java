package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.cluster.admin.ClusterAdmin;
import io.cutline.cluster.meta.Command;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** n3 has an index's only replica, and turns up at another address. Nothing on its disk says whether that is a copy. */
@Execution(CONCURRENT)
class MovedReplicaTest {
    @TempDir
    Path root;

    private TestCluster cluster;

    @BeforeEach
    void writeToTheOnlyReplica() throws IOException {
        cluster = new TestCluster(root, 3).start(0, 1, 2, 3);
        cluster.awaitGreen();
        Files.delete(cluster.folder(3, ForgottenStartTest.createUnstarted(cluster, "a", 3)));
        cluster.awaitGreen();
        cluster.write("a", 10);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void afterACleanStopItOpensAnywhereButACopyFromThenDoesNotLater() throws IOException {
        cluster.stop(3);
        Path copy = cluster.copyDisk(3);
        cluster.startAs(4, "n3", cluster.disk(3));
        cluster.awaitGreen();
        cluster.write("a", 10);
        cluster.crash(4);

        assertIsInDoubt(3, copy);
        cluster.stop(3);
        cluster.startAs(4, "n3", cluster.disk(3));
        cluster.awaitGreen();
        cluster.assertNothingLost("a");

        cluster.stop(4);
        assertIsInDoubt(3, copy);
    }

    @Test
    void aStopIsNotedWhereTheMetadataNeedsThatNodesVote(@TempDir Path other) throws IOException {
        try (TestCluster pair = new TestCluster(other, 2).start(0, 1)) {
            pair.awaitGreen();
            Files.delete(pair.folder(1, ForgottenStartTest.createUnstarted(pair, "a", 1)));
            pair.awaitGreen();
            pair.write("a", 10);
            pair.stop(1);

            eventually()
                    .untilAsserted(() -> assertThat(pair.state().lastServed())
                            .singleElement()
                            .matches(note -> note.stop().isPresent()));
        }
    }

    @Test
    void afterACrashItWaitsForAnOperatorAndThenKeepsEveryWrite() throws IOException {
        cluster.crash(3);
        assertIsInDoubt(4, cluster.disk(3));

        cluster.admin().acceptDataLoss("a").join();
        cluster.awaitGreen();
        cluster.assertNothingLost("a");
    }

    @Test
    void aCleanStopShowsUpAnOlderDiskAtTheSameAddress() throws IOException {
        cluster.crash(3);
        Path old = cluster.copyDisk(3);
        cluster.start(3).awaitGreen();
        cluster.write("a", 10);
        cluster.stop(3);
        cluster.restoreDisk(3, old);

        assertThat(cluster.start(3).awaitProblem(0, "when it last stopped").status())
                .isEqualTo(Health.Status.RED);
        cluster.admin().acceptDataLoss("a").join();
        cluster.awaitGreen();
        cluster.assertEveryReplicaHas("a", 10);
    }

    @Test
    void aNoteOutlastsALaterStopThatItsReplicaSatOut() throws IOException {
        // One on every node, so that no replica is moved for balance.
        for (int node = 0; node <= 3; node++) {
            Files.delete(cluster.folder(node, ForgottenStartTest.createUnstarted(cluster, "b" + node, node)));
        }
        cluster.awaitGreen();
        Path replica = cluster.folder(3, cluster.groups("a").getFirst());
        cluster.stop(3);
        Path older = cluster.copyDisk(3).resolve(cluster.disk(3).relativize(replica));
        cluster.start(3).awaitGreen();
        cluster.write("a", 10);
        cluster.stop(3);
        Path right = Files.move(replica, root.resolve("right"));
        Files.move(older, replica);
        cluster.start(3).awaitProblem(0, "when it last stopped");
        cluster.write("b3", 10);
        cluster.stop(3);
        Files.move(replica, older);
        Files.move(right, replica);

        cluster.startAs(4, "n3", cluster.disk(3));

        cluster.awaitGreen();
        cluster.assertNothingLost("a");
    }

    @Test
    void aNewcomerThatHasCaughtUpKeepsItsFilesWhenTheOnlyReplicaIsGivenUp() throws IOException {
        GroupInfo group = cluster.groups("a").getFirst();
        cluster.crash(3);
        var move = new GroupChange(group, group.movingTo(List.of("n2")));
        ((ClusterAdmin) cluster.admin())
                .submit(new Command.ChangeGroups(List.of(move)))
                .join();
        Path newcomer = cluster.folder(2, group);
        TestCluster.eventually()
                .until(() -> cluster.node(2).catalog().state().dataGroups().anyMatch(each -> each.isOn("n2")));
        cluster.stop(2);
        IOUtils.rm(newcomer);
        Files.move(cluster.folder(3, group), newcomer);
        Files.delete(newcomer.resolve("whole"));
        Files.deleteIfExists(newcomer.resolve("alone"));
        cluster.wipe(3);
        cluster.start(2, 3).awaitProblem(0, "accept-data-loss a");

        cluster.admin().acceptDataLoss("a").join();

        cluster.awaitGreen();
        TestCluster.eventually().until(() -> Files.notExists(newcomer));
        assertThat(cluster.disk(2).resolve("forgotten")).isDirectoryContaining("glob:**/" + group.id() + "-*");
    }

    private void assertIsInDoubt(int address, Path disk) throws IOException {
        cluster.startAs(address, "n3", disk);
        cluster.awaitProblem(0, "this disk may be a copy");
        throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);
    }
}
