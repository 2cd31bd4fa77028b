package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nested fields and decimals, as a user meets them. {@code LineItemsTest} compares their queries with PostgreSQL's. */
class NestedFieldsTest {
    private static final String ORDERS = """
            {'settings': {'number_of_shards': 2, 'number_of_replicas': 0}, 'mappings': {'dynamic': %s, 'properties': {
              'vendor': {'type': 'keyword'}, 'total': {'type': 'scaled_float', 'scaling_factor': 100},
              'lines': {'type': 'nested', 'properties': {
                'sku': {'type': 'keyword'}, 'price': {'type': 'scaled_float', 'scaling_factor': 100},
                'size': {'properties': {'w': {'type': 'integer'}}}}}}}}""";

    private static LocalCluster cluster;
    private static RestClient rest;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(1).heap("768m").start();
        rest = cluster.rest(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void rowsComeAndGoWithTheirDocument() {
        send("PUT /live", ORDERS.formatted(false)).require();
        send("PUT /live/_doc/1", "{'vendor': 'v', 'lines': [{'sku': 'A', 'price': 0.1}, null, [{'price': '0.2'}], {}]}")
                .require();
        send("PUT /live/_doc/2", "{'lines': {'sku': 'B', 'size': {'w': 1}}}").require();
        String all = "SELECT _id, _position, * FROM \"live.lines\" ORDER BY 1, 2";
        assertThat(rows(all))
                .isEqualTo("[['1',1,'A',0.10,null],['1',2,null,0.20,null],['1',3,null,null,null],['2',1,'B',null,1]]");
        assertThat(rows("SELECT vendor, sum(price) FROM live JOIN \"live.lines\" USING (_id) GROUP BY 1 ORDER BY 1"))
                .isEqualTo("[['v',0.30],[null,null]]");

        send("POST /live/_update/1", "{'doc': {'lines': [{'sku': 'C'}]}}").require();
        send("POST /live/_update/2", "{'doc': {'lines': {'size.w': 2}}}").require();
        assertThat(rows(all)).isEqualTo("[['1',1,'C',null,null],['2',1,'B',null,2]]");
        rest.delete("/live/_doc/1").require();
        send("POST /live/_update/2", "{'doc': {'lines': null}}").require();
        assertThat(rows(all)).isEqualTo("[]");
    }

    @Test
    void whatDoesNotFitIsRefusedWhole() {
        send("PUT /strict", ORDERS.formatted("'strict'")).require();
        send("PUT /strict/_doc/1", "{'lines': [{'sku': 'A'}]}").require();
        Map.of(
                        "{'lines': [{'sku': 'B'}, 5]}",
                        "expected an object",
                        "{'lines.sku': 'B'}",
                        "dotted name",
                        "{'lines': [{'price': 'much'}]}",
                        "[lines.price]",
                        "{'lines': [{'price': 92233720368547758.08}]}",
                        "out of range",
                        "{'lines': [{'price': 1e999999999}]}",
                        "out of range",
                        "{'lines': [{'sku': ['B', 'C']}]}",
                        "found an array",
                        "{'lines': [{'other': 1}]}",
                        "no field [lines.other]",
                        "{'lines': [" + "{},".repeat(10_000) + "{}]}",
                        "10000 elements")
                .forEach((document, reason) -> assertThat(List.of(
                                send("PUT /strict/_doc/1", document),
                                send("POST /strict/_update/1", "{'doc': " + document + "}")))
                        .allSatisfy(reply -> assertRefused(reply, reason)));
        Map.of(
                        "'lines': {'type': 'keyword'}", "cannot be changed",
                        "'vendor': {'type': 'nested'}", "cannot be changed",
                        "'lines.size': {'type': 'nested'}", "one name",
                        "'lines._position': {'type': 'long'}", "reserved",
                        "'x': {'type': 'text', 'fields': {'y': {'type': 'nested'}}}", "not supported")
                .forEach((field, reason) ->
                        assertRefused(send("PUT /strict/_mapping", "{'properties': {" + field + "}}"), reason));
        assertRefused(send("PUT /strict.lines", "{}"), "another table");
        assertRefused(send("PUT /strict/_alias/strict.lines", "{}"), "another table");
        assertThat(rows("SELECT sku FROM \"strict.lines\"")).isEqualTo("[['A']]");
    }

    @Test
    void newFieldsOfElementsBecomeColumnsOfTheirTable() {
        send("PUT /open", ORDERS.formatted(true)).require();
        send("PUT /open/_doc/1", "{'lines': [{'n': 1}, {'n': 2, 'codes': [7, 8]}]}")
                .require();
        send("PUT /open/_alias/current", "{}").require();

        assertThat(rows("SELECT n, codes[2] FROM \"current.lines\" ORDER BY _position"))
                .isEqualTo("[[1,null],[2,8]]");
        assertThat(rows("""
                SELECT table_name, string_agg(column_name || ' ' || data_type, ', ' ORDER BY ordinal_position)
                FROM information_schema.columns WHERE table_name LIKE 'open%' GROUP BY 1 ORDER BY 1"""))
                .isEqualTo(
                        "[['open','vendor text, total numeric, _id text'],['open.lines','sku text, price numeric, size.w integer, n bigint, codes ARRAY, _id text, _position integer']]");
        JsonNode mapping = rest.get("/open/_mapping").require().at("/open/mappings");
        rest.put("/open/_mapping", mapping.toString()).require();
        assertThat(rest.get("/open/_mapping").require().at("/open/mappings")).isEqualTo(mapping);
    }

    @Test
    void joinsToTheirOwnDocumentsStayInTheShards() {
        send("PUT /own", ORDERS.formatted(false)).require();
        assertThat(
                        List.of(
                                "own o JOIN \"own.lines\" l USING (_id) WHERE vendor <> sku",
                                "\"own.lines\" l, own o WHERE l._id = o._id",
                                "own o LEFT JOIN \"own.lines\" l ON l._id = o._id AND sku = 'A'",
                                "own WHERE _id IN (SELECT _id FROM \"own.lines\" WHERE sku = 'A')",
                                "own o WHERE NOT EXISTS (SELECT FROM \"own.lines\" l WHERE l._id = o._id AND price * 2 > o.total)"))
                .allSatisfy(from -> assertThat(rows("EXPLAIN SELECT count(*) FROM " + from))
                        .contains("Scan own")
                        .doesNotContain("Stage"));
    }

    @Test
    void pagesEndBetweenDocumentsAndABackupKeepsTheRows(@TempDir Path dir) throws IOException, SQLException {
        send("PUT /long", ORDERS.formatted(false)).require();
        int documents = 24;
        int lines = 7001;
        for (int id = 0; id < documents; id++) {
            send(
                            "PUT /long/_doc/" + id,
                            IntStream.rangeClosed(1, lines)
                                    .mapToObj("{'sku': 's%d'}"::formatted)
                                    .collect(Collectors.joining(",", "{'lines': [", "]}")))
                    .require();
        }
        tool("backup", dir.resolve("backup").toString(), "long");
        rest.delete("/long").require();
        tool("restore", dir.resolve("backup").toString());

        Set<String> seen = new HashSet<>();
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.freshness = latest");
            ResultSet rows = statement.executeQuery("SELECT _id, _position, sku, repeat(sku, 10) FROM \"long.lines\"");
            while (rows.next()) {
                assertThat(rows.getString(3)).isEqualTo("s" + rows.getInt(2));
                assertThat(seen.add(rows.getString(1) + rows.getString(3))).isTrue();
            }
        }
        assertThat(seen.size()).isEqualTo(documents * lines);
    }

