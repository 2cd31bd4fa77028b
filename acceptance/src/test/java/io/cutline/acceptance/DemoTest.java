package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.Processes;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    private static final Pattern CLUSTER_DIR = Pattern.compile("cluster status --dir (.+)");

    @Test
    void showsAJoinKeepsWritingAndLeavesNothingBehind(@TempDir Path dir) throws IOException {
        Path cluster;
        List<Node> nodes;
        try (var demo = new Program(Processes.cutline("demo"), dir)) {
            demo.awaitOutput("Ctrl-C");
            assertThat(demo.output())
                    .contains("204,000 of 204,000", "That is exact at cut", "orders, 24 shards", "psql ");
            Matcher hint = CLUSTER_DIR.matcher(demo.output());
            assertThat(hint.find()).isTrue();
            cluster = Path.of(hint.group(1));
            nodes = Node.readAll(cluster.resolve("cluster.json"));
            assertThat(nodes).hasSize(3);

            RestClient rest = nodes.getLast().rest();
            Callable<JsonNode> total = () ->
                    rest.sql("SELECT sum(amount_cents) FROM orders").require().required("rows");
            Set<JsonNode> totals = new HashSet<>();
            await().atMost(Duration.ofMinutes(2)).until(() -> totals.add(total.call()) && totals.size() == 3);

            ProcessHandle victim = ProcessHandle.of(nodes.getLast().pid()).orElseThrow();
            victim.destroyForcibly();
            await().until(() -> !victim.isAlive());
            Process start = new ProcessBuilder(Processes.cutline("cluster", "start", "--dir", cluster.toString()))
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("start.log").toFile())
                    .start();
            assertThat(start.onExit().join().exitValue()).isZero();
            nodes = Node.readAll(cluster.resolve("cluster.json"));
        }
        assertThat(nodes).allMatch(node -> ProcessHandle.of(node.pid()).isEmpty());
        assertThat(cluster).doesNotExist();
    }
}
