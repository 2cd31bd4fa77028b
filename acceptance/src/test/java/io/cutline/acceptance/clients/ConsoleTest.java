package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The web console in a real Chromium. The steps are in {@code src/test/node/console.js}. */
@ExtendWith(SharedCluster.class)
class ConsoleTest {
    private static final Path FOLDER = Program.HOME.resolve("acceptance/src/test/node");
    private static final int VICTIM = 2;

    @Test
    void aProgramThatAcceptsHtmlByDefaultStillGetsJson(LocalCluster cluster) throws IOException {
        try (InputStream in =
                URI.create("http://" + cluster.node(0).http() + "/").toURL().openStream()) {
            assertThat(in).asString(StandardCharsets.UTF_8).startsWith("{\"name\":");
        }
    }

    @Test
    void anAnalystQueriesAndWatchesAFailover() throws IOException {
        String browser = Program.run(Map.of(), "sh", "-c", "command -v chromium")
                .output()
                .strip();
        needs(!browser.isEmpty() && Program.isInstalled("node"), "Chromium or Node.js");
        needs(Files.exists(FOLDER.resolve("node_modules/playwright-core")), "Playwright");
        try (LocalCluster cluster = LocalCluster.ofNodes(3).heap("768m").start()) {
            load(cluster.rest(0));
            cluster.awaitGreen();
            Process script = new ProcessBuilder(
                            "node",
                            FOLDER.resolve("console.js").toString(),
                            browser,
                            cluster.node(0).http(),
                            cluster.node(VICTIM).name())
                    .redirectErrorStream(true)
                    .start();
            try (BufferedReader lines = script.inputReader(StandardCharsets.UTF_8)) {
                StringBuilder output = new StringBuilder();
                lines.lines().forEach(line -> {
                    output.append(line).append('\n');
                    obey(line, cluster);
                });
                new Program(script.onExit().join().exitValue(), output.toString()).require();
            } finally {
                script.destroy();
            }
        }
    }

    private static void obey(String line, LocalCluster cluster) {
        switch (line) {
            case "kill" -> cluster.kill(VICTIM);
            case "restart" -> cluster.startNode(VICTIM);
            default -> {}
        }
    }

    /** 552 shards, as many as the benchmark has. */
    private static void load(RestClient rest) {
        rest.put("/parts", """
                {"settings": {"number_of_shards": 488, "number_of_replicas": 2},
                 "mappings": {"properties": {"n": {"type": "integer"}, "maker": {"type": "keyword"}}}}""").require();
        rest.put("/makers", """
                {"settings": {"number_of_shards": 64, "number_of_replicas": 2},
                 "mappings": {"properties": {"maker": {"type": "keyword"}, "country": {"type": "keyword"}}}}""").require();
        StringBuilder bulk = new StringBuilder("""
                {"index": {"_index": "makers"}}
                {"maker": "m0", "country": "DE"}
                {"index": {"_index": "makers"}}
                {"maker": "m1", "country": "<img src=x onerror=\\"alert(1)\\">"}
                """);
        for (int n = 0; n < 2000; n++) {
            bulk.append("""
                    {"index": {"_index": "parts"}}
                    {"n": %d, "maker": "m%d"}
                    """.formatted(n, n % 2));
        }
        assertThat(rest.post("/_bulk", bulk.toString()).require().get("errors").asBoolean())
                .isFalse();
        Visibility.awaitOf(rest, "parts,makers");
    }
}