    @Test
    void aLateNestedFieldRefusesOrLeavesOutWhatDoesNotFitAndIsRestoredSo(@TempDir Path dir) throws IOException {
        send("PUT /late", "{'settings': {'number_of_replicas': 0}}").require();
        send("PUT /late/_doc/1", "{'lines': [{'n': 'many'}, {'n': 2}]}").require();
        send("PUT /late/_doc/2", "{'lines': [{'n': 3}, 'none']}").require();
        send("PUT /late/_mapping", "{'properties': {'lines.n': {'type': 'long'}, 'lines': {'type': 'nested'}}}")
                .require();
        String all = "SELECT _id, n FROM \"late.lines\" ORDER BY _position";
        assertMisfitsAreRefusedOrLeftOut(all);

        tool("backup", dir.resolve("backup").toString(), "late");
        rest.delete("/late").require();
        tool("restore", dir.resolve("backup").toString());
        assertMisfitsAreRefusedOrLeftOut(all);
    }

    private static void assertMisfitsAreRefusedOrLeftOut(String query) {
        assertThatThrownBy(() -> rows(query)).hasMessageContaining("document [2] of index [late]");
        Map<String, Boolean> settings = Map.of("cutline.ignore_malformed", true);
        assertThat(rest.post("/_sql", Json.write(Map.of("query", query, "freshness", "latest", "settings", settings)))
                        .require()
                        .get("rows"))
                .hasToString("[[\"1\",null],[\"1\",2]]");
    }

