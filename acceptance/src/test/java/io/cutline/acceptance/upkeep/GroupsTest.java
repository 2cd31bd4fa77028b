package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** {@code number_of_groups} on real processes, while writes go on. */
class GroupsTest {
    private static final String SETTINGS = "/things/_settings";
    private static final String COUNT = """
            {"query": "SELECT count(*) FROM things", "freshness": "latest", "cache": false}""";

    @Test
    void groupsSplitByThemselvesAndOnRequestAndNeverMerge() throws Exception {
        try (LocalCluster cluster = LocalCluster.ofNodes(3)
                .heap("512m")
                .property("cutline.split_documents", "10")
                .start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/things", """
                    {"settings": {"number_of_shards": 12, "number_of_groups": 1},
                     "mappings": {"properties": {"n": {"type": "long"}}}}""").require();
            long documents;
            try (Writers writers = new Writers(rest, "things")) {
                writers.awaitProgress();
                rest.put(SETTINGS, "{\"number_of_groups\": \"auto\"}").require();
                awaitGroups(rest, 3);

                rest.put(SETTINGS, "{\"index\": {\"number_of_groups\": 7}}").require();
                awaitGroups(rest, 7);
                writers.awaitProgress();
                documents = writers.finishAndCount();
            }
            assertThat(rest.post("/_sql", COUNT).require().at("/rows/0/0").asLong())
                    .isEqualTo(documents);

            RestClient.Response fewer = rest.put(SETTINGS, "{\"number_of_groups\": 6, \"number_of_replicas\": 3}");
            assertThat(fewer.status()).isEqualTo(400);
            assertThat(fewer.body()).contains("can only be raised");
            assertThat(rest.get(SETTINGS).body())
                    .contains("\"number_of_groups\":\"7\"", "\"number_of_replicas\":\"2\"");
        }
    }

    private static void awaitGroups(RestClient rest, int count) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> rest.get(SETTINGS)
                                .require()
                                .at("/things/settings/index/current_groups")
                                .asInt()
                        == count);
    }
}
