package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.GroupInfo;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is up, but cannot write. */
class UnwritableDiskTest {
    @TempDir
    Path root;

    @Test
    void aReplicaThatKeepsFailingOnADiskThatPassesTheProbeIsRebuiltElsewhere() throws IOException {
        try (TestCluster cluster =
                new TestCluster(root, 3).rebuildAfter(Duration.ofSeconds(4)).start(0, 1, 2, 3)) {
            eventually().until(() -> cluster.state().nodes().size() == 4);
            cluster.awaitGreen();
            cluster.createIndex("a", 1, 2);
            cluster.write("a", 40);
            cluster.awaitGreen();
            GroupInfo group = cluster.groups("a").getFirst();
            String sick = group.members().getLast();

            // A dead link where its folder should be fails its log, and every attempt to open it again.
            replaceWithDeadLink(cluster.folder(TestCluster.number(sick), group));
            cluster.write("a", 40);
            eventually().until(() -> !cluster.groups("a").getFirst().isOn(sick));
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    /** No rename puts a link over a folder, and between the two steps the node may make the folder again. */
    private void replaceWithDeadLink(Path folder) {
        eventually().ignoreException(FileAlreadyExistsException.class).untilAsserted(() -> {
            if (Files.exists(folder)) {
                Files.move(folder, Files.createTempDirectory(root, "taken").resolve("replica"));
            }
            Files.createSymbolicLink(folder, root.resolve("nowhere"));
        });
    }

    @Test
    void itsReplicasAreRebuiltElsewhereButAnOnlyCopyStaysUntilItIsDrained() throws IOException {
        try (TestCluster cluster =
                new TestCluster(root, 3).rebuildAfter(Duration.ofSeconds(4)).start(0, 1, 2, 3)) {
            eventually().until(() -> cluster.state().nodes().size() == 4);
            cluster.awaitGreen();
            cluster.createIndex("safe", 4, 2);
            cluster.createIndex("lone", 4, 0);
            cluster.awaitGreen();
            cluster.write("safe", 40);
            cluster.write("lone", 40);
            List<String> holders = cluster.groups("safe").getFirst().members();
            GroupInfo lone = cluster.groups("lone").stream()
                    .filter(group -> holders.containsAll(group.hosts()))
                    .findFirst()
                    .orElseThrow();
            String sick = lone.members().getFirst();

            Path link = Files.createSymbolicLink(root.resolve("link"), root);
            Files.move(
                    link, cluster.disk(TestCluster.number(sick)).resolve("node.probe"), StandardCopyOption.ATOMIC_MOVE);
            eventually()
                    .until(() -> cluster.groups("safe").stream().noneMatch(group -> group.isOn(sick))
                            && !cluster.state().metadata().isOn(sick));
            cluster.awaitGreen();
            cluster.assertNothingLost("safe");
            cluster.assertNothingLost("lone");
            assertThat(cluster.groups("lone")).contains(lone);

            // Its log still has room, so an operator can get the only copy out.
            cluster.admin().drain(sick, true).join();
            eventually().until(() -> cluster.groups("lone").stream().noneMatch(group -> group.isOn(sick)));
            cluster.assertNothingLost("lone");
        }
    }
}
