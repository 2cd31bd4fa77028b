package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentShardTest {
    @Test
    void aRequestThatWaitsForLeadersKeepsToItsTimeout() {
        try (LocalCluster cluster = LocalCluster.ofNodes(3).heap("512m").start()) {
            int awake = cluster.holderOf("metadata_leader").orElseThrow();
            RestClient rest = cluster.rest(awake);
            rest.put("/spread", json("{'settings': {'number_of_shards': 6, 'number_of_replicas': 0}}"))
                    .require();
            cluster.awaitGreen();

            cluster.pause((awake + 1) % 3);
            try {
                for (String endpoint : List.of("_count", "_delete_by_query")) {
                    String path = "/spread/" + endpoint + "?statement_timeout=500ms";
                    assertThat(rest.post(path, json("{'query': {'match_all': {}}}"))
                                    .body())
                            .as(endpoint)
                            .contains("57014");
                }
            } finally {
                cluster.resume((awake + 1) % 3);
            }
        }
    }
}
