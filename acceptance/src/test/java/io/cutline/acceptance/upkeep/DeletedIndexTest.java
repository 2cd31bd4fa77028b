package io.cutline.acceptance.upkeep;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.harness.local.Links;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.tools.client.RestClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** What real nodes that are out of touch do with an index that the others delete. */
class DeletedIndexTest {
    private static final int NODES = 3;
    private static final int UNAVAILABLE = 503;
    private static final String QUERY = "SELECT v FROM t";

    @TempDir
    Path dir;

    @Test
    @Execution(CONCURRENT)
    void aNodeThatIsCutOffAnswersNothingFromADeletedIndex() throws SQLException {
        try (Rig rig = rig()) {
            LocalCluster cluster = rig.cluster();
            create(cluster.rest(0), 2).require();
            cluster.awaitGreen();
            cluster.rest(0)
                    .put("/t/_doc/1?refresh=wait_for", "{\"v\": \"old\"}")
                    .require();
            int leader = metadataLeader(cluster);
            int away = (leader + 1) % NODES;
            RestClient far = cluster.rest(away);
            try (Connection connection = cluster.connect(away);
                    Statement held = connection.createStatement()) {
                held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + QUERY);
                assertThat(far.sql(QUERY).body()).contains("old");

                cutOff(rig, away);
                cluster.rest(leader).delete("/t").require();

                assertThat(far.get("/t/_mapping").status()).isEqualTo(UNAVAILABLE);
                assertThat(far.sql(QUERY).status()).isEqualTo(UNAVAILABLE);
                assertThatThrownBy(() -> held.execute(QUERY)).hasMessageContaining("which indices still exist");
                assertThat(far.sql("SELECT * FROM cutline.cuts").body()).contains("which indices still exist");
                assertThat(far.get("/_cluster/health").body())
                        .contains("\"red\"", "no leader that this node can reach")
                        .doesNotContain("[t]");
            }
            create(cluster.rest(leader), 2).require();
            cluster.rest(leader).put("/t/_doc/1", "{\"v\": \"new\"}").require();
            rig.links().heal();
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                String answer = far.sql(QUERY).body();
                assertThat(answer).doesNotContain("old\"");
                return answer.contains("\"new\"");
            });
        }
    }

    /** Without replicas one node is a quorum, as two of six are with them. */
    @Test
    @Execution(CONCURRENT)
    void aDeletionWaitsForAGroupThatCanStillTakeWrites() {
        try (Rig rig = rig()) {
            LocalCluster cluster = rig.cluster();
            create(cluster.rest(0), 0).require();
            cluster.awaitGreen();
            int leader = metadataLeader(cluster);
            int away = (leader + 1) % NODES;
            RestClient near = cluster.rest(leader);
            RestClient far = cluster.rest(away);
            String document = documentOn(cluster, away);

            cutOff(rig, away);
            RestClient.Response deletion = near.delete("/t");
            assertThat(deletion.status()).isEqualTo(UNAVAILABLE);
            assertThat(deletion.body())
                    .contains("waits for nodes [" + cluster.node(away).name() + "]");
            far.put(document, "{}").require();
            assertThat(List.of(create(near, 0), near.get(document), near.put(document, "{}"), near.sql(QUERY)))
                    .allMatch(reply ->
                            reply.status() == UNAVAILABLE && reply.body().contains("is being deleted"));

            rig.links().heal();
            await().atMost(Duration.ofMinutes(1)).until(() -> near.get("/t").status() == 404);
            assertThat(far.put(document, "{}").status()).isEqualTo(404);
            create(far, 0).require();
        }
    }

    private Rig rig() {
        needs(Rig.Part.LINKS.available(), Rig.Part.LINKS.needs());
        Rig rig = new Rig(new Rig.Settings(
                NODES, dir, Optional.empty(), "512m", Optional.empty(), Map.of(), Set.of(Rig.Part.LINKS)));
        rig.cluster().awaitGreen();
        return rig;
    }

    private static RestClient.Response create(RestClient rest, int replicas) {
        return rest.put("/t", """
                {"settings": {"number_of_shards": 3, "number_of_replicas": %d},
                 "mappings": {"properties": {"v": {"type": "keyword"}}}}""".formatted(replicas));
    }

    private static int metadataLeader(LocalCluster cluster) {
        return cluster.holderOf("metadata_leader").orElseThrow();
    }

    private static String documentOn(LocalCluster cluster, int node) {
        RestClient rest = cluster.rest(node);
        int shard = rest.get("/_cat/shards?format=json")
                .require()
                .valueStream()
                .filter(copy ->
                        copy.get("node").asText().equals(cluster.node(node).name()))
                .findFirst()
                .orElseThrow()
                .get("shard")
                .asInt();
        return IntStream.range(0, 100)
                .mapToObj(id -> "/t/_doc/" + id)
                .filter(path -> rest.put(path, "{}").require().get("_shard").asInt() == shard)
                .findFirst()
                .orElseThrow();
    }

    private static void cutOff(Rig rig, int node) {
        IntStream.range(0, NODES).filter(other -> other != node).forEach(other -> {
            rig.links().set(node, other, new Links.Condition.Cut());
            rig.links().set(other, node, new Links.Condition.Cut());
        });
    }
}
