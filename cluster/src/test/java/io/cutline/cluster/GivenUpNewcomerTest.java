package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static io.cutline.cluster.TestCluster.name;
import static io.cutline.cluster.TestCluster.number;
import static io.cutline.cluster.TestCluster.throughout;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer may have become the third voter of a pair, though its move was given up. */
class GivenUpNewcomerTest {
    @Test
    void aPairThatRestartsWaitsForItUntilALossIsAccepted(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).start(0, 1, 2)) {
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 1);
            cluster.write("a", 20);
            GroupInfo pair = cluster.groups("a").getFirst();
            int restarted = number(pair.members().getFirst());
            int stayed = number(pair.members().getLast());
            cluster.crash(restarted);
            eventually().until(() -> !cluster.state().isUp(name(restarted)) && isRed(cluster));

            GroupInfo givenUp = pair.movingTo(List.of("n9")).movingTo(pair.members());
            MetadataClient metadata = (MetadataClient) cluster.node(stayed).catalog();
            Command giveUp = new Command.ChangeGroups(List.of(new GroupChange(pair, givenUp)));
            eventually().ignoreExceptions().until(() -> metadata.submit(giveUp).join() > 0);
            cluster.start(restarted);
            eventually()
                    .until(() ->
                            cluster.node(restarted).catalog().state().groups().anyMatch(givenUp::equals));
            throughout().until(() -> isRed(cluster));
            cluster.awaitProblem(stayed, "index [a] waits for [n9]");

            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.admin().acceptDataLoss("a").join() == null);
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    private static boolean isRed(TestCluster cluster) {
        return cluster.admin().health().join().status() == Health.Status.RED;
    }
}
