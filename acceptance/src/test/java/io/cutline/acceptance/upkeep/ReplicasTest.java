package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/** {@code PUT _settings} on real processes, while writes go on. */
class ReplicasTest {
    private static final String COUNT = """
            {"query": "SELECT count(*) FROM things", "freshness": "latest", "cache": false}""";

    @Test
    void replicasAreAddedAndTakenAwayAndLearnersAnswerQueries() throws Exception {
        try (LocalCluster cluster = LocalCluster.ofNodes(5).heap("512m").start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/things", """
                    {"settings": {"number_of_shards": 2, "number_of_groups": 1},
                     "mappings": {"properties": {"n": {"type": "long"}}}}""").require();
            assertThat(rest.put("/things/_settings", "{\"number_of_groups\": 2}")
                            .body())
                    .contains("groups do not split");
            assertThat(rest.put("/things/_settings", "{\"number_of_shards\": 3}")
                            .status())
                    .isEqualTo(400);
            assertThat(rest.put("/things/_settings", "{\"number_of_replicas\": 1}")
                            .body())
                    .contains("force=true");

            long documents;
            try (Writers writers = new Writers(rest, "things")) {
                for (int replicas : List.of(4, 1, 4)) {
                    writers.awaitProgress();
                    rest.put("/things/_settings?force=true", "{\"index\": {\"number_of_replicas\": " + replicas + "}}")
                            .require();
                    await().atMost(Duration.ofMinutes(2))
                            .until(() -> replicas(rest).size() == replicas + 1);
                    cluster.awaitGreen();
                }
                documents = writers.finishAndCount();
            }
            assertThat(rest.get("/things/_settings").body()).contains("\"number_of_replicas\":\"4\"");

            // One listing, in which every replica has answered and is level with the others.
            List<JsonNode> settled =
                    await().atMost(Duration.ofMinutes(1)).until(() -> replicas(rest), ReplicasTest::areLevel);
            List<Integer> learners = nodes(settled, true);
            assertThat(learners).hasSize(2);
            RestClient learner = cluster.rest(learners.getFirst());
            assertThat(learner.post("/_sql", COUNT).require().at("/rows/0/0").asLong())
                    .isEqualTo(documents);
            // The cut and the lease outlast the voters by some seconds.
            nodes(settled, false).forEach(cluster::kill);
            assertThat(learner.post("/_sql", COUNT.replace("latest", "refresh"))
                            .require()
                            .at("/rows/0/0")
                            .asLong())
                    .isEqualTo(documents);
        }
    }

    private static boolean areLevel(List<JsonNode> replicas) {
        return replicas.stream()
                        .allMatch(replica -> replica.path("state").asText().equals("STARTED"))
                && replicas.stream()
                                .map(replica -> replica.path("docs"))
                                .distinct()
                                .count()
                        == 1;
    }

    private static List<Integer> nodes(List<JsonNode> replicas, boolean learners) {
        return replicas.stream()
                .filter(replica -> replica.path("learner").asBoolean() == learners)
                .map(replica -> Integer.parseInt(replica.path("node").asText().substring(1)))
                .toList();
    }

    /** Those of the first shard. */
    private static List<JsonNode> replicas(RestClient rest) {
        return StreamSupport.stream(
                        rest.get("/_cat/shards?format=json").require().spliterator(), false)
                .filter(replica -> replica.path("shard").asInt() == 0)
                .toList();
    }
}