    @Test
    void nestedFieldsWithRulesOfTheirOwnAreRestored(@TempDir Path dir) throws IOException {
        send("PUT /ruled", """
                {'settings': {'number_of_replicas': 0}, 'mappings': {'properties': {
                  'lines': {'type': 'nested', 'dynamic': 'strict', 'properties': {
                    'sku': {'type': 'keyword'},
                    'extra': {'dynamic': true, 'properties': {'a': {'type': 'long'}}},
                    'taxes': {'type': 'nested', 'dynamic': false, 'properties': {'rate': {'type': 'long'}}}}}}}}""").require();
        send(
                        "PUT /ruled/_doc/1",
                        "{'lines': [{'sku': 'a', 'extra': {'b': 1}, 'taxes': [{'rate': 7, 'x': 1}]}, {'sku': 'b'}]}")
                .require();
        var mapping = rest.get("/ruled/_mapping").require();

        tool("backup", dir.resolve("backup").toString(), "ruled");
        rest.delete("/ruled").require();
        tool("restore", dir.resolve("backup").toString());
        assertThat(rows("SELECT sku FROM \"ruled.lines\" ORDER BY _position")).isEqualTo("[['a'],['b']]");
        assertThat(rest.get("/ruled/_mapping").require().toString())
                .contains("strict")
                .isEqualTo(mapping.toString());
    }

    @Test
    void moneyThatRoundsAsInFormat5IsRestoredSo(@TempDir Path dir) throws IOException {
        send("PUT /former", """
                {'settings': {'number_of_replicas': 0}, 'mappings': {'properties': {
                  'm': {'type': 'scaled_float', 'scaling_factor': 100, 'round_by_digits': false}}}}""").require();
        send("PUT /former/_doc/1", "{'m': 1.005}").require();
        assertThat(rows("SELECT m FROM former")).isEqualTo("[[1.00]]");

        tool("backup", dir.resolve("backup").toString(), "former");
        rest.delete("/former").require();
        tool("restore", dir.resolve("backup").toString());
        assertThat(rows("SELECT m FROM former")).isEqualTo("[[1.00]]");
    }

    @Test
    void loadMakesATableOfAnArrayOfObjects(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("orders.json"), """
                {"n": 1, "lines": []}
                {"n": 2, "lines": [{"sku": "A", "_id": 5, "tags": ["x"], "taxes": [{"rate": 7}]}, null]}
                {"n": 3, "lines": {"sku": "B"}, "mixed": [{"a": 1}, 2]}
                """);
        Program.run(
                        Map.of(),
                        Program.HOME.resolve("bin/cutline").toString(),
                        "load",
                        "loaded",
                        "--unmapped=lines._id,lines.tags,mixed",
                        file.toString(),
                        "--http",
                        cluster.node(0).http())
                .require();

        assertThat(rows("SELECT o.*, l.* FROM loaded o JOIN \"loaded.lines\" l USING (_id) ORDER BY n"))
                .isEqualTo("[[2,'A'],[3,'B']]");
        assertThat(rows("TABLE \"loaded.lines.taxes\"")).isEqualTo("[[7]]");
    }

    @Test
    void onlyAPowerOfTenMakesADecimal() {
        send("PUT /scales", """
                {'settings': {'number_of_replicas': 0}, 'mappings': {'properties': {
                  'one': {'type': 'scaled_float', 'scaling_factor': 1}, 'quarter': {'type': 'scaled_float', 'scaling_factor': 4},
                  'hundreds': {'type': 'scaled_float', 'scaling_factor': 0.01},
                  'many': {'type': 'scaled_float', 'scaling_factor': 1e3, 'null_value': 0.5, 'meta': {'array': 'true'}}}}}""").require();
        send(
                        "PUT /scales/_doc/1",
                        "{'one': 9007199254740993, 'quarter': 1.3, 'hundreds': 250, 'many': [1, null, 1e-999999999]}")
                .require();

        assertThat(rows("SELECT *, hundreds * 0.5, quarter / 3 > 0.41 FROM scales WHERE hundreds > 299"))
                .isEqualTo("[[9007199254740993,1.25,300,[1.000,0.500,0.000],150.0,true]]");
    }

    private static void assertRefused(RestClient.Response reply, String reason) {
        assertThat(reply.body()).contains(reason);
        assertThat(reply.status()).isEqualTo(400);
    }

    private static void tool(String... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(Program.HOME.resolve("bin/cutline").toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of(
                "--http", cluster.node(0).http(), "--sql", cluster.node(0).sql()));
        Program.run(Map.of(), command.toArray(String[]::new)).require();
    }

    private static RestClient.Response send(String request, String json) {
        String[] words = request.split(" ", -1);
        return rest.send(words[0], words[1], json.replace('\'', '"'));
    }

    /** As they were written, so that a numeric keeps its digits. */
    private static String rows(String query) {
        RestClient.Response reply = rest.post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")));
        reply.require();
        return reply.body().replaceAll("(?s).*?\"rows\":(.*),\"cut\":.*", "$1").replace('"', '\'');
    }
}
