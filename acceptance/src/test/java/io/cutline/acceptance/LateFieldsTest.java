package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A field that is mapped late is a column of the earlier documents too. Where a value does not fit, it is NULL only for a query that asks for that. */
class LateFieldsTest {
    private static final int NODES = 3;
    private static final String FIELDS = """
            {"properties": {"tag": {"type": "keyword"}, "body": {"type": "text"}, "big": {"type": "long"},
              "in": {"properties": {"small": {"type": "integer"}, "price": {"type": "double"}}},
              "ok": {"type": "boolean"}, "at": {"type": "date"}}}""";

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(NODES).heap("512m").start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aNodeThatSleptWhileAFieldWasAddedDoesNotAnswerWithoutIt() throws IOException {
        cluster.rest(0).put("/slept", "{}").require();
        cluster.awaitGreen();
        int awake = cluster.holderOf("metadata_leader").orElseThrow();
        int sleeper = (awake + 1) % NODES;
        URI address = URI.create("http://" + cluster.node(sleeper).http());
        try (Socket socket = new Socket(address.getHost(), address.getPort())) {
            cluster.pause(sleeper);
            try {
                cluster.rest(awake).put("/slept/_mapping", FIELDS).require();
                socket.getOutputStream()
                        .write("GET /slept/_mapping HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                                .getBytes(StandardCharsets.UTF_8));
            } finally {
                cluster.resume(sleeper);
            }
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsAnyOf("\"tag\"", "HTTP/1.1 503");
        }
        cluster.awaitGreen();
    }

    @Test
    void everyTypeIsAColumnOfEarlierDocumentsThroughRestartsAndRecovery() {
        RestClient rest = cluster.rest(0);
        rest.put("/late", "{\"settings\": {\"number_of_shards\": 2}}").require();
        rest.put("/late/_doc/fits", """
                {"tag": "a", "body": "Quick brown fox", "big": 5000000000, "in": {"small": 7}, "in.price": 1.5,
                 "ok": true, "at": "2024-01-02T03:04:05Z"}""").require();
        rest.put("/late/_doc/unfit", """
                {"tag": "%s", "body": ["fox"], "big": 1.5, "in": {"small": 5000000000, "price": {}},
                 "ok": 1, "at": "soon"}""".formatted("x".repeat(40_000))).require();
        cluster.rest(1).put("/late/_mapping", FIELDS).require();
        rest.put("/late/_doc/new", "{\"body\": \"lazy fox\", \"big\": 1}").require();
        assertColumns("null");

        // An update may leave alone what does not fit, but may send nothing of the kind.
        rest.post("/late/_update/unfit", "{\"doc\": {\"big\": 2}}").require();
        assertThat(rest.post("/late/_update/unfit", "{\"doc\": {\"ok\": 2}}").status())
                .isEqualTo(400);
        assertThat(rest.get("/late/_doc/unfit").json().at("/_source/at").asText())
                .isEqualTo("soon");
        assertColumns("2");

        cluster.killAll();
        cluster.wipeDisk(2);
        cluster.startAll();
        cluster.awaitGreen();
        assertColumns("2");
    }

    private static void assertColumns(String bigOfUnfit) {
        for (int node = 0; node < NODES; node++) {
            for (String column : List.of("tag", "body", "\"in.small\"", "ok", "at")) {
                assertThat(ask(node, "SELECT " + column + " FROM late", false).body())
                        .contains("document [unfit] of index [late]");
            }
            assertThat(ask(node, "SELECT big FROM late", false).ok()).isEqualTo(!bigOfUnfit.equals("null"));
            assertThat(rows(node, """
                            SELECT tag, body, big, "in.small", "in.price", ok, at::text FROM late ORDER BY _id"""))
                    .isEqualTo("[[\"a\",\"Quick brown fox\",5000000000,7,1.5,true,\"2024-01-02 03:04:05+00\"],"
                            + "[null,\"lazy fox\",1,null,null,null,null],"
                            + "[null,null," + bigOfUnfit + ",null,null,null,null]]");
            assertThat(rows(node, "SELECT _id FROM late WHERE match(body, 'FOX') ORDER BY 1"))
                    .isEqualTo("[[\"fits\"],[\"new\"]]");
        }
    }

    @Test
    void aCutFromBeforeTheMappingChangedHasTheColumnOnEveryNode() throws SQLException {
        cluster.rest(0).put("/held", "{}").require();
        for (int node = 0; node < NODES; node++) {
            cluster.rest(0)
                    .put("/held/_doc/1?refresh=wait_for", "{\"f%d\": 41}".formatted(node))
                    .require();
            try (Connection connection = cluster.connect(node);
                    Statement statement = connection.createStatement()) {
                statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM held");
                cluster.rest(node)
                        .put("/held/_mapping", "{\"properties\": {\"f%d\": {\"type\": \"long\"}}}".formatted(node))
                        .require();
                cluster.rest(0)
                        .put("/held/_doc/1", "{\"f%d\": 42}".formatted(node))
                        .require();
                ResultSet row = statement.executeQuery("SELECT f%d FROM held".formatted(node));
                assertThat(row.next()).isTrue();
                assertThat(row.getObject(1)).isEqualTo(41L);
            }
        }
    }

    @Test
    void aRepeatedJoinOnALateFieldFollowsItsEarlierDocumentsAsTheyGo() {
        RestClient rest = cluster.rest(0);
        rest.put("/sales", "{\"settings\": {\"number_of_shards\": 3}}").require();
        StringBuilder bulk = new StringBuilder();
        for (int n = 1; n <= 2000; n++) {
            bulk.append("{\"index\": {\"_index\": \"sales\", \"_id\": \"%d\"}}\n".formatted(n))
                    .append("{\"tag\": \"%d\", \"big\": %d}\n".formatted(n % 2 + 1999, n));
        }
        rest.bulk(bulk.toString()).require();
        rest.put("/sales/_mapping", FIELDS).require();
        long sum = 2000 * 2001 / 2;
        for (int n = 1; n <= 12; n++) {
            assertThat(rows(0, "SELECT sum(a.big) FROM sales a JOIN sales b ON a.tag = b._id"))
                    .isEqualTo("[[" + sum + "]]");
            rest.delete("/sales/_doc/" + n).require();
            sum -= n;
        }
    }

    private static String rows(int node, String query) {
        return ask(node, query, true).require().required("rows").toString();
    }

    private static RestClient.Response ask(int node, String query, boolean ignoresMalformed) {
        Map<String, Boolean> settings = Map.of("cutline.ignore_malformed", ignoresMalformed);
        return cluster.rest(node)
                .post("/_sql", Json.write(Map.of("query", query, "freshness", "latest", "settings", settings)));
    }
}
