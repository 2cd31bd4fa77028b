package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A client that sends one request at a time keeps to one connection. */
class HttpConnectionTest {
    private static final String ONE = "{\"query\": \"SELECT count(*) FROM sound\"}";
    private static final String BOTH =
            "{\"query\": \"SELECT count(*) FROM sound LEFT JOIN stuck USING (k)\", \"max_staleness\": \"5min\"}";

    @Test
    void aRowThatAConnectionHasSeenIsNeverMissingLater() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.ofNodes(3).heap("768m").start();
                HttpClient reader = client();
                HttpClient other = client()) {
            String index = """
                    {"settings": {"number_of_replicas": %d}, "mappings": {"properties": {"k": {"type": "long"}}}}""";
            cluster.rest(0).put("/sound", index.formatted(2)).require();
            cluster.rest(0).put("/stuck", index.formatted(1)).require();
            cluster.awaitGreen();
            int holder = holderOfStuck(cluster);
            RestClient rest = cluster.rest((holder + 1) % 3);
            URI sql = URI.create("http://" + cluster.node((holder + 1) % 3).http() + "/_sql");
            assertThat(ask(reader, sql, BOTH).get("rows")).hasToString("[[0]]");

            // With one of its two copies gone, the index is in no new cut.
            cluster.kill(holder);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> rest.put("/sound/_doc/1", "{\"k\": 1}").status() < 300);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> ask(reader, sql, ONE).path("rows").toString().equals("[[1]]"));

            assertThat(ask(reader, sql, BOTH).toString()).contains("cut_unavailable", "an earlier statement needs cut");
            assertThat(ask(reader, sql, ONE).get("rows")).hasToString("[[1]]");
            assertThat(ask(other, sql, BOTH).get("rows")).hasToString("[[0]]");
        }
    }

    private static int holderOfStuck(LocalCluster cluster) {
        return cluster.rest(0)
                .get("/_cat/shards?format=json")
                .require()
                .valueStream()
                .filter(copy -> copy.get("index").asText().equals("stuck"))
                .map(copy -> cluster.numberOf(copy.get("node").asText()))
                .findFirst()
                .orElseThrow();
    }

    private static HttpClient client() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    private static JsonNode ask(HttpClient client, URI sql, String body) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(sql).POST(HttpRequest.BodyPublishers.ofString(body));
        return Json.parse(client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body());
    }
}
