package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
class HttpSqlTest {
    private final LocalCluster cluster;
    private final RestClient rest;

    HttpSqlTest(LocalCluster cluster) {
        this.cluster = cluster;
        rest = cluster.rest(0);
    }

    @Test
    void anAnswerHasColumnsRowsACutAndStats() {
        JsonNode answer = rest.sql("""
                SELECT p.n, p.price, p.added, p.active, m.country, NULL AS nothing FROM parts p JOIN makers m USING (maker)
                WHERE m.country = $1 AND p.n < $2 AND p.added > $3 AND p.active = $4""", "FR", 2.5, "2023-01-01T00:00:00Z", true).require();
        assertThat(answer.get("columns").findValuesAsText("type"))
                .containsExactly("integer", "double precision", "timestamp with time zone", "boolean", "text", "text");
        assertThat(answer.get("rows")).hasToString("[[1,1.5,\"2024-01-01T00:00:00.250Z\",true,\"FR\",null]]");
        assertThat(answer.at("/cut/seq_no/parts")).hasSize(4);
        assertThat(answer.at("/cut/age_ms").isNumber()).isTrue();
        assertThat(answer.get("stats").fieldNames())
                .toIterable()
                .contains("keys_pushed", "docs_visited", "bytes_shipped", "retries", "hedges");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SET TIME ZONE 'Asia/Tokyo' | the field "time_zone" | {"time_zone":"Asia/Tokyo"}
            SET cutline.cut = 'month_end' | the field "cut" | {"cut":"month_end"}
            SET cutline.cut = '' | the field "cut" | {"cut":null}
            RESET statement_timeout | leave out | {"statement_timeout":null}
            SET app.region = 'north' | the field "settings" | {"settings":{"app.region":"north"}}
            SET TIME ZONE 'Europe/Atlantis' | invalid value |
            SELECT set_config('TimeZone', 'Asia/Tokyo', false) | the field "time_zone" |
            SET LOCAL TIME ZONE 'Asia/Tokyo' | "queries" |
            SET TRANSACTION READ ONLY | "queries" |
            BEGIN ISOLATION LEVEL REPEATABLE READ | "queries" |
            COMMIT | "queries" |
            ROLLBACK | "queries" |
            DEALLOCATE ALL | PostgreSQL protocol |
            """)
    void aStatementWhoseEffectWouldEndWithTheRequestIsRefused(String statement, String advice, String use) {
        RestClient.Response refused = rest.sql(statement);
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.json().at("/error/reason").asText()).contains(advice);
        assertThat(refused.json().at("/error/use")).hasToString(use == null ? "" : use);
    }

    @Test
    void anySettingThatLastsCanBeSentWithTheRequest() {
        String asked = """
                {"query": "SELECT current_setting('app.region')", "settings": {"app.region": "north", %s}}""";
        assertThat(rest.post("/_sql", asked.formatted("\"search_path\": null"))
                        .require()
                        .get("rows"))
                .hasToString("[[\"north\"]]");
        for (String other : List.of("\"timezone\": \"UTC\"", "\"transaction_read_only\": true", "\"nope\": 1")) {
            assertThat(rest.post("/_sql", asked.formatted(other)).status()).isBetween(400, 409);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST | /_sql | {"query": "SELECT 1", "explain_cut": "yes"} | true or false
            GET | /_cluster/health?wait_for_active_shards=99 | `` | wait_for_status
            PUT | /parts/_settings | {"number_of_shards": null} | is fixed
            """)
    void anOptionThatWouldBePassedOverIsRefused(String method, String path, String body, String reason) {
        RestClient.Response refused = rest.send(method, path, body);
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.body()).contains(reason);
    }

    @Test
    void aWholeCutIsNotTakenForNoBound() {
        RestClient.Response refused = rest.post("/_sql", """
                {"query": "SELECT count(*) FROM parts", "min_cut": {"id": "999999999", "age_ms": 0}}""");
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.body()).contains("min_cut");
    }

    @Test
    void anOperatorFindsAnEndlessQueryCancelsItAndFindsItInTheLog() {
        String sql = "select max(a.n + b.n * c.n) from parts a, parts b, parts c where c.maker <> 'it''s'";
        CompletableFuture<RestClient.Response> answer =
                CompletableFuture.supplyAsync(() -> rest.sql(sql), Thread::startVirtualThread);
        JsonNode listed = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> rest.get("/_cat/queries?format=json")
                                .require()
                                .valueStream()
                                .filter(query -> query.get("sql").asText().equals(sql))
                                .filter(query -> query.get("elapsed_ms").asLong() > 1000)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
        String cancel = "/_queries/" + listed.get("id").asText() + "/_cancel";
        rest.post(cancel, "").require();
        assertThat(answer.join().json().at("/error/sqlstate").asText()).isEqualTo("57014");
        assertThat(rest.post(cancel, "").status()).isEqualTo(404);
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() ->
                        assertThat(cluster.dir().resolve("n0.log")).content().contains("ms for cutline: " + sql));
        assertThat(rest.get("/metrics").body())
                .contains("cutline_cut_refusals_total", "cutline_replication_lag_entries")
                .containsPattern("cutline_query_seconds_count [1-9]");
    }

    @Test
    void aLongAnswerIsStreamedWhole() {
        assertThat(rest.sql("SELECT * FROM parts, makers").require().get("rows"))
                .hasSize(2 * SharedCluster.PARTS);
    }

    @Test
    void freshnessIsPassedOn() {
        rest.put("/news", "").require();
        rest.put("/news/_doc/1", "{}").require();
        JsonNode latest = rest.post(
                        "/_sql", "{\"query\": \"SELECT _id FROM news\", \"freshness\": \"latest\", \"cache\": false}")
                .require();
        assertThat(latest.get("rows")).hasSize(1);
        assertThat(latest.get("cut").has("seq_no")).isFalse();
        String again = "{\"query\": \"SELECT _id FROM news\", \"min_cut\": " + latest.at("/cut/id") + "}";
        assertThat(cluster.rest(1).post("/_sql", again).require().get("rows")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            400 | {"query": "SELEC 1"}
            404 | {"query": "SELECT * FROM missing"}
            400 | {"query": "SELECT 1 / (n - n) FROM parts"}
            400 | {"query": "SELECT n FROM parts WHERE n = $1"}
            400 | {"query": "SELECT n FROM parts WHERE n = $1", "params": ["x"]}
            400 | {"query": "SELECT $1", "params": [1e999999999]}
            400 | {"query": "SELECT n FROM parts WHERE maker = $1", "params": ["\\ud800"]}
            400 | {"query": "SELECT n FROM parts WHERE maker = '\\ud800'"}
            400 | {"query": "SELECT 1", "freshness": "stale"}
            400 | {"query": 1}
            400 | {"query":
            """)
    void errorsHaveATypeAndAReason(int status, String body) {
        RestClient.Response response = rest.post("/_sql", body);
        assertThat(response.status()).as(response.body()).isEqualTo(status);
        assertThat(response.json().at("/error/type").asText()).isNotBlank();
        assertThat(response.json().at("/error/reason").asText()).isNotBlank();
    }

    @Test
    void anAbandonedQueryGivesUpItsCut() throws IOException {
        String body = "{\"query\": \"SELECT count(*) FROM parts a, parts b, parts c WHERE a.n + b.n <> c.n\"}";
        int port = Integer.parseInt(cluster.node(0).http().split(":")[1]);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            String request = "POST /_sql HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            awaitLeases(1);
        }
        awaitLeases(0);
    }

    private void awaitLeases(int count) {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> rest.get("/metrics").body().contains("\ncutline_cut_leases " + count + ".0"));
    }
}
