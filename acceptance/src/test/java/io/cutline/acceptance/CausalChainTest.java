package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import io.cutline.planted.PlantedBug;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * No cut holds a write without the one that caused it. Chains of writes go back and forth between two indices, through
 * different nodes, and each link names its cause: a join that finds a link without its cause has read a torn cut.
 *
 * <p>{@code -Dcutline.chains.writeRate=20000} sets the background writes, and {@code -Dcutline.chains.states} how many
 * different states of the chains must be seen.
 */
class CausalChainTest {
    private static final int WRITE_RATE = Integer.getInteger("cutline.chains.writeRate", 1_000);
    private static final int STATES = Integer.getInteger("cutline.chains.states", 20);
    private static final int NODES = 3;
    private static final int CHAINS = 8;
    private static final List<String> INDICES = List.of("ping", "pong");
    private static final String INDEX = """
            {"settings": {"number_of_shards": 6, "number_of_replicas": 2},
             "mappings": {"properties": {"link": {"type": "keyword"}, "cause": {"type": "keyword"}}}}""";

    private final Set<Long> states = ConcurrentHashMap.newKeySet();
    private final Queue<JsonNode> torn = new ConcurrentLinkedQueue<>();
    private volatile boolean finished;

    @Test
    void noAnswerIsTorn() {
        run(LocalCluster.ofNodes(NODES), () -> !torn.isEmpty() || states.size() >= STATES);
        assertThat(torn).isEmpty();
    }

    @Test
    void readingEachShardsNewestReaderTears() {
        run(
                LocalCluster.ofNodes(NODES)
                        .environment(Map.of("CUTLINE_JAVA_OPTS", PlantedBug.NEWEST_READERS.javaOption())),
                () -> !torn.isEmpty());
    }

    private void run(LocalCluster.Builder nodes, Callable<Boolean> enough) {
        try (LocalCluster cluster = nodes.heap("768m").start();
                var router = new Router(cluster.nodes())) {
            var data = new Dataset(Profile.SMALL, 1);
            INDICES.forEach(index -> cluster.rest(0).put("/" + index, INDEX).require());
            new Loader(router, data).createIndices(NODES - 1);

            var schedule = Schedule.endless();
            var background =
                    new WriteLoad(router, new WriteMix(data, Share.ALL, new SplittableRandom(1)), History.NONE);
            var acknowledged = new LongAdder();
            List<Runnable> clients = new ArrayList<>();
            clients.add(() -> background.run(
                    schedule,
                    Rate.of(WRITE_RATE),
                    new SplittableRandom(2),
                    bulk -> acknowledged.add(bulk.acknowledged())));
            IntStream.range(0, CHAINS).forEach(chain -> clients.add(() -> writeChain(cluster, chain)));
            IntStream.range(0, NODES).forEach(node -> clients.add(() -> read(cluster.rest(node))));
            List<CompletableFuture<Void>> running =
                    clients.stream().map(Threads::start).toList();
            try {
                await().atMost(Duration.ofSeconds(120L + STATES))
                        .until(() -> enough.call() || running.stream().anyMatch(CompletableFuture::isDone));
            } finally {
                finished = true;
                schedule.stop();
            }
            running.forEach(CompletableFuture::join);
            background.close();
            System.out.printf(
                    "%d states, %d torn answers, beside %.0f writes/s%n",
                    states.size(), torn.size(), acknowledged.sum() * 1e9 / (double) schedule.end());
        }
    }

    /** Every third link is followed as soon as a GET on another node shows it, the others when acknowledged. */
    private void writeChain(LocalCluster cluster, int chain) {
        String cause = "null";
        for (int step = 0; !finished; step++) {
            String link = "\"" + chain + "-" + step + "\"";
            String path = "/" + INDICES.get(step % 2) + "/_doc/" + chain + "-" + step;
            String document = "{\"link\": " + link + ", \"cause\": " + cause + "}";
            RestClient writer = cluster.rest((chain + step) % NODES);
            RestClient watcher = cluster.rest((chain + step + 1) % NODES);
            CompletableFuture<Void> written =
                    Threads.start(() -> writer.put(path, document).require());
            boolean seen = false;
            while (step % 3 == 0 && !seen && !written.isDone()) {
                seen = watcher.get(path).ok();
            }
            if (!seen) {
                written.join();
            }
            cause = link;
        }
    }

    private void read(RestClient rest) {
        for (int turn = 0; !finished; turn++) {
            String query =
                    "SELECT count(*), count(a.link) FROM %s b LEFT JOIN %s a ON a.link = b.cause WHERE b.cause IS NOT NULL"
                            .formatted(INDICES.get(turn % 2), INDICES.get(1 - turn % 2));
            JsonNode answer = rest.sql(query).require();
            long links = answer.at("/rows/0/0").asLong();
            if (links != answer.at("/rows/0/1").asLong()) {
                torn.add(answer);
            }
            if (turn % 2 == 0) {
                states.add(links);
            }
        }
    }
}
