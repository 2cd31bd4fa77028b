package io.cutline.harness.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.history.History;
import io.cutline.harness.load.Loader;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Schedule;
import io.cutline.harness.load.WriteLoad;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Share;
import io.cutline.harness.workload.WriteMix;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import io.cutline.tools.util.Threads;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts three nodes, loads sample data, and writes to it until it is stopped. */
@Command(name = "demo", description = "Starts a local cluster with sample data that keeps changing. Ctrl-C stops it.")
public final class DemoCommand implements Runnable {
    private static final int NODES = 3;
    private static final String EXAMPLE = """
            SELECT s.name, s.rating, count(*) AS orders, sum(o.amount_cents) AS cents
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = 'DE' AND s.rating >= 4
            GROUP BY 1, 2 ORDER BY cents DESC LIMIT 5""";

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the nodes' ports (default: a free range).")
    Optional<Integer> basePort;

    @Option(names = "--write-rate", paramLabel = "N", description = "Writes a second.")
    double writeRate = 1_000;

    @Override
    public void run() {
        System.out.printf("Starting %d nodes%n", NODES);
        LocalCluster.Builder builder = LocalCluster.ofNodes(NODES).heap("768m");
        basePort.ifPresent(builder::basePort);
        try (LocalCluster cluster = builder.start();
                var router = new Router(cluster.nodes())) {
            var random = new SplittableRandom();
            var data = new Dataset(Profile.SMALL, random.nextLong()).withCompanyNames();
            load(router, data);
            var writes = new WriteLoad(router, new WriteMix(data, Share.ALL, random.split()), History.NONE);
            CompletableFuture<Void> writing =
                    Threads.start(() -> writes.run(Schedule.endless(), Rate.of(writeRate), random, _ -> {}));
            showExample(cluster.rest(0));
            showHowToConnect(cluster);
            writing.join();
        }
    }

    private static void load(Router router, Dataset data) {
        System.out.println("Loading Harborline's orders, suppliers and buyers, with three copies of each shard");
        var loader = new Loader(router, data);
        loader.load(NODES - 1, new ProgressBar(data.profile().documents())::show);
        loader.awaitCut();
    }

    private static void showExample(RestClient rest) {
        System.out.printf(
                "%nThe orders of German suppliers rated 4 or more, while both indices are being written to:%n%n%s%n",
                EXAMPLE.indent(2));
        JsonNode answer = rest.sql(EXAMPLE).require();
        printRow(answer.required("columns").valueStream().map(column -> column.required("name")));
        answer.required("rows").forEach(row -> printRow(row.valueStream()));
        JsonNode cut = answer.required("cut");
        System.out.printf(
                "%nThat is exact at cut %s, %d ms old, which ends at these sequence numbers:%n",
                cut.required("id").asText(), cut.required("age_ms").asLong());
        cut.required("seq_no")
                .forEachEntry(
                        (index, seqNos) -> System.out.printf("  %s, %d shards: %s%n", index, seqNos.size(), seqNos));
    }

    private static void printRow(Stream<JsonNode> cells) {
        System.out.printf("  %-30s %6s %8s %12s%n", cells.map(JsonNode::asText).toArray());
    }

    private void showHowToConnect(LocalCluster cluster) {
        Node node = cluster.node(0);
        System.out.printf("""

                Open the console in a browser: http://%2$s/

                Any node takes any request:
                  psql postgresql://cutline@%1$s/cutline
                  %3$s
                  curl %2$s/_sql -H 'Content-Type: application/json' -d '{"query": "SELECT count(*) FROM orders"}'
                  curl %2$s/suppliers/_doc/1
                  bin/cutline cluster status --dir %4$s

                Writing %5$,.0f changes a second. Ctrl-C stops the nodes and deletes their data.
                """, node.sql(), node.http(), node.jdbcUrl(), cluster.dir(), writeRate);
    }
}
