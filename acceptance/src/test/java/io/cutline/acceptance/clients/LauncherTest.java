package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, on a cluster of its own. */
class LauncherTest {
    private final LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start();
    private final RestClient rest = cluster.rest(0);
    private final String dir = "--dir=" + cluster.dir();

    @AfterEach
    void stop() throws IOException {
        try (cluster) {
            cutline("cluster", "stop", dir).require();
        }
    }

    /** As when the command is killed between starting a node and writing down its pid. */
    @Test
    void aNodeWhosePidWasNotRecordedDoesNotRun() throws IOException {
        cutline("cluster", "stop", dir).require();
        Files.createDirectory(cluster.dir().resolve("cluster.json.next"));
        assertThat(cutline("cluster", "start", dir).exitCode()).isEqualTo(1);
        String data = "--data=" + cluster.node(0).data() + " ";
        await().atMost(Duration.ofSeconds(30))
                .until(() -> ProcessHandle.allProcesses()
                        .noneMatch(process ->
                                process.info().commandLine().orElse("").contains(data)));
    }

    @Test
    void aClusterIsStoppedRestartedAndGrown() throws IOException {
        rest.put("/kept", "{\"settings\": {\"number_of_replicas\": 0}}").require();
        rest.put("/kept/_doc/1", "{}").require();
        assertThat(cutline("cluster", "status", dir).require())
                .contains("running, pid " + cluster.node(0).pid(), "health: green");

        cutline("cluster", "stop", dir).require();
        assertThat(cutline("cluster", "status", dir).exitCode()).isEqualTo(1);
        assertThat(Files.readString(cluster.dir().resolve("n0.log"))).contains("Node - stopped");

        Program failed = cutline("cluster", "start", dir, "--heap=lots");
        assertThat(failed.exitCode()).isEqualTo(1);
        assertThat(failed.output()).contains("n0 ended before", "Invalid maximum heap size");

        cutline("cluster", "start", dir, "--heap=512m").require();
        assertThat(cutline("cluster", "start", dir, "--heap=600m").output()).contains("--heap cannot change", "[n0]");
        cutline("cluster", "start", dir, "--heap=512m").require();
        rest.get("/kept/_doc/1").require();

        cutline("cluster", "add-node", dir).require();
        cutline("admin", "drain", "n0", "--http=" + cluster.node(0).http()).require();
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() ->
                        assertThat(rest.get("/_cat/shards?h=node,state").body()).isEqualTo("n1 STARTED\n"));
        rest.get("/kept/_doc/1").require();

        // The founder, wiped and started first, must wait for the node that now has the document.
        cutline("cluster", "stop", dir).require();
        Files.move(cluster.dir().resolve("n0"), cluster.dir().resolve("lost"));
        cutline("cluster", "start-node", dir, "n0").require();
        await().during(Duration.ofSeconds(4))
                .atMost(Duration.ofSeconds(30))
                .until(() -> !Files.readString(cluster.dir().resolve("n0.log")).matches("(?s).*Founding.*Founding.*"));
        cutline("cluster", "start", dir).require();
        rest.get("/kept/_doc/1").require();
    }

    @Test
    void commandsOnACopyOfTheFolderLeaveTheOriginalAlone(@TempDir Path copy) throws IOException {
        Files.copy(cluster.dir().resolve("cluster.json"), copy.resolve("cluster.json"));
        String ofCopy = "--dir=" + copy;
        try {
            assertThat(cutline("cluster", "status", ofCopy).exitCode()).isEqualTo(1);
            cutline("cluster", "stop", ofCopy).require();
            assertThat(cutline("cluster", "add-node", ofCopy).output()).contains("is a copy of");
            cutline("cluster", "status", dir).require();

            cutline("cluster", "stop", dir).require();
            cutline("cluster", "start-node", ofCopy, "n0").require();
            assertThat(copy.resolve("n0/node")).exists();
        } finally {
            cutline("cluster", "stop", ofCopy).require();
        }
    }

    @Test
    void aMistakenSettingStopsTheNodeAndAGoodOneIsShown() throws IOException {
        cutline("cluster", "stop", dir).require();
        assertThat(startWith("-Dcutline.querry_memory=1mb").output()).contains("no setting cutline.querry_memory");
        assertThat(startWith("-Dcutline.query_memory=lots").output())
                .contains("cutline.query_memory is 'lots', but must be a size");

        startWith("-Dcutline.query_memory=64mb").require();
        assertThat(rest.get("/_cat/settings").body())
                .containsPattern("cutline.query_memory +67108864 +given")
                .containsPattern("cutline.spill_above +50331648 +default");
    }

    @Test
    void aNodeWithALongCommandLineIsStillFound() throws IOException {
        cutline("cluster", "stop", dir).require();
        startWith("-Dpadding=" + "x".repeat(5000)).require();
        assertThat(cutline("cluster", "status", dir).output()).contains("running, pid");
    }

    private Program startWith(String flag) throws IOException {
        String launcher = Program.HOME.resolve("bin/cutline").toString();
        return Program.run(Map.of("CUTLINE_JAVA_OPTS", flag), launcher, "cluster", "start", dir);
    }

    @Test
    void aWipedNodeFoundsNothingUntilTheOperatorAsks() throws IOException {
        String http = "--http=" + cluster.node(0).http();
        assertThat(cutline("admin", "init", http).output()).contains("already belongs to cluster");
        cluster.kill(0);
        cluster.wipeDisk(0);
        assertThat(cutline("cluster", "start", dir).output()).contains("every data folder", "is empty");

        Path log = Files.writeString(cluster.dir().resolve("n0.log"), "");
        cluster.startNode(0);
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(log)
                        .content()
                        .contains("cutline admin init --http " + cluster.node(0).http()));
        await().during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(30))
                .until(() -> rest.get("/").json().path("cluster_uuid").asText().equals("_na_"));

        cutline("admin", "init", http).require();
        cluster.awaitGreen();
    }

    @Test
    void theArchiveRunsWithoutSourcesOrMaven(@TempDir Path elsewhere) throws IOException {
        // Or the messages of a build would be mixed with the path.
        cutline("build").require();
        String archive = cutline("archive").require().strip();
        Program.run(Map.of(), "tar", "xzf", archive, "-C", elsewhere.toString()).require();
        Files.writeString(elsewhere.resolve("mvn"), "exit 1").toFile().setExecutable(true);
        Map<String, String> noMaven = Map.of("PATH", elsewhere + ":" + System.getenv("PATH"), "CUTLINE_NO_BUILD", "");
        String unpacked = elsewhere.resolve("cutline/bin/cutline").toString();

        cutline("cluster", "stop", dir).require();
        Program.run(noMaven, unpacked, "cluster", "start", dir).require();
        assertThat(rest.sql("SELECT 6 * 7").require().get("rows")).hasToString("[[42]]");
        assertThat(Program.run(noMaven, unpacked, "bench", "--help").require()).contains("--profile");
    }

    private static Program cutline(String... arguments) throws IOException {
        Stream<String> launcher = Stream.of(Program.HOME.resolve("bin/cutline").toString());
        return Program.run(
                Map.of(), Stream.concat(launcher, Arrays.stream(arguments)).toArray(String[]::new));
    }
}
