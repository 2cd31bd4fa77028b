package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** The manual's steps for removing a node, in clusters where no other node can take its place among the metadata's voters. */
@Execution(CONCURRENT)
class ShrinkingTest {
    @TempDir
    Path root;

    @Test
    void threeNodesBecomeOneThatRestartsAndGrowsAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 3, 0);
            cluster.write("a", 20);
            for (int node : List.of(2, 1)) {
                drain(cluster, node);
                cluster.stop(node);
                eventually().until(() -> !cluster.state().isUp(name(node)));
                cluster.admin().forgetNode(name(node)).join();
            }
            assertThat(cluster.state().metadata().rescue().number())
                    .as("losses")
                    .isZero();
            cluster.createIndex("b", 1, 0);
            cluster.crash(0);
            cluster.seeds(1);
            cluster.start(0).awaitGreen();
            cluster.write("a", 20);

            cluster.start(1);
            awaitVoters(cluster, 2);
            assertThat(cluster.awaitGreen().state().indices()).containsOnlyKeys("a", "b");
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aDiskFromItsSecondTimeAloneWaitsForTheOtherSeed() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 2).start(0, 1)) {
            cluster.awaitGreen();
            drain(cluster, 1);
            cluster.stop(0);
            Path alone = cluster.copyDisk(0);
            cluster.start(0).awaitGreen();
            cluster.admin().drain("n1", false).join();
            awaitVoters(cluster, 2);
            cluster.createIndex("a", 1, 1);
            cluster.write("a", 20);

            cluster.crash(0, 1);
            cluster.restoreDisk(0, alone);
            cluster.start(0);
            throughout().until(() -> !cluster.node(0).joined().isDone());
            cluster.start(1).awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aNodeThatDoesNotAnswerStillHasItsReplicas() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 4, 2);
            cluster.awaitGreen();
            cluster.crash(2);
            Health health = cluster.admin().health().join();
            assertThat(health.answering()).doesNotContain("n2");
            assertThat(health.replicasLeftOn(health.state().nodes().get("n2"))).isEqualTo(4);
        }
    }

    private static void drain(TestCluster cluster, int node) {
        cluster.admin().drain(name(node), true).join();
        eventually().until(() -> {
            Health health = cluster.admin().health().join();
            return health.status() == Health.Status.GREEN
                    && health.answering().contains(name(node))
                    && health.state().nodes().get(name(node)).draining()
                    && health.replicasLeftOn(health.state().nodes().get(name(node))) == 0;
        });
    }

    private static void awaitVoters(TestCluster cluster, int count) {
        eventually().until(() -> cluster.state().metadata().members().size() == count);
    }
}
