package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Templates, indices that a first write creates, and what sinks send. */
@ExtendWith(SharedCluster.class)
class FeedsTest {
    private final LocalCluster cluster;
    private final RestClient rest;

    FeedsTest(LocalCluster cluster) {
        this.cluster = cluster;
        rest = cluster.rest(0);
    }

    private RestClient.Response put(String path, String body) {
        return cluster.rest(1).put(path, body.replace('\'', '"'));
    }

    @Test
    void writersOnEveryNodeCreateOneIndexBetweenThem() {
        put("/_index_template/daily", """
                {'index_patterns': 'daily-*', 'template': {'settings': {'number_of_shards': 2},
                 'aliases': {'all-{index}': {}}, 'mappings': {'properties': {'n': {'type': 'long'}}}}}""").require();
        List<CompletableFuture<JsonNode>> bulks = IntStream.range(0, 9)
                .mapToObj(n -> CompletableFuture.supplyAsync(
                        () -> cluster.rest(n % 3)
                                .post(
                                        "/daily-1/_bulk?refresh=wait_for&wait_for_active_shards=1&require_alias=false",
                                        """
                                {"delete": {"_id": "%1$d"}}
                                {"index": {"_id": "%1$d", "routing": null, "require_alias": false}}
                                {"n": %1$d}
                                """.formatted(n))
                                .require(),
                        Thread::startVirtualThread))
                .toList();
        bulks.forEach(bulk -> assertThat(bulk.join().at("/items/1/index/status").asInt())
                .as("%s", bulk.join())
                .isEqualTo(201));
        assertThat(rest.sql("SELECT sum(n) FROM \"all-daily-1\"").require().get("rows"))
                .hasToString("[[36]]");
        assertThat(rest.get("/daily-1").require().findValue("number_of_shards").asInt())
                .isEqualTo(2);

        assertThat(rest.delete("/daily-2/_doc/1").status()).isEqualTo(404);
        assertThat(rest.post("/daily-2/_update/1", "{\"doc\": {}}").status()).isEqualTo(404);
        assertThat(put("/daily-A/_doc/1", "{}").status()).isEqualTo(400);
        rest.delete("/_index_template/daily").require();
        assertThat(put("/daily-2/_doc/1", "{}").status()).isEqualTo(404);
        assertThat(rest.get("/_index_template/daily").status()).isEqualTo(404);
    }

    @Test
    void legacyTemplatesAddUpAndARequestGoesOverThem() {
        put(
                        "/_template/low",
                        "{'index_patterns': ['layer*'], 'settings': {'index': {'number_of_shards': 3}}, 'mappings': {'properties': {'o': {'properties': {'a': {'type': 'long'}, 'b': {'type': 'long'}}}}}}")
                .require();
        put(
                        "/_template/high",
                        "{'index_patterns': ['l*er-*'], 'order': 1, 'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'o': {'properties': {'b': {'type': 'date'}}}}}}")
                .require();
        put("/_index_template/alone", "{'index_patterns': ['layer-2']}").require();
        put(
                        "/layer-1?wait_for_active_shards=1",
                        "{'mappings': {'properties': {'o': {'type': 'object', 'properties': {'c': {'type': 'ip'}}}}}}")
                .require();
        put("/layer-2/_doc/1", "{}").require();

        JsonNode layered =
                rest.get("/layer-1?include_defaults=false&local=false").require();
        assertThat(layered.findValuesAsText("type")).containsExactly("long", "date", "ip");
        assertThat(layered.findValue("number_of_shards").asInt()).isEqualTo(2);
        assertThat(rest.get("/layer-2").require().findValues("type")).isEmpty();
        assertThat(rest.get("/_template/h*").require().at("/high/order").asInt())
                .isEqualTo(1);
        assertThat(put("/_index_template/rival", "{'index_patterns': ['lay*-2']}")
                        .body())
                .contains("overlap those of [alone]");
        assertThat(put("/_index_template/alone?create=true", "{'index_patterns': ['layer-3']}")
                        .body())
                .contains("already exists");
    }

