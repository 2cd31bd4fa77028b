package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static io.cutline.cluster.TestCluster.number;
import static io.cutline.cluster.TestCluster.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.net.state.GroupChange;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer may have become the third voter of a pair, though its move was given up. */
class GivenUpNewcomerTest {
    @Test
    void aPairGoesOnWithoutItIfOneOfThemHasKeptRunning(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            restartAfterAGivenUpMove(cluster, 1);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void aPairThatRestartsWaitsForItUntilALossIsAccepted(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            restartAfterAGivenUpMove(cluster, 2);
            eventually()
                    .untilAsserted(
                            () -> assertThat(cluster.admin().health().join().problems())
                                    .anyMatch(problem -> problem.matches(".*waits for \\[n9].*accept-data-loss a")));
            throughout().until(() -> isRed(cluster));

            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.admin().acceptDataLoss("a").join() == null);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    private static void restartAfterAGivenUpMove(TestCluster cluster, int restarts) throws IOException {
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 1);
        cluster.write("a", 20);
        cluster.awaitGreen();
        GroupInfo pair = cluster.groups("a").getFirst();
        int first = number(pair.members().getFirst());
        int second = number(pair.members().getLast());
        cluster.crash(first);
        eventually().until(() -> !cluster.state().isUp(name(first)) && isRed(cluster));

        GroupInfo givenUp = pair.movingTo(List.of("n9")).movingTo(pair.members());
        MetadataClient metadata = (MetadataClient) cluster.node(second).catalog();
        Command giveUp = new Command.ChangeGroups(List.of(new GroupChange(pair, givenUp)));
        eventually().ignoreExceptions().until(() -> metadata.submit(giveUp).join() > 0);
        eventually().until(() -> metadata.state().groups().anyMatch(givenUp::equals));
        if (restarts == 2) {
            cluster.crash(second);
            cluster.start(first, second);
        } else {
            cluster.start(first);
        }
    }

    private static boolean isRed(TestCluster cluster) {
        return cluster.admin().health().join().status() == Health.Status.RED;
    }
}
