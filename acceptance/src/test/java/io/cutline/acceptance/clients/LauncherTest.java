package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, on clusters of their own. */
class LauncherTest {
    @Test
    void aClusterIsStoppedRestartedAndGrown() throws IOException {
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            String dir = "--dir=" + cluster.dir();
            cluster.rest(0)
                    .put("/kept", "{\"settings\": {\"number_of_replicas\": 0}}")
                    .require();
            cluster.rest(0).put("/kept/_doc/1", "{}").require();
            assertThat(cutline("cluster", "status", dir).require())
                    .contains("running, pid " + cluster.node(0).pid(), "health: green");

            cutline("cluster", "stop", dir).require();
            assertThat(cutline("cluster", "status", dir).exitCode()).isEqualTo(1);
            assertThat(Files.readString(cluster.dir().resolve("n0.log"))).contains("stopped");
            cutline("cluster", "start", dir).require();
            cluster.rest(0).get("/kept/_doc/1").require();

            cutline("cluster", "add-node", dir).require();
            cutline("admin", "drain", "n0", "--http=" + cluster.node(0).http()).require();
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(cluster.rest(0)
                                    .get("/_cat/shards?h=node,state")
                                    .body())
                            .isEqualTo("n1 STARTED\n"));
            cluster.rest(0).get("/kept/_doc/1").require();
            cutline("cluster", "stop", dir).require();
        }
    }

    @Test
    void aNodeThatDiesAtOnceFailsTheStartWithItsReason(@TempDir Path dir) throws IOException {
        int basePort;
        try (var free = new java.net.ServerSocket(0)) {
            basePort = free.getLocalPort();
        }
        Program start =
                cutline("cluster", "start", "--nodes=1", "--dir=" + dir, "--base-port=" + basePort, "--heap=lots");
        assertThat(start.exitCode()).isEqualTo(1);
        assertThat(start.output()).contains("n0 ended before", "Invalid maximum heap size");
    }

    private static Program cutline(String... arguments) throws IOException {
        Stream<String> launcher = Stream.of(Program.HOME.resolve("bin/cutline").toString());
        return Program.run(
                Map.of(), Stream.concat(launcher, Arrays.stream(arguments)).toArray(String[]::new));
    }
}