    @Test
    void aTemplateMakesArraysOfWhatASinkMapsAsSingleValues() {
        put(
                        "/_index_template/topic",
                        "{'index_patterns': 'topic', 'template': {'mappings': {'properties': {'lines': {'type': 'nested'}, 'tags': {'type': 'keyword', 'meta': {'array': 'true'}}}}}}")
                .require();
        put(
                        "/topic?wait_for_active_shards=1",
                        "{'mappings': {'properties': {'raw': {'type': 'binary'}, 'tags': {'type': 'text'}, 'lines': {'type': 'object', 'properties': {'n': {'type': 'long'}}}}}}")
                .require();
        put("/topic/_doc/1?refresh=true", "{'raw': 'AA==', 'tags': ['a', 'b'], 'lines': [{'n': 1}, {'n': 2}]}")
                .require();
        assertThat(rest.sql("SELECT tags, (SELECT sum(n) FROM \"topic.lines\") FROM topic")
                        .require()
                        .get("rows"))
                .hasToString("[[[\"a\",\"b\"],3]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                                                                     | index_patterns
            {'index_patterns': [1]}                                                                | index_patterns
            {'index_patterns': 'Bad*'}                                                             | lowercase
            {'index_patterns': 'bad*', 'priority': 1.5}                                            | priority
            {'index_patterns': 'bad*', 'data_stream': {}}                                          | data_stream
            {'index_patterns': 'bad*', 'composed_of': ['x']}                                       | composed_of
            {'index_patterns': 'bad*', 'template': {'settings': {'number_of_shards': 0}}}          | number_of_shards
            {'index_patterns': 'bad*', 'template': {'mappings': {'properties': {'a': {'type': 'x'}}}}} | has type [x]
            {'index_patterns': 'bad*', 'template': {'aliases': {'a b': {}}}}                       | a b
            """)
    void aTemplateThatCouldMakeNoIndexIsRefused(String body, String reason) {
        RestClient.Response refused = put("/_index_template/bad", body);
        assertThat(refused.body()).contains(reason);
        assertThat(refused.status()).isEqualTo(400);
        assertThat(rest.get("/_index_template/bad").status()).isEqualTo(404);
    }

    @Test
    void flinksSinkFillsNewIndicesWhileTheMetadatasLeaderIsKilled(@TempDir Path classes) throws Exception {
        String classPath = Program.jarsOf("flink") + ":" + classes;
        Program.run(
                        Map.of(),
                        Program.ofJdk("javac"),
                        "-proc:none",
                        "-cp",
                        classPath,
                        "-d",
                        classes.toString(),
                        Program.HOME + "/acceptance/src/test/flink/FlinkFeed.java")
                .require();
        try (LocalCluster own = LocalCluster.ofNodes(3).heap("512m").start()) {
            int victim = own.holderOf("metadata_leader").orElseThrow();
            RestClient survivor = own.rest((victim + 1) % 3);
            survivor.put("/_index_template/events", """
                    {"index_patterns": ["events-*"], "template": {"mappings": {"dynamic": true}}}""").require();
            String[] command = Stream.concat(
                            Stream.of(
                                    Program.ofJdk("java"),
                                    "-Xmx512m",
                                    "-XX:TieredStopAtLevel=1",
                                    "-cp",
                                    classPath,
                                    "FlinkFeed"),
                            own.nodes().stream().map(node -> node.http()))
                    .toArray(String[]::new);
            FutureTask<Program> feed = new FutureTask<>(() -> Program.run(Map.of(), command));
            Thread.startVirtualThread(feed);
            await().atMost(Duration.ofMinutes(2))
                    .until(() ->
                            feed.isDone() || survivor.get("/events-0/_doc/1").ok());
            own.kill(victim);
            feed.get().require();

            for (long day = 0; day < 4; day++) {
                long sum = LongStream.range(3000 * day, 3000 * day + 3000)
                        .filter(n -> n % 10 != 0)
                        .sum();
                JsonNode answer = survivor.post("/_sql", """
                        {"query": "SELECT count(*), count(paid), sum(n) FROM \\"events-%d\\"", "freshness": "latest"}""".formatted(day)).require();
                assertThat(answer.get("rows")).hasToString("[[2700,1200,%d]]", sum);
            }
        }
    }
}
