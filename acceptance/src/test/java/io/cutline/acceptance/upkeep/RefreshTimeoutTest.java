package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A write that waits for a refresh is saved whether or not one comes, and its reply says which. */
class RefreshTimeoutTest {
    private static final String TIMED_OUT = "refresh_timed_out";

    @Test
    void aReplySaysSoWhenNoCutHasComeToShowItsWrites() {
        try (LocalCluster cluster = LocalCluster.ofNodes(2).heap("512m").start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/t", "{\"settings\": {\"number_of_replicas\": 0, \"number_of_shards\": 1}}")
                    .require();
            cluster.awaitGreen();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !rest.put("/t/_doc/1?refresh=wait_for", "{}")
                            .require()
                            .has(TIMED_OUT));
            int host = cluster.numberOf(
                    rest.get("/_cat/shards?format=json").require().at("/0/node").asText());
            // Cuts need the metadata's majority, and writes only their group's.
            cluster.kill(1 - host);

            RestClient left = cluster.rest(host);
            assertThat(left.put("/t/_doc/2?refresh=wait_for", "{}")
                            .require()
                            .path(TIMED_OUT)
                            .asBoolean())
                    .isTrue();
            assertThat(left.post("/t/_bulk?refresh=wait_for", "{\"index\": {}}\n{}\n")
                            .require()
                            .path(TIMED_OUT)
                            .asBoolean())
                    .isTrue();
        }
    }
}
