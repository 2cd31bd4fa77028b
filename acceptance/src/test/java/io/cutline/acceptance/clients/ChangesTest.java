package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A copy that follows {@code _changes} is the index at each cut that it reaches. */
class ChangesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private static LocalCluster cluster;
    private static RestClient rest;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(3).heap("768m").start();
        rest = cluster.rest(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static final class Follower {
        final String path;
        final Map<String, String> copy = new HashMap<>();
        String position;
        String cut;

        Follower(String path) {
            this.path = path;
        }

        RestClient.Response ask(int node, int size) {
            return cluster.rest(node)
                    .attempt(
                            "POST",
                            path,
                            Json.write(
                                    position == null ? Map.of("size", size) : Map.of("size", size, "after", position)));
        }

        /** Says whether the copy is now whole. */
        boolean apply(JsonNode page) {
            for (JsonNode change : page.get("changes")) {
                String state = change.has("deleted") ? null : change.get("_version") + " " + change.get("_source");
                copy.compute(change.get("_id").asText(), (_, _) -> state);
            }
            position = page.get("position").asText();
            cut = page.at("/cut/id").asText();
            return page.get("whole").asBoolean();
        }

        void catchUp(int size) {
            await().atMost(PATIENCE)
                    .pollInSameThread()
                    .until(() -> apply(ask(0, size).require()));
        }

        void assertEquals(String index) {
            String query = "SELECT _id, \".version\", _source FROM " + index;
            Map<String, String> atCut = new HashMap<>();
            rest.post("/_sql", Json.write(Map.of("query", query, "cut", cut)))
                    .require()
                    .get("rows")
                    .forEach(row -> atCut.put(
                            row.get(0).asText(),
                            row.get(1) + " " + Json.parse(row.get(2).asText())));
            assertThat(copy).isEqualTo(atCut);
        }
    }

    private static void create(String index) {
        rest.put("/" + index, "{\"settings\": {\"number_of_shards\": 6, \"number_of_groups\": 3}}")
                .require();
        cluster.awaitGreen();
    }

    private static String bulk(Random random, int writes) {
        return random.ints(writes, 0, 500)
                .mapToObj(id -> random.nextInt(3) == 0
                        ? "{\"delete\": {\"_id\": \"%d\"}}\n".formatted(id)
                        : "{\"index\": {\"_id\": \"%d\"}}\n{\"n\": %d, \"name\": \"Öz \\\"\"}\n"
                                .formatted(id, random.nextInt()))
                .collect(Collectors.joining());
    }

    @Test
    void writesThatLaterOnesHaveReplacedTakeNoRoomInAPage() {
        create("hot");
        String busy = "{\"index\": {\"_id\": \"busy\"}}\n{}\n".repeat(300);
        rest.bulk("/hot/_bulk", busy + busy.replace("busy", "busier") + bulk(new Random(1), 40))
                .require();
        Follower follower = new Follower("/hot/_changes");

        assertThat(follower.apply(follower.ask(0, 100).require())).as("whole").isTrue();
        follower.assertEquals("hot");
    }

    @Test
    void aCopyIsExactBesideWritesOnAnyNodeAndThroughADeath() {
        create("orders");
        Random random = new Random(62);
        rest.bulk("/orders/_bulk", bulk(random, 2000)).require();
        AtomicBoolean writing = new AtomicBoolean(true);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    Random own = new Random(63);
                    while (writing.get()) {
                        // Whichever of them are applied, the copy must have.
                        var _ = rest.bulk("/orders/_bulk", bulk(own, 10));
                    }
                },
                Thread::startVirtualThread);
        Follower follower = new Follower("/orders/_changes/copy");
        try {
            follow(follower, random, 3);
            cluster.kill(2);
            follow(follower, random, 2);
            cluster.startNode(2);
            cluster.awaitGreen();
            follow(follower, random, 3);
        } finally {
            writing.set(false);
        }
        writer.join();
        assertThat(follower.copy).isNotEmpty();
        assertThat(rest.delete("/orders/_changes/copy")
                        .require()
                        .get("acknowledged")
                        .asBoolean())
                .isTrue();
    }

    /** Until five more cuts have been compared. One answer in five is lost, and so asked for again. */
    private static void follow(Follower follower, Random random, int nodes) {
        for (int compared = 0; compared < 5; compared++) {
            await().atMost(PATIENCE).pollInSameThread().until(() -> {
                RestClient.Response page = follower.ask(
                        random.nextInt(nodes), List.of(7, 60, 10_000).get(random.nextInt(3)));
                boolean mayPass = !page.arrived() || page.status() == 429 || page.status() == 503;
                return !mayPass && random.nextInt(5) > 0 && follower.apply(page.require());
            });
            follower.assertEquals("orders");
        }
    }

    @Test
    void aDocumentThatIsWiderThanAPageComesAlone() {
        create("wide");
        rest.bulk("/wide/_bulk", bulk(new Random(1), 100)).require();
        rest.put("/wide/_doc/w", Json.write(Map.of("text", "x".repeat(9 << 20))))
                .require();
        Follower follower = new Follower("/wide/_changes");

        follower.catchUp(20);

        assertThat(follower.copy.get("w").length()).isGreaterThan(9 << 20);
        assertThat(follower.copy.size())
                .isEqualTo(rest.get("/wide/_count").require().get("count").asInt());
    }

    @Test
    void aPositionThatWasAlteredOrIsOfAnotherIndexIsRefused() {
        create("first");
        Follower follower = new Follower("/first/_changes");
        follower.catchUp(10);
        String position = follower.position;

        for (String altered : List.of("", position.substring(4), position.substring(0, position.length() - 1))) {
            follower.position = altered;
            assertThat(follower.ask(0, 10).status()).isEqualTo(400);
        }
        follower.position = position;
        assertThat(follower.ask(0, 0).body()).contains("[size] must be");
        assertThat(rest.post("/first/_changes/A%20B", "{}").status()).isEqualTo(400);

        rest.delete("/first").require();
        create("first");
        assertThat(follower.ask(0, 10)).satisfies(refusal -> {
            assertThat(refusal.status()).isEqualTo(409);
            assertThat(refusal.body()).contains("begin again");
        });
    }
}
