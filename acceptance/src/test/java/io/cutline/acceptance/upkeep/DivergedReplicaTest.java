package io.cutline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.harness.local.LocalCluster;
import io.cutline.planted.PlantedBug;
import io.cutline.tools.client.RestClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node n1 misreads one number whenever it parses it, so only a snapshot can mend its replica. */
class DivergedReplicaTest {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final String SUM = "{\"query\": \"SELECT sum(n) FROM t\", \"freshness\": \"latest\"}";

    @Test
    void aReplicaThatMisreadsAWriteIsRebuiltOnceAndItsFilesAreKept() {
        try (LocalCluster cluster = LocalCluster.ofNodes(3)
                .heap("512m")
                .environment(Map.of("CUTLINE_JAVA_OPTS", PlantedBug.MISREAD_ON_ONE_NODE.javaOption()))
                .start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/t", """
                    {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"n": {"type": "long"}}}}""").require();
            rest.put("/t/_doc/misread", "{\"n\": 777}").require();
            rest.put("/t/_doc/sound", "{\"n\": 1}").require();

            // It must not forget, while it waits for a snapshot from after that write.
            await().atMost(PATIENCE).until(() -> isMarked(cluster));
            cluster.kill(1);
            cluster.startNode(1);
            await().atMost(PATIENCE).until(() -> health(rest).contains("node n1 had replicas whose rows differed"));
            cluster.awaitGreen();

            for (int node = 0; node < 3; node++) {
                assertThat(cluster.rest(node)
                                .post("/_sql", SUM)
                                .require()
                                .at("/rows/0/0")
                                .asLong())
                        .isEqualTo(778);
            }
            assertThat(health(rest)).doesNotContain("node n0", "node n2");
            assertThat(Path.of(cluster.node(1).data(), "forgotten").toFile().listFiles())
                    .singleElement()
                    .satisfies(kept -> assertThat(kept.toPath().resolve("log")).isDirectory());
        }
    }

    @Test
    void aMoveOfAnOnlyReplicaToThatNodeKeepsWhatWasAcknowledged() {
        try (LocalCluster cluster = LocalCluster.ofNodes(3)
                .heap("512m")
                .environment(Map.of("CUTLINE_JAVA_OPTS", PlantedBug.MISREAD_ON_ONE_NODE.javaOption()))
                .start()) {
            RestClient rest = cluster.rest(0);
            rest.put("/_nodes/n1/_drain", "").require();
            rest.put("/_nodes/n2/_drain", "").require();
            rest.put("/t", """
                    {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
                     "mappings": {"properties": {"n": {"type": "long"}}}}""").require();
            rest.put("/t/_doc/misread", "{\"n\": 777}").require();

            rest.delete("/_nodes/n1/_drain").require();
            rest.put("/_nodes/n0/_drain", "").require();

            await().atMost(PATIENCE)
                    .until(() -> rest.get("/_cat/shards/t?h=state,node")
                            .body()
                            .strip()
                            .matches("STARTED +n1"));
            cluster.awaitGreen();
            assertThat(rest.post("/_sql", SUM).require().at("/rows/0/0").asLong())
                    .isEqualTo(777);
        }
    }

    private static boolean isMarked(LocalCluster cluster) {
        return Stream.of("groups", "forgotten")
                .flatMap(place -> Stream.ofNullable(
                        Path.of(cluster.node(1).data(), place).toFile().listFiles()))
                .flatMap(Stream::of)
                .anyMatch(replica -> Files.exists(replica.toPath().resolve("diverged")));
    }

    private static String health(RestClient rest) {
        return rest.get("/_cluster/health").body();
    }
}
