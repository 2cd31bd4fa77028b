package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins that are large for the memory that the nodes allow them, on real processes, while a worker stalls or dies. */
class BigJoinsTest {
    private static final int SUPPLIERS = 120_000;
    private static final int ORDERS = 160_000;
    private static final int BULK = 10_000;
    private static final String INDEX = """
            {"settings": {"number_of_shards": 6, "number_of_replicas": 2},
             "mappings": {"properties": {"domain": {"type": "keyword"}, "n": {"type": "long"}}}}""";
    private static final String JOIN = """
            {"freshness": "latest", "cache": false,
             "query": "SELECT count(*), sum(o.n + s.n)::bigint FROM orders o JOIN suppliers s ON o.domain = s.domain"}""";

    /** Keys that travel as numbers take less room than their text, so it takes a lower limit to make them spill. */
    @ParameterizedTest
    @CsvSource({"off, 4000000", "auto, 1000000"})
    void sixAtOnceAreExactWhateverBecomesOfAWorker(String keyNumbers, String spillAbove) {
        try (LocalCluster cluster = LocalCluster.ofNodes(3)
                .heap("512m")
                .property("cutline.key_numbers", keyNumbers)
                .property("cutline.spill_above", spillAbove)
                .property("cutline.task_rows", "20000")
                .start()) {
            load(cluster, "suppliers", SUPPLIERS);
            load(cluster, "orders", ORDERS);
            cluster.awaitGreen();
            assertThat(total(finish(startSix(cluster)), "bytes_spilled")).isPositive();

            cluster.pause(2);
            assertThat(total(finish(startSix(cluster)), "retries")).isPositive();
            cluster.resume(2);
            cluster.awaitGreen();
            await().atMost(Duration.ofMinutes(1)).until(() -> isIdle(cluster, 2));

            var running = startSix(cluster);
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> gauge(cluster, 2, "cutline_queries_running") > 0);
            cluster.kill(2);
            finish(running);
            await().atMost(Duration.ofMinutes(1)).until(() -> isIdle(cluster, 0) && isIdle(cluster, 1));
        }
    }

    private static void load(LocalCluster cluster, String index, int rows) {
        cluster.rest(0).put("/" + index, INDEX).require();
        for (int from = 0; from < rows; from += BULK) {
            StringBuilder bulk = new StringBuilder();
            for (int n = from; n < from + BULK; n++) {
                bulk.append("""
                        {"index": {"_index": "%s", "_id": "%d"}}
                        {"domain": "supplier-%d.example", "n": %d}
                        """.formatted(index, n, n % SUPPLIERS, n));
            }
            assertThat(cluster.rest(0)
                            .bulk(bulk.toString())
                            .require()
                            .get("errors")
                            .asBoolean())
                    .isFalse();
        }
    }

    /** Through the two nodes that stay up. */
    private static List<CompletableFuture<JsonNode>> startSix(LocalCluster cluster) {
        return IntStream.range(0, 6)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> cluster.rest(i % 2).post("/_sql", JOIN).require(), Thread::startVirtualThread))
                .toList();
    }

    private static List<JsonNode> finish(List<CompletableFuture<JsonNode>> queries) {
        long sum = LongStream.range(0, ORDERS).map(n -> n + n % SUPPLIERS).sum();
        List<JsonNode> answers = queries.stream().map(CompletableFuture::join).toList();
        answers.forEach(answer -> assertThat(answer.get("rows")).hasToString("[[" + ORDERS + "," + sum + "]]"));
        return answers;
    }

    private static long total(List<JsonNode> answers, String statistic) {
        return answers.stream()
                .mapToLong(answer -> answer.get("stats").get(statistic).asLong())
                .sum();
    }

    private static boolean isIdle(LocalCluster cluster, int node) {
        return Stream.of(
                        "cutline_queries_running", "cutline_memory_bytes{use=\"queries\"}", "cutline_query_spill_bytes")
                .allMatch(name -> gauge(cluster, node, name) == 0);
    }

    private static double gauge(LocalCluster cluster, int node, String name) {
        String line = cluster.rest(node)
                .get("/metrics")
                .body()
                .lines()
                .filter(each -> each.startsWith(name))
                .findFirst()
                .orElseThrow();
        return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
    }
}
