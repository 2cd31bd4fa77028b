package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.net.state.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private void assertIsInDoubt(int address, Path disk) throws IOException {
        cluster.startAs(address, "n3", disk);
        cluster.awaitProblem(0, "this disk may be a copy");
        throughout().until(() -> cluster.admin().health().join().status() == Health.Status.RED);
    }
}
