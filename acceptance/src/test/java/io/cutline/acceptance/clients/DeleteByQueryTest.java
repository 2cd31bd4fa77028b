package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class DeleteByQueryTest {
    private static final String OLD = json("{'query': {'range': {'n': {'lt': 250}}}}");

    private final RestClient rest;

    DeleteByQueryTest(LocalCluster cluster) {
        rest = cluster.rest(0);
    }

    /** 300 documents, numbered from 0. */
    private void create(String index) {
        rest.put(
                        "/" + index,
                        json(
                                "{'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'n': {'type': 'long'}}}}"))
                .require();
        bulk(index, "{'index': {'_id': '%1$d'}}\n{'n': %1$d}\n");
    }

    private JsonNode bulk(String index, String item) {
        return rest.post(
                        "/" + index + "/_bulk",
                        json(IntStream.range(0, 300).mapToObj(item::formatted).collect(Collectors.joining())))
                .require();
    }

    private long count(String index) {
        return rest.get("/" + index + "/_count").require().get("count").asLong();
    }

    /** Returns once the first batch has been deleted. */
    private CompletableFuture<RestClient.Response> begin(String index, String params) {
        create(index);
        var reply = CompletableFuture.supplyAsync(
                () -> rest.post("/" + index + "/_delete_by_query?" + params, OLD), Thread::startVirtualThread);
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .until(() -> count(index) < 300);
        return reply;
    }

    @Test
    void deletesWhatHasBeenAcknowledgedAndSaysSo() {
        create("expiry-1");
        create("expiry-2");
        assertThat(rest.post("/expiry-*/_delete_by_query", "{}").status()).isEqualTo(400);
        assertThat(rest.post("/expiry-*/_delete_by_query?wait_for_completion=false", OLD)
                        .status())
                .isEqualTo(400);
        assertThat(rest.post("/expiry-*/_delete_by_query?max_docs=130&scroll_size=100", OLD)
                        .require()
                        .get("deleted")
                        .asInt())
                .isEqualTo(130);
        JsonNode report = rest.post("/expiry-*/_delete_by_query?scroll_size=100&refresh=true", OLD)
                .require();
        assertThat(Stream.of("total", "deleted", "version_conflicts")
                        .map(key -> report.get(key).asInt()))
                .containsExactly(370, 370, 0);
        assertThat(count("expiry-*")).isEqualTo(100);
        assertThat(rest.post("/expiry-*/_count", OLD).require().get("count").asInt())
                .isZero();
    }

    @Test
    void aFieldThatOneIndexKeepsUnmappedIsNotTakenToBeMissing() {
        create("partly-1");
        rest.put("/partly-2", "{}").require();
        rest.put("/partly-2/_doc/1", json("{'n': 1}")).require();
        RestClient.Response refused = rest.post(
                "/partly-*/_delete_by_query", json("{'query': {'bool': {'must_not': {'exists': {'field': 'n'}}}}}"));
        assertThat(refused.body()).contains("[n] is not mapped in [partly-2]");
        assertThat(count("partly-*")).isEqualTo(301);
    }

    private RestClient.Response deleteAllBut(String indices, String query) {
        return rest.post("/" + indices + "/_delete_by_query", json("{'query': {'bool': {'must_not': " + query + "}}}"));
    }

    @Test
    void aDocumentIsNotTakenToLackWhatOnlyItsSourceHas() {
        rest.put(
                        "/held",
                        json("{'mappings': {'properties': {'hold.by': {'type': 'keyword'}, 'from': {'type': 'ip'}}}}"))
                .require();
        rest.put("/held/_doc/1", json("{'hold': {'until': 2030}, 'keep': true, 'from': '2001:DB8:0::1'}"))
                .require();
        assertThat(deleteAllBut("held", "{'exists': {'field': 'hold'}}").body()).contains("unmapped fields");
        assertThat(deleteAllBut("held", "{'term': {'from': '2001:db8::1'}}").body())
                .contains("IPv6");
        rest.put("/held/_mapping", json("{'dynamic': 'strict'}")).require();
        assertThat(deleteAllBut("held", "{'term': {'keep': true}}").body()).contains("[keep] is not mapped");
        assertThat(count("held")).isOne();
    }

    @Test
    void anIndexIsSparedByAnyOfItsNames() {
        create("spared-1");
        rest.post("/_aliases", json("{'actions': [{'add': {'index': 'spared-1', 'alias': 'spared-today'}}]}"))
                .require();
        for (String name : List.of("spared-today", "spared-to*")) {
            rest.post("/spared-*,-" + name + "/_delete_by_query", OLD).require();
        }
        deleteAllBut("spared-*", "{'term': {'_index': 'spared-today'}}").require();
        deleteAllBut("spared-*", "{'terms': {'_index': ['other', 'spared-today']}}")
                .require();
        deleteAllBut("spared-*", "{'prefix': {'_index': 'spared-to'}}").require();
        assertThat(deleteAllBut("spared-*", "{'term': {'_index': 'spared-*'}}").body())
                .contains("[wildcard]");
        assertThat(count("spared-1")).isEqualTo(300);
        deleteAllBut("spared-*", "{'wildcard': {'_index': '*-yesterday'}}").require();
        assertThat(count("spared-1")).isZero();
    }

    @Test
    void aConflictStopsItAndSaysHowFarItGot() {
        create("contested");
        String cut = rest.post("/contested/_count?freshness=latest", OLD)
                .require()
                .at("/cut/id")
                .asText();
        rest.put("/contested/_doc/7", json("{'n': 7}")).require();
        RestClient.Response stopped = rest.post("/contested/_delete_by_query?cut=" + cut, OLD);
        assertThat(stopped.status()).isEqualTo(409);
        assertThat(stopped.json().get("deleted").asInt()).isEqualTo(249);
        assertThat(stopped.json().at("/failures/0/id").asText()).isEqualTo("7");
        assertThat(count("contested")).isEqualTo(51);
    }

    /** Whichever of an update and a delete comes first wins, so this holds however the two interleave. */
    @Test
    void aDocumentThatHasChangedSinceTheCutStays() {
        var reply = begin("renewed", "conflicts=proceed&scroll_size=5&requests_per_second=100");
        int renewed = bulk("renewed", "{'update': {'_id': '%d'}}\n{'doc': {'n': 1000}}\n")
                .findValues("result")
                .size();
        JsonNode report = reply.join().require();
        assertThat(count("renewed")).isEqualTo(renewed);
        assertThat(report.get("deleted").asInt()).isEqualTo(300 - renewed);
        assertThat(report.get("version_conflicts").asInt()).isEqualTo(renewed - 50);
    }

    /** With 200, the query has given its last row by then. */
    @ParameterizedTest
    @ValueSource(ints = {10, 200})
    void oneThatIsCancelledSaysHowFarItGot(int batch) {
        String index = "halted" + batch;
        var reply = begin(index, "requests_per_second=0.01&scroll_size=" + batch);
        JsonNode running = rest.get("/_cat/queries?format=json")
                .require()
                .valueStream()
                .filter(query -> query.get("sql").asText().contains(index))
                .findAny()
                .orElseThrow();
        rest.post("/_queries/" + running.get("id").asText() + "/_cancel", "").require();
        assertThat(reply.join().status()).isEqualTo(503);
        assertThat(reply.join().body()).contains("stopped after deleting " + batch + " documents");
        assertThat(count(index)).isEqualTo(300 - batch);
    }
}
