package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Deleted indices come back, on real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AdoptionTest {
    private static final int DOCUMENTS = 400;

    private LocalCluster cluster;

    @BeforeAll
    void start() {
        cluster = LocalCluster.ofNodes(3).heap("512m").start();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void anIndexComesBackAsItWas() {
        fill("orders", "'number_of_shards': 4, 'number_of_groups': 2, 'max_terms_count': 777");
        send("PUT /orders/_mapping", "{'properties': {'late': {'type': 'long'}}}")
                .require();
        send("PUT /orders/_settings", "{'gc_deletes': '2h'}").require();
        send("PUT /orders/_doc/gone?version=5&version_type=external", "{}").require();
        send("DELETE /orders/_doc/gone?version=500&version_type=external", "").require();
        send("POST /orders/_update/7", "{'doc': {'dynamic_field': 3}}").require();
        List<JsonNode> before = contentsOf("orders");
        JsonNode seven = send("GET /orders/_doc/7", "").require();
        String source = delete("orders", 6);
        send("PUT /orders", "").require();

        assertThat(adopt(source, "as=orders").body()).contains("already exists");
        assertThat(adopt(source, "as=back").require().path("doubts")).isEmpty();

        assertThat(contentsOf("back")).isEqualTo(before);
        assertThat(send("GET /back/_settings", "").body()).contains("777", "7200s");
        assertThat(send("PUT /back/_doc/gone?version=499&version_type=external", "{}")
                        .status())
                .isEqualTo(409);
        String condition = "if_seq_no=" + seven.path("_seq_no") + "&if_primary_term=" + seven.path("_primary_term");
        assertThat(send("PUT /back/_doc/7?" + condition, "{}")
                        .require()
                        .path("_version")
                        .asInt())
                .isEqualTo(3);

        adopt(source, "as=again").require();
        assertThat(contentsOf("again")).as("the replicas are as they were").isEqualTo(before);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.nodes().stream()
                        .noneMatch(node -> List.of(Path.of(node.data(), "adopting")
                                        .toFile()
                                        .list())
                                .toString()
                                .contains(source.substring("orders-".length()))));
    }

    @Test
    void whatCannotBeShownToBeWholeIsAdoptedOnlyOnRequest() throws IOException {
        fill("halves", "'number_of_shards': 2, 'number_of_groups': 2");
        List<JsonNode> before = contentsOf("halves");
        int inFirst =
                sql("SELECT count(*) FROM halves WHERE _shard = 0").at("/0/0").asInt();
        String source = delete("halves", 6);

        // The other two voters get their files from this one.
        assertThat(adopt(source, "as=one&from=n1:*").body()).contains("no sound replica was found", "[n0, n2]");
        assertThat(adopt(source, "as=one&from=n1:*&accept_data_loss").require().path("doubts"))
                .hasSize(2);

        for (Path replica : replicasOf(source)) {
            Files.delete(replica.resolve("definition"));
        }
        adopt(source, "as=undefined").require();
        assertThat(contentsOf("undefined")).isEqualTo(before);

        for (Path replica : replicasOf(source)) {
            if (Files.exists(replica.resolve("shards/shard-1"))) {
                MoreFiles.deleteRecursively(replica, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        assertThat(adopt(source, "as=half").body()).contains("nothing was changed", "shard 1: no replica was found");
        assertThat(send("HEAD /half", "").status()).isEqualTo(404);
        adopt(source, "as=half&accept_data_loss").require();
        assertThat(sql("SELECT count(*) FROM half").at("/0/0").asInt()).isEqualTo(inFirst);
    }

    @Test
    void anOnlyReplicaIsSentToTheNewVoters() throws IOException {
        fill("alone", "'number_of_shards': 3, 'number_of_groups': 1, 'number_of_replicas': 0");
        List<JsonNode> before = contentsOf("alone");
        String source = delete("alone", 1);
        // With no definition, it gets the usual three.
        Files.delete(replicasOf(source).getFirst().resolve("definition"));
        adopt(source, "as=thrice").require();
        cluster.awaitGreen();
        assertThat(send("GET /_cat/shards/thrice?format=json", "").require()).hasSize(9);
        assertThat(contentsOf("thrice")).isEqualTo(before);
    }

    /** While an index is restored or adopted, a group that has not started may be replaced. Its seeded replicas are then kept as deleted. */
    @Test
    void whatAReplacedGroupBeganWithDoesNotPassForTheIndex() throws IOException {
        fill("first", "'number_of_shards': 1");
        adopt(delete("first", 3), "as=seeded").require();
        String source = delete("seeded", 3);
        for (Path replica : replicasOf(source)) {
            Files.deleteIfExists(replica.resolve("listed"));
        }
        assertThat(adopt(source, "as=no").status()).isEqualTo(404);
    }

    @Test
    void aSideThatWasGivenUpDoesNotPassForTheIndexThatWasDeletedLater() throws IOException {
        fill("sided", "'number_of_shards': 1, 'number_of_replicas': 0");
        String source = delete("sided", 1);
        Path replica = replicasOf(source).getFirst();
        Path forgotten = Files.createDirectories(replica.getParent().getParent().resolveSibling("forgotten"));
        Files.move(replica, forgotten.resolve(replica.getFileName()));
        assertThat(adopt(source, "as=side").body()).contains("went on without");
        assertThat(adopt(source, "as=side&from=*:forgotten/*").require().path("doubts"))
                .isEmpty();
    }

    @Test
    void aDeletionThatNamesAUuidTakesNoOtherIndex() {
        send("PUT /renewed", "").require();
        String source = delete("renewed", 3);
        send("PUT /renewed", "").require();
        String late = "DELETE /renewed?uuid=" + source.substring("renewed-".length());
        assertThat(send(late, "").status()).isEqualTo(404);
        send(late + "&ignore_unavailable=true", "").require();
        assertThat(send("DELETE /renewed?uuid=", "").status()).isEqualTo(400);
        assertThat(send("HEAD /renewed", "").status()).isEqualTo(200);

        adopt(source, "as=empty").require();
        assertThat(sql("SELECT count(*) FROM empty").at("/0/0").asInt()).isZero();
        assertThat(adopt("renewed", "as=x").status()).isEqualTo(400);
        assertThat(adopt("x-00000000-0000-0000-0000-000000000000", "as=x").status())
                .isEqualTo(404);
    }

    private void fill(String index, String settings) {
        send("PUT /" + index, """
                {'settings': {%s}, 'mappings': {'dynamic': true, 'properties': {
                  'k': {'type': 'keyword'}, 'lines': {'type': 'nested', 'properties': {'cents': {'type': 'long'}}}}}}""".formatted(settings)).require();
        String bulk = IntStream.range(0, DOCUMENTS)
                .mapToObj(n -> "{'index': {'_id': '%d'}}\n{'k': 'k%d', 'lines': [{'cents': %1$d}, {'cents': 1}]}\n"
                        .formatted(n, n % 7))
                .collect(Collectors.joining("", "", "{'delete': {'_id': '3'}}\n"));
        assertThat(send("POST /" + index + "/_bulk", bulk)
                        .require()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    /** Gives its NAME-UUID, once so many replicas are listed under that. */
    private String delete(String index, int replicas) {
        cluster.awaitGreen();
        await().atMost(Duration.ofMinutes(1)).until(this::allKnowThatTheyHaveStarted);
        String uuid = send("GET /" + index + "/_settings", "")
                .require()
                .findValue("uuid")
                .asText();
        send("DELETE /" + index + "?uuid=" + uuid, "").require();
        String source = index + "-" + uuid;
        await().atMost(Duration.ofMinutes(1))
                .until(() -> send("GET /_adopt", "")
                        .require()
                        .path("indices")
                        .valueStream()
                        .anyMatch(listed -> listed.path("source").asText().equals(source)
                                && listed.path("replicas").size() == replicas));
        return source;
    }

    /** A replica notes that a moment after its index opens. */
    private boolean allKnowThatTheyHaveStarted() throws IOException {
        for (var node : cluster.nodes()) {
            if (MoreFiles.listFiles(Path.of(node.data(), "groups")).stream()
                    .anyMatch(replica ->
                            Files.exists(replica.resolve("shards")) && Files.notExists(replica.resolve("listed")))) {
                return false;
            }
        }
        return true;
    }

    private List<Path> replicasOf(String source) throws IOException {
        List<Path> replicas = new ArrayList<>();
        for (var node : cluster.nodes()) {
            Path folder = Path.of(node.data(), "deleted", source);
            replicas.addAll(Files.exists(folder) ? MoreFiles.listFiles(folder) : List.of());
        }
        return replicas;
    }

    private Response adopt(String source, String params) {
        return send("POST /_adopt/" + source + "?wait_for_completion&" + params, "");
    }

    private List<JsonNode> contentsOf(String index) {
        List<JsonNode> contents = new ArrayList<>(List.of(
                send("GET /" + index + "/_mapping", "").require().path(index),
                sql("SELECT _id, _shard, _seq_no, * FROM " + index + " ORDER BY 1"),
                sql("SELECT * FROM \\\"" + index + ".lines\\\" ORDER BY _id, _position")));
        JsonNode seven = send("GET /" + index + "/_doc/7", "").require();
        List.of("_version", "_primary_term", "_source").forEach(field -> contents.add(seven.required(field)));
        return contents;
    }

    private JsonNode sql(String query) {
        return send("POST /_sql", "{'query': '" + query + "', 'freshness': 'latest'}")
                .require()
                .required("rows");
    }

    private Response send(String request, String body) {
        String[] parts = request.split(" ", 2);
        return cluster.rest(0).send(parts[0], parts[1], body.replace('\'', '"'));
    }
}
