package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an index and its writers bring along from OpenSearch. JSON here uses single quotes for double ones. */
class OpenSearchConventionsTest {
    private static LocalCluster cluster;
    private static RestClient rest;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(3).heap("512m").start();
        rest = cluster.rest(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anOrdinaryMappingIsTakenAndSurvivesABackup(@TempDir Path dir) throws IOException {
        put("/usual", """
                {'aliases': {}, 'settings': {'index': {'codec': 'best_compression', 'max_result_window': 50000}},
                 'mappings': {'_meta': {'owner': 'ops'}, 'properties': {
                  'city': {'type': 'text', 'norms': false, 'fields': {'keyword': {'type': 'keyword', 'ignore_above': 6}}},
                  'price': {'type': 'scaled_float', 'scaling_factor': 100}, 'n': {'type': 'short', 'coerce': true, 'null_value': 0},
                  'at': {'type': 'date', 'format': 'dd.MM.yyyy'}, 'raw': {'type': 'object', 'enabled': false},
                  'tags': {'type': 'keyword', 'meta': {'array': 'true'}}}}}""").require();
        put("/usual/_doc/1", "{'city': 'Oslo', 'price': '1.236', 'n': '5', 'at': '02.01.2024', 'tags': 7, 'old': 1}")
                .require();
        put("/usual/_doc/2", "{'city': 'New York', 'n': null, 'raw': [1, {}], 'tags': ['a', 'b']}")
                .require();
        put("/usual/_mapping", "{'dynamic': 'strict'}").require();
        put("/usual/_mapping", "{'properties': {'city': {'type': 'text', 'fields': {'late': {'type': 'keyword'}}}}}")
                .require();
        assertThat(put("/usual/_doc/3", "{'other': 1}").body()).contains("strict_dynamic_mapping_exception");
        assertThat(post("/usual/_update/2", "{'doc': {'other': 1}}").status()).isEqualTo(400);
        post("/usual/_update/1", "{'doc': {'n': 6.5}}").require();
        String expected =
                "[['Oslo','Oslo',1.24,6,'2024-01-02T00:00:00',['7']],['New York',null,null,0,null,['a','b']]]";
        String all =
                "SELECT city, \"city.keyword\", price, n, to_char(at, 'YYYY-MM-DD\"T\"HH24:MI:SS'), tags FROM usual ORDER BY _id";
        assertThat(rows(all)).isEqualTo(expected);

        assertThat(
                        rows(
                                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'usual'::regclass AND attname IN ('n', 'tags') ORDER BY attnum"))
                .isEqualTo("[['smallint'],['text[]']]");
        assertThat(
                        rows(
                                "SELECT data_type FROM information_schema.columns WHERE table_name = 'usual' AND column_name IN ('n', 'tags') ORDER BY 1"))
                .isEqualTo("[['ARRAY'],['smallint']]");

        JsonNode mapping = rest.get("/usual/_mapping").require();
        String inOrder = rows("SELECT * FROM usual ORDER BY _id");
        tool("backup", dir.resolve("b").toString(), "usual");
        rest.delete("/usual").require();
        tool("restore", dir.resolve("b").toString());
        assertThat(rest.get("/usual/_mapping").require()).isEqualTo(mapping);
        assertThat(rows("SELECT * FROM usual ORDER BY _id")).isEqualTo(inOrder);
        assertThat(rows(all)).isEqualTo(expected);
    }

    @Test
    void writersThatRaceToMapAFieldAgreeOnOneType() {
        put("/racing", "{'settings': {'number_of_shards': 6, 'number_of_groups': 3}, 'mappings': {'dynamic': true}}")
                .require();
        int fields = 12;
        String[] values = {"7", "'seven'", "{'x': 7}"};
        AtomicInteger[] accepted =
                IntStream.range(0, fields).mapToObj(_ -> new AtomicInteger()).toArray(AtomicInteger[]::new);
        for (int field = 0; field < fields; field++) {
            int f = field;
            Threads.runAll(IntStream.range(0, 6)
                    .<Runnable>mapToObj(writer -> () -> {
                        String source = "{'f%d': %s}".formatted(f, values[(writer + f) % 3]);
                        int status = cluster.rest(writer / 2)
                                .post("/racing/_doc", quoted(source))
                                .status();
                        assertThat(status).isIn(201, 400);
                        accepted[f].addAndGet(status == 201 ? 1 : 0);
                    })
                    .toList());
        }
        JsonNode mapped = rest.get("/racing/_mapping").require().at("/racing/mappings/properties");
        for (int f = 0; f < fields; f++) {
            String type = mapped.path("f" + f).path("type").asText("object");
            assertThat(accepted[f]).hasValue(type.equals("text") ? 4 : 2);
            String column = "f" + f
                    + Map.of("text", ".keyword", "object", ".x", "long", "").get(type);
            assertThat(rows("SELECT count(\"%s\") FROM racing".formatted(column)))
                    .isEqualTo("[[" + accepted[f] + "]]");
        }
    }

    @Test
    void versionsOutliveDeletesAndRestarts() {
        put("/copy", "{}").require();
        JsonNode reply = post("/copy/_bulk", """
                {'index': {'_id': 'a', 'version': 5, 'version_type': 'external'}}
                {'v': 5}
                {'index': {'_id': 'a', 'version': 5, 'version_type': 'external'}}
                {'v': 'again'}
                {'index': {'_id': 'a', 'version': 5, 'version_type': 'external_gte'}}
                {'v': 'equal'}
                {'delete': {'_id': 'a', 'version': 4, 'version_type': 'external'}}
                {'delete': {'_id': 'early', 'version': 9223372036854775807, 'version_type': 'external'}}
                {'update': {'_id': 'a', 'version': 6, 'version_type': 'external'}}
                {'doc': {}}
                """).require();
        assertThat(reply.findValues("status")).map(JsonNode::asInt).containsExactly(201, 409, 200, 409, 404, 400);
        assertThat(rows("SELECT \".version\" FROM \"copy\"")).isEqualTo("[[5]]");
        cluster.killAll();
        cluster.wipeDisk(2);
        cluster.startAll();
        cluster.awaitGreen();
        assertThat(put("/copy/_doc/early?version=8&version_type=external", "{}").status())
                .isEqualTo(409);
        assertThat(put("/copy/_doc/a?version=4&version_type=external_gte", "{}").status())
                .isEqualTo(409);
        JsonNode docs = post("/_mget", """
                {'docs': [{'_index': 'copy', '_id': 'a'}, {'_index': 'copy', '_id': 'early'}, {'_index': 'none', '_id': 1}]}""").require().get("docs");
        assertThat(docs.at("/0/_version").asInt()).isEqualTo(5);
        assertThat(docs.at("/0/_source/v").asText()).isEqualTo("equal");
        assertThat(docs.at("/1/found").asBoolean(true)).isFalse();
        assertThat(docs.at("/2/error/type").asText()).isEqualTo("index_not_found_exception");
        assertThat(post(
                                "/copy/_mget",
                                Json.write(Map.of("ids", IntStream.range(0, 50).toArray())))
                        .require()
                        .findValues("_id"))
                .map(JsonNode::asInt)
                .isEqualTo(IntStream.range(0, 50).boxed().toList());
    }

    @Test
    void aPatternOrAListIsNeverTakenForAMissingName() {
        put("/kept-1", "{'aliases': {'keeper': {}}}").require();
        for (String name : List.of("kept-*", "kept-1,kept-2", "_all", "%3Ckept-1%3E", "far:kept-1")) {
            assertThat(rest.delete("/" + name + "?ignore_unavailable=true").status())
                    .as(name)
                    .isEqualTo(400);
            for (String path : List.of("/%s", "/_cat/shards/%s")) {
                assertThat(rest.get(path.formatted(name)).status())
                        .as(path, name)
                        .isEqualTo(400);
            }
            for (String path : List.of(
                    "/%s/_doc/1", "/%s/_alias/keeper", "/kept-1/_alias/%s", "/_template/%s", "/_index_template/%s")) {
                assertThat(rest.delete(path.formatted(name)).status())
                        .as(path, name)
                        .isEqualTo(400);
            }
        }
        assertThat(rest.post("/_bulk", """
                {"delete": {"_index": "kept-*", "_id": "1"}}
                {"index": {"_index": "kept-1", "_id": "1"}}
                {}
                """).require().findValuesAsText("status"))
                .containsExactly("400", "201");
        assertThat(rest.post("/_mget", """
                {"docs": [{"_index": "kept-*", "_id": "1"}, {"_index": "kept-1", "_id": "1"}]}
                """).require().findValuesAsText("found")).containsExactly("true");
        assertThat(rest.get("/_cat/shards/keeper?format=json").require().findValuesAsText("index"))
                .containsOnly("kept-1");
        assertThat(rest.get("/%3Ckept-1%3E/_count?ignore_unavailable=true").status())
                .isEqualTo(400);
        for (String path :
                List.of("/_alias/keep*", "/_alias/other,keeper", "/kept-*/_alias/keeper", "/_all/_alias/keeper")) {
            assertThat(rest.get(path).require().at("/kept-1/aliases").has("keeper"))
                    .as(path)
                    .isTrue();
        }
        assertThat(rest.get("/kept-*,-kept-1/_alias").require()).isEmpty();
    }

    @Test
    void aGetOfADocumentRefusesAPattern() {
        assertThat(rest.get("/*/_doc/1").status()).isEqualTo(400);
        JsonNode many = rest.post("/a,b/_mget", "{\"ids\": [\"1\"]}").require();
        assertThat(many.at("/docs/0/error/reason").asText()).contains("no pattern or list");
    }

    @Test
    void aMappingGoesToEveryIndexOfAnAliasOrToNone() {
        put("/rolled-1", "{'aliases': {'rolled': {}}}").require();
        put(
                        "/rolled-2",
                        "{'aliases': {'rolled': {'is_write_index': true}}, 'mappings': {'properties': {'k': {'type': 'keyword'}}}}")
                .require();

        put("/rolled/_mapping", "{'properties': {'n': {'type': 'long'}}}").require();
        assertThat(put("/rolled/_mapping", "{'properties': {'k': {'type': 'long'}}}")
                        .status())
                .isEqualTo(400);

        JsonNode both = rest.get("/rolled/_mapping").require();
        assertThat(both.at("/rolled-1/mappings/properties")).hasToString("{\"n\":{\"type\":\"long\"}}");
        assertThat(both.at("/rolled-2/mappings/properties/n/type").asText()).isEqualTo("long");
    }

    @Test
    void whoeverLosesTheRaceToCreateAnIndexMayWriteToItAtOnce() {
        for (int round = 0; round < 3; round++) {
            String index = "/topic-" + round;
            List<CompletableFuture<Integer>> writes = IntStream.range(0, 3)
                    .mapToObj(node -> CompletableFuture.supplyAsync(
                            () -> {
                                cluster.rest(node).put(index, "{}");
                                return cluster.rest(node)
                                        .put(index + "/_doc/" + node, "{}")
                                        .status();
                            },
                            Thread::startVirtualThread))
                    .toList();
            assertThat(writes).extracting(CompletableFuture::join).containsOnly(201);
        }
    }

    @Test
    void anAliasMovesAtOnceAndAsAWhole() {
        put("/v1", "{'aliases': {'live': {}}}").require();
        put("/v2", "{}").require();
        assertThat(put("/live/_doc/one", "{}").require().get("_index").asText()).isEqualTo("v1");
        put("/v2/_doc/two", "{}").require();
        assertThat(rows("SELECT live._id FROM live JOIN v1 USING (_id)")).isEqualTo("[['one']]");
        assertThat(rows("SELECT _id FROM live")).isEqualTo("[['one']]");
        JsonNode mixed = post("/_bulk", """
                {'index': {'_index': 'live', '_id': 'one'}}
                {}
                {'index': {'_index': 'v1', '_id': 'one'}}
                {}
                {'index': {'_index': 'live', '_id': 'one'}}
                {}
                """).require();
        assertThat(mixed.findValuesAsText("_version")).containsExactly("2", "3", "4");
        String swap =
                "{'actions': [{'remove': {'index': 'v1', 'alias': 'live'}}, {'add': {'index': '%s', 'alias': 'live'}}]}";
        assertThat(post("/_aliases", swap.formatted("v3")).status()).isEqualTo(404);
        assertThat(rest.get("/_alias/live").require().has("v1")).isTrue();
        post("/_aliases", swap.formatted("v2")).require();
        assertThat(rows("SELECT _id FROM live")).isEqualTo("[['two']]");
        assertThat(put("/live", "{}").status()).isEqualTo(400);

        put("/v1/_alias/live", "").require();
        assertThat(rest.sql("SELECT _id FROM live").body()).contains("0A000");
        assertThat(put("/live/_doc/three", "{}").status()).isEqualTo(400);
        assertThat(rest.get("/live/_count").require().get("count").asInt()).isEqualTo(2);
        put("/v1/_alias/live", "{'is_write_index': true}").require();
        assertThat(put("/live/_doc/three", "{}").require().get("_index").asText())
                .isEqualTo("v1");
        rest.delete("/v1").require();
        put("/v2/_alias/live", "{'is_write_index': false}").require();
        assertThat(put("/live/_doc/four", "{}").status()).isEqualTo(400);
        assertThat(rest.get("/live/_alias").require().at("/v2/aliases/live/is_write_index"))
                .hasToString("false");
        assertThat(rows("SELECT _id FROM live")).isEqualTo("[['two']]");
    }

    @Test
    void anAliasShowsAllThatWasWrittenBeforeItMovedWhileItMoves() {
        put("/edition0", "{'aliases': {'edition': {}}}").require();
        put("/edition0/_doc/1?refresh", "{}").require();
        AtomicBoolean moving = new AtomicBoolean(true);
        Runnable mover = () -> {
            try {
                for (int i = 1; i <= 4; i++) {
                    put("/edition" + i, "{}").require();
                    post("/edition" + i + "/_refresh", "").require();
                    put("/edition" + i + "/_doc/1", "{}").require();
                    post("/_aliases", """
                            {'actions': [{'remove': {'index': 'edition%d', 'alias': 'edition'}},
                                         {'add': {'index': 'edition%d', 'alias': 'edition'}}]}""".formatted(i - 1, i)).require();
                    rest.delete("/edition" + (i - 1) + "/_doc/1").require();
                }
            } finally {
                moving.set(false);
            }
        };
        Runnable reader = () -> {
            do {
                assertThat(cluster.rest(2)
                                .sql("SELECT count(*) FROM edition")
                                .require()
                                .get("rows"))
                        .hasToString("[[1]]");
            } while (moving.get());
        };
        Threads.runAll(List.of(mover, reader));
    }

    @Test
    void routingIsRefusedWhereverItMayStand() {
        put("/tenants", "{}").require();
        assertThat(List.of(
                        put("/tenants/_doc/1?routing=a", "{}"),
                        rest.get("/tenants/_doc/1?routing=a"),
                        rest.delete("/tenants/_doc/1?routing=a"),
                        post("/tenants/_bulk?routing=a", "{'index': {}}\n{}\n"),
                        post("/tenants/_bulk", "{'index': {'routing': 'a'}}\n{}\n"),
                        post("/tenants/_mget", "{'docs': [{'_id': 1, 'routing': 'a'}]}"),
                        put("/tenants/_alias/a", "{'routing': 'a'}")))
                .allSatisfy(reply -> assertThat(reply.body()).contains("[routing]", "not supported"));
        assertThat(rest.get("/tenants/_count").require().get("count").asInt()).isZero();
    }

    @Test
    void aPathThatNamesNoIndexIsNotTakenForOne() {
        put("/listed", "{'aliases': {'other-name': {}}}").require();
        assertThat(post("/_reindex", "{}").body()).contains("no such endpoint");
        assertThat(rest.get("/_field_caps").body()).contains("no such endpoint");
        assertThat(rest.get("/_mapping").require().at("/listed/mappings").isObject())
                .isTrue();
        assertThat(rest.delete("/other-name?ignore_unavailable=true").body()).contains("is an alias");
    }

    @Test
    void arraysAreColumnsAndJoinKeys() {
        put("/posts", "{'settings': {'number_of_shards': 2}, 'mappings': {'dynamic': true}}")
                .require();
        put("/users", "{'mappings': {'properties': {'n': {'type': 'integer'}}}}")
                .require();
        put("/posts/_doc/p", "{'by': [1, 2, 2], 'lines': [{'sku': 'a b'}, {'sku': ['c']}]}")
                .require();
        put("/posts/_doc/q", "{'by': 2}").require();
        put("/posts/_doc/r", "{'by': []}").require();
        put("/posts/_doc/s", "{}").require();
        for (int n = 1; n <= 3; n++) {
            put("/users/_doc/" + n, "{'n': " + n + "}").require();
        }
        Map<String, String> answers = Map.of(
                "SELECT by, \"lines.sku.keyword\" FROM posts ORDER BY by LIMIT 3",
                        "[[[],null],[[1,2,2],['a b','c']],[[2],null]]",
                "SELECT _id FROM posts WHERE by IS NULL OR by = '{2}' ORDER BY 1", "[['q'],['s']]",
                "SELECT _id FROM posts WHERE by IN ('{2}', '{}') AND by > '{}'", "[['q']]",
                "SELECT count(*) FROM posts a JOIN posts b ON a.by = b.by", "[[3]]",
                "SELECT n, count(*) FROM posts, unnest(by) AS who JOIN users ON n = who GROUP BY 1 ORDER BY 1",
                        "[[1,1],[2,3]]",
                "SELECT n, count(*) FROM posts JOIN users ON n = ANY (by) GROUP BY 1 ORDER BY 1", "[[1,1],[2,2]]",
                "SELECT n, count(by) FROM users LEFT JOIN posts ON n = ANY (by) GROUP BY 1 ORDER BY 1",
                        "[[1,1],[2,2],[3,0]]",
                "SELECT count(*) FROM posts LEFT JOIN users ON n = ANY (by)", "[[5]]",
                "SELECT n FROM users WHERE NOT EXISTS (SELECT FROM posts WHERE n = ANY (by))", "[[3]]",
                "SELECT count(*) FROM posts WHERE EXISTS (SELECT FROM users WHERE n = ANY (by))", "[[2]]");
        answers.forEach((query, answer) -> assertThat(rows(query)).as(query).isEqualTo(answer));
        String join = "SELECT sum(n) FROM posts JOIN users ON n = ANY (by)";
        assertThat(rows("EXPLAIN " + join)).contains("unnest");
        for (int i = 1; i <= 8; i++) {
            put("/posts/_doc/more" + i, "{'by': [3, 3]}").require();
            assertThat(rows(join)).isEqualTo("[[" + (5 + 3 * i) + "]]");
        }
    }

    @Test
    void noValueIsPairedWithAnotherLine() {
        put("/lined", "{'mappings': {'dynamic': true}}").require();
        put("/lined/_doc/even", "{'n': [1], 'lines': [{'sku': 'A'}, {'sku': 'B', 'tags': ['x']}]}")
                .require();
        put("/lined/_doc/odd?refresh", "{'lines': [{'sku': 'C', 'tags': ['y', 'z']}, {'sku': 'D'}]}")
                .require();
        String pairs = "SELECT s, t FROM lined, unnest(\"lines.sku\", \"lines.tags\") u(s, t)";

        assertThat(
                        List.of(
                                pairs,
                                "SELECT unnest(\"lines.tags\"), unnest(\"lines.sku\") FROM lined",
                                "WITH l(a, b) AS (SELECT \"lines.sku\", \"lines.tags\" FROM lined LIMIT 9) SELECT u.* FROM l, unnest(a, b) u"))
                .allSatisfy(query -> assertThat(rest.sql(query).body()).contains("do not pair up"));
        assertThat(rows(pairs + " WHERE _id = 'even' ORDER BY 1")).isEqualTo("[['A',null],['B','x']]");
        assertThat(rows("SELECT count(*) FROM lined, unnest(n, \"lines.tags\")"))
                .isEqualTo("[[5]]");
    }

    @Test
    void noPlaceInAFlattenedArrayPassesForALine() {
        put("/flat", "{'mappings': {'dynamic': true}}").require();
        put("/flat/_doc/1?refresh", """
                {'lines': [{'sku': 'A', 'tags': ['x', 'y'], 'sizes': [1], 'taxes': [{'code': 'p', 'rate': 1}, {'rate': 2}]},
                           {'sku': 'B', 'tags': ['z'], 'sizes': [2, 3], 'taxes': {'code': 'q'}}]}""").require();
        String lines = """
                WITH l(sku, tags, sizes, code, rate) AS (
                  SELECT "lines.sku", "lines.tags", "lines.sizes", "lines.taxes.code", "lines.taxes.rate" FROM flat %s)
                """;

        // With a limit, the arrays travel before they are used.
        for (String with : List.of(lines.formatted(""), lines.formatted("LIMIT 9"))) {
            assertThat(List.of(
                            "SELECT sku[2], tags[2] FROM l",
                            "SELECT sku[2:2], tags[2:2] FROM l",
                            "SELECT sku[array_position(tags, 'y')] FROM l",
                            "SELECT u.* FROM l, unnest(tags, sizes) u",
                            "SELECT u.* FROM l, unnest(tags, rate) u",
                            "SELECT u.* FROM l, unnest(sku, sizes::text[]) u",
                            "SELECT u.* FROM l, unnest(sku, coalesce(tags, '{}')) u",
                            "SELECT u.* FROM l, unnest(sku || ARRAY['-'], tags || ARRAY['-']) u",
                            "SELECT u.* FROM l, unnest(sku, array_remove(tags, 'z')) u",
                            "SELECT u.* FROM l, unnest(rate, array_remove(code, NULL)) u",
                            "SELECT sku[n], t FROM l, unnest(tags) WITH ORDINALITY u(t, n)",
                            "SELECT generate_series(1, 2), unnest(tags) FROM l"))
                    .allSatisfy(query ->
                            assertThatThrownBy(() -> rows(with + query)).hasMessageContaining("nested"));
            assertThat(rows(with + "SELECT u.* FROM l, unnest(code, rate) u"))
                    .isEqualTo("[['p',1],[null,2],['q',null]]");
            assertThat(rows(with
                            + "SELECT sku[2], tags, 'y' = ANY (tags), count(*) FROM l, unnest(sizes) GROUP BY 1, 2"))
                    .isEqualTo("[['B',['x','y','z'],true,3]]");
        }
    }

    private static void tool(String... arguments) throws IOException {
        String command = "%s %s --http %s --sql %s"
                .formatted(
                        Program.HOME.resolve("bin/cutline"),
                        String.join(" ", arguments),
                        cluster.node(0).http(),
                        cluster.node(0).sql());
        Program.run(Map.of(), command.split(" ", -1)).require();
    }

    private static RestClient.Response put(String path, String json) {
        return rest.put(path, quoted(json));
    }

    private static RestClient.Response post(String path, String json) {
        return rest.post(path, quoted(json));
    }

    private static String quoted(String json) {
        return json.replace('\'', '"');
    }

    private static String rows(String query) {
        return cluster.rest(1)
                .post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .require()
                .required("rows")
                .toString()
                .replace('"', '\'');
    }
}
