package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What clients see of {@code _reshape}. The fault check has it beside writes and faults. */
class ReshapeTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final String ONE_SHARD = "\"settings\": {\"number_of_shards\": 1}";

    private static LocalCluster cluster;
    private static RestClient rest;

    @BeforeAll
    static void start(@TempDir Path snapshots) {
        cluster = LocalCluster.ofNodes(3)
                .heap("768m")
                .property("cutline.snapshot_root", snapshots.toString())
                .property("tests.knob", "epochs.heeds_clock=0")
                .start();
        rest = cluster.rest(0);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void create(String index, String type) {
        rest.put("/" + index, """
                        {"settings": {"number_of_shards": 2, "number_of_groups": 2}, "aliases": {"%s_alias": {}}, "mappings": {"dynamic": true,
                         "properties": {"n": {"type": "%s"}, "at": {"type": "date"}}}}""".formatted(index, type)).require();
        rest.bulk(
                        "/" + index + "/_bulk",
                        IntStream.range(0, 50)
                                .mapToObj(id -> "{\"index\": {\"_id\": \"%d\"}}\n{\"n\": %d, \"at\": \"2026-01-01\"}\n"
                                        .formatted(id, id))
                                .collect(Collectors.joining()))
                .require();
    }

    /** A starved machine needs a long pause. */
    private static RestClient.Response reshape(String index, String params, String changes) {
        return rest.post("/" + index + "/_reshape" + params, "{\"max_pause\": \"10s\", " + changes + "}");
    }

    private static String retype(String type) {
        return "\"mappings\": {\"properties\": {\"n\": {\"type\": \"" + type + "\"}}}";
    }

    private static JsonNode latest(String query) {
        return rest.post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .require();
    }

    private static JsonNode awaitStatus(String index, Predicate<JsonNode> wanted) {
        return await().atMost(PATIENCE)
                .until(() -> rest.get("/" + index + "/_reshape").json(), wanted);
    }

    @Test
    void changesOfTheMappingAndFirstPagesOfTheFeedOutlastSwitches() {
        create("busy", "integer");
        reshape("busy", "?wait_for_completion", ONE_SHARD).require();
        CompletableFuture<Void> switches = CompletableFuture.runAsync(() -> IntStream.range(0, 8)
                .forEach(turn -> rest.post(
                                "/busy/_reshape/%s?wait_for_completion"
                                        .formatted(turn % 2 == 0 ? "_revert" : "_switch"),
                                "")
                        .require()));
        List<IntConsumer> requests = List.of(
                n -> cluster.rest(1)
                        .put("/busy/_mapping", "{\"properties\": {\"f%d\": {\"type\": \"long\"}}}".formatted(n % 500))
                        .require(),
                n -> cluster.rest(2)
                        .put("/busy/_settings", "{\"index\": {\"gc_deletes\": \"%ds\"}}".formatted(600 + n))
                        .require(),
                _ -> cluster.rest(1).post("/busy/_changes", "{}").require());

        requests.stream()
                .map(request -> Threads.start(() -> IntStream.iterate(0, _ -> !switches.isDone(), n -> n + 1)
                        .forEach(request)))
                .toList()
                .forEach(CompletableFuture::join);

        switches.join();
        assertThat(latest("SELECT count(*), count(f0) FROM busy").get("rows")).hasToString("[[50,0]]");
    }

    @Test
    void documentsKeepTheirVersionsAndTheWayBackKeepsEveryWrite() {
        create("orders", "integer");
        rest.put("/orders/_doc/ext?version=70&version_type=external", "{\"n\": 1}")
                .require();
        rest.delete("/orders/_doc/ext?version=71&version_type=external").require();
        JsonNode before = rest.put("/orders/_doc/7", "{\"n\":  7 }").require();
        String everything = "SELECT _id, \".version\", _source FROM orders_alias ORDER BY 1";
        JsonNode rows = latest(everything).get("rows");
        assertThat(rest.put("/orders/_doc/big", "{\"n\": 5000000000}").status()).isEqualTo(400);

        reshape(
                        "orders",
                        "?wait_for_completion",
                        "\"settings\": {\"number_of_shards\": 7, \"number_of_groups\": 3}, " + retype("long"))
                .require();

        assertThat(latest(everything).get("rows")).isEqualTo(rows);
        assertThat(cluster.rest(1)
                        .get("/orders/_settings")
                        .require()
                        .at("/orders/settings/index/number_of_shards")
                        .asInt())
                .isEqualTo(7);
        assertThat(rest.put("/orders/_doc/ext?version=71&version_type=external", "{}")
                        .status())
                .isEqualTo(409);
        JsonNode after = rest.get("/orders/_doc/7").require();
        assertThat(after.get("_primary_term").asLong())
                .isGreaterThan(before.get("_primary_term").asLong());
        String conditional = "/orders/_doc/7?if_seq_no=%s&if_primary_term=%s";
        assertThat(rest.put(conditional.formatted(after.get("_seq_no"), before.get("_primary_term")), "{}")
                        .status())
                .isEqualTo(409);
        rest.put(conditional.formatted(after.get("_seq_no"), after.get("_primary_term")), "{\"n\": 8, \"fresh\": 3}")
                .require();
        rest.delete("/orders/_doc/8").require();

        rest.put("/orders/_doc/big", "{\"n\": 5000000000}").require();
        assertThat(rest.post("/orders/_reshape/_revert?wait_for_completion", "").body())
                .contains("[big]", "do not fit");
        rest.put("/orders/_doc/big", "{\"n\": 5}").require();
        rows = latest(everything).get("rows");
        awaitStatus("orders", now -> now.path("serving").asText().equals("old"));

        assertThat(latest(everything).get("rows")).isEqualTo(rows);
        assertThat(latest("SELECT sum(fresh) FROM orders").at("/rows/0/0").asInt())
                .isEqualTo(3);
        assertThat(rest.delete("/orders/_reshape")
                        .require()
                        .at("/kept/number_of_shards")
                        .asInt())
                .isEqualTo(2);
        assertThat(rest.get("/orders/_reshape").status()).isEqualTo(404);
        assertThat(rest.put("/orders/_doc/9", "{}").require().get("_version").asInt())
                .isEqualTo(2);
    }

    @Test
    void aMisfitIsNamedAndBlocksTheSwitchAndTheCopyIsHidden() {
        create("codes", "keyword");
        rest.put("/codes/_doc/odd", "{\"n\": \"none\"}").require();
        assertThat(latest("SELECT count(*) FROM codes").at("/rows/0/0").asInt()).isEqualTo(51);

        RestClient.Response refusal =
                reshape("codes", "?wait_for_completion", retype("long") + ", \"keep_old\": \"0s\"");

        assertThat(refusal.status()).isEqualTo(409);
        assertThat(refusal.body()).contains("[odd]");
        assertThat(rest.get("/codes/_reshape").require().at("/misfits/0/_id").asText())
                .isEqualTo("odd");
        assertThat(rest.get("/_cat/reshapes?h=index,serving,misfits").body()).containsPattern("codes +old +1");
        assertThat(reshape("codes", "", retype("long")).status()).isEqualTo(409);
        for (String path : List.of("/_cat/indices", "/_alias", "/_mapping", "/*/_search?size=1000")) {
            assertThat(rest.get(path).body()).as(path).contains("codes").doesNotContain("_reshape");
        }
        assertThat(latest("SELECT table_name FROM information_schema.tables").toString())
                .contains("codes")
                .doesNotContain("_reshape");
        assertThat(rest.sql("SELECT * FROM \"_reshape:codes\"").status()).isEqualTo(404);
        assertThat(rest.post(
                                "/_aliases",
                                "{\"actions\": [{\"add\": {\"index\": \"_reshape:codes\", \"alias\": \"x\"}}]}")
                        .ok())
                .isFalse();
        assertThat(rest.get("/*codes/_count").require().get("count").asInt()).isEqualTo(51);

        rest.delete("/codes/_doc/odd").require();
        awaitStatus("codes", now -> now.path("status").asInt() == 404);
        assertThat(latest("SELECT sum(n) FROM codes").at("/rows/0/0").asInt()).isEqualTo(49 * 25);
    }

    @Test
    void textThatIsAnAmbiguousDateIsAMisfit() {
        rest.put("/times", "{\"mappings\": {\"properties\": {\"n\": {\"type\": \"keyword\"}}}}")
                .require();
        rest.put("/times/_doc/sure", "{\"n\": \"2024-01-06 10:00 UTC\"}").require();
        rest.put("/times/_doc/vague", "{\"n\": \"2024-01-06 10:00 IST\"}").require();

        RestClient.Response refusal = reshape("times", "?wait_for_completion", """
                "mappings": {"properties": {"n": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}}}""");

        assertThat(refusal.body()).contains("1 documents that do not fit", "[vague]");
        rest.put("/times/_doc/vague", "{\"n\": \"2024-01-06 04:30 UTC\"}").require();
        awaitStatus("times", now -> now.path("serving").asText().equals("new"));
        assertThat(latest("SELECT min(n) FROM times").at("/rows/0/0").asText()).startsWith("2024-01-06T04:30");
        rest.delete("/times").require();
    }

    @Test
    void soIsOneThatIsOlderThanItsField() {
        rest.put("/older", "{}").require();
        rest.put("/older/_doc/vague", "{\"n\": \"2024-01-06 10:00 IST\"}").require();
        rest.put("/older/_mapping", """
                        {"properties": {"n": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}}}""").require();

        assertThat(reshape("older", "?wait_for_completion", ONE_SHARD).body())
                .contains("1 documents that do not fit", "[vague]");
        rest.delete("/older").require();
    }

    @Test
    void aValueThatWouldChangeIsAMisfitUnlessThatIsAskedFor() {
        rest.put("/seconds", """
                        {"mappings": {"properties": {"n": {"type": "date", "format": "epoch_second"}}}}""").require();
        rest.put("/seconds/_doc/1", "{\"n\": 1704067200}").require();

        assertThat(reshape("seconds", "?wait_for_completion", retype("date_nanos"))
                        .body())
                .contains("[1]", "would change", "[format]");

        rest.delete("/seconds/_reshape").require();
        reshape("seconds", "?wait_for_completion", """
                "mappings": {"properties": {"n": {"type": "date_nanos", "format": null}}}""").require();
        assertThat(latest("SELECT n FROM seconds").at("/rows/0/0").asText()).startsWith("1970-01-20");
        rest.delete("/seconds").require();
    }

    @Test
    void aCopyNeverComesBeforeItsFields() {
        create("late", "long");
        reshape("late", "?wait_for_completion", ONE_SHARD + ", \"switch\": \"manual\"")
                .require();
        rest.put("/late/_doc/new", "{\"price\": \"19.99\"}").require();
        awaitStatus("late", now -> now.path("copied").asInt() == 51);
        rest.put("/late/_mapping", """
                        {"properties": {"price": {"type": "text", "fields": {"whole": {"type": "long"}}}}}""").require();

        rest.post("/late/_reshape/_switch?wait_for_completion", "").require();

        String query = "SELECT count(\"price.whole\") FROM late";
        assertThat(rest.post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                        .body())
                .contains("42804", "[new]");
        rest.delete("/late").require();
    }

    @Test
    void aRevertThatIsCalledOffLetsTheOldIndexGo() {
        create("kept", "integer");
        reshape("kept", "?wait_for_completion", retype("long")).require();
        rest.put("/kept/_doc/big", "{\"n\": 5000000000}").require();
        assertThat(rest.post("/kept/_reshape/_revert?wait_for_completion", "").body())
                .contains("do not fit");

        rest.post("/kept/_reshape/_switch", "").require();

        awaitStatus("kept", now -> now.path("stage").asText().equals("keeping"));
        rest.delete("/kept").require();
    }

    @Test
    void aTransactionAndANamedCutGoOnReadingTheOldIndex() throws SQLException {
        create("held", "long");
        rest.put("/_cuts/before", "{\"indices\": [\"held\"]}").require();
        reshape("held", "?wait_for_completion", retype("double") + ", \"switch\": \"manual\", \"keep_old\": \"0s\"")
                .require();
        String query = "SELECT count(*) || ' ' || max(_shard) || ' ' || max(n) / 2 FROM held";
        try (Connection connection = cluster.nodes().get(1).connect();
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.freshness = latest");
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(one(statement, query)).isEqualTo("50 1 24");

            rest.post("/held/_reshape/_switch?wait_for_completion", "").require();
            rest.delete("/held/_doc/0").require();

            assertThat(one(statement, query)).isEqualTo("50 1 24");
            assertThat(one(statement, query + "_alias")).isEqualTo("50 1 24");
            statement.execute("COMMIT");
            assertThat(one(statement, query)).isEqualTo("49 1 24.5");
            statement.execute("SET cutline.cut = before");
            assertThat(one(statement, query)).isEqualTo("50 1 24");
        }
        assertThat(rest.get("/hel*/_search?cut=before")
                        .require()
                        .at("/hits/total/value")
                        .asInt())
                .isEqualTo(50);
        assertThat(rest.delete("/held/_reshape").body()).contains("named cuts");
        rest.delete("/_cuts/before").require();
        awaitStatus("held", now -> now.path("status").asInt() == 404);
    }

    @Test
    void anAcceptedLossKeepsTheHiddenIndexWhichCanBeAdopted() {
        create("lossy", "long");
        String old = rest.get("/lossy/_settings")
                .require()
                .at("/lossy/settings/index/uuid")
                .asText();
        reshape("lossy", "?wait_for_completion", retype("double")).require();
        cluster.awaitGreen();

        rest.post("/lossy/_accept_data_loss", "").require();

        assertThat(rest.get("/lossy/_reshape").require().get("stage").asText()).isEqualTo("stopped");
        assertThat(rest.post("/lossy/_reshape/_revert", "").status()).isEqualTo(409);
        assertThat(rest.delete("/lossy/_reshape").body()).contains("force=true");
        rest.delete("/lossy/_reshape?force=true").require();
        rest.put("/lossy/_doc/1", "{}").require();
        await().atMost(PATIENCE)
                .until(() -> rest.get("/_adopt")
                        .require()
                        .get("indices")
                        .valueStream()
                        .anyMatch(index -> index.get("uuid").asText().equals(old)
                                && index.get("replicas").size() == 6));
        String adoption = "/_adopt/lossy-" + old + "?as=former&wait_for_completion";
        assertThat(rest.post(adoption, "").body()).contains("by a reshape");
        rest.post(adoption + "&accept_data_loss", "").require();
        // Its shards were sealed when they were set aside.
        assertThat(rest.put("/former/_doc/1", "{}").require().get("_version").asInt())
                .isEqualTo(2);
        assertThat(rest.get("/former/_count").require().get("count").asInt()).isEqualTo(50);
    }

    @Test
    void aReshapeUsesNoTermThatAnAdoptedIndexHasBroughtAlong() {
        rest.put("/first", "{}").require();
        rest.put("/first/_doc/1", "{}").require();
        String uuid = reshapeAboveEveryFirstEpoch("first");
        cluster.awaitGreen();
        rest.delete("/first").require();
        await().atMost(PATIENCE)
                .until(() -> rest.get("/_adopt")
                        .require()
                        .get("indices")
                        .valueStream()
                        .anyMatch(index -> index.get("uuid").asText().equals(uuid)
                                && index.get("replicas").size() == 3));
        rest.post("/_adopt/first-" + uuid + "?as=second&wait_for_completion", "")
                .require();
        JsonNode stale = rest.get("/second/_doc/1").require();
        rest.put("/second/_doc/1", "{\"n\": 2}").require();

        reshape("second", "?wait_for_completion", ONE_SHARD).require();

        String conditional = "/second/_doc/1?if_seq_no=%s&if_primary_term=%s"
                .formatted(stale.get("_seq_no"), stale.get("_primary_term"));
        assertThat(rest.put(conditional, "{}").status()).isEqualTo(409);
        assertThat(termOf("second")).isGreaterThan(stale.get("_primary_term").asLong());
        rest.delete("/second").require();
    }

    /** Through a snapshot of a restored index too, which has never been in its origin's epoch. */
    @Test
    void norOneThatARestoredIndexHas() {
        rest.put("/_snapshot/terms", "{\"type\": \"fs\", \"settings\": {\"location\": \"terms\"}}")
                .require();
        rest.put("/saved", "{}").require();
        rest.put("/saved/_doc/1", "{}").require();
        reshapeAboveEveryFirstEpoch("saved");
        long before = termOf("saved");
        for (String snapshot : List.of("/_snapshot/terms/one", "/_snapshot/terms/two")) {
            rest.put(snapshot + "?wait_for_completion=true", "{\"indices\": \"saved\"}")
                    .require();
            rest.delete("/saved").require();
            rest.post(snapshot + "/_restore?wait_for_completion=true", "{}").require();
        }

        reshape("saved", "?wait_for_completion", ONE_SHARD).require();

        assertThat(termOf("saved")).isGreaterThan(before);
        rest.delete("/saved").require();
    }

    @Test
    void anIndexThatTakesAnothersPlaceUsesNoneOfItsTerms() {
        String snapshot = "/_snapshot/places/one";
        rest.put("/_snapshot/places", "{\"type\": \"fs\", \"settings\": {\"location\": \"places\"}}")
                .require();
        rest.put("/place", "{}").require();
        JsonNode stale = rest.put("/place/_doc/1", "{}").require();
        rest.put(snapshot + "?wait_for_completion=true", "{\"indices\": \"place\"}")
                .require();

        rest.delete("/place").require();
        rest.put("/place", "{}").require();
        rest.put("/place/_doc/1", "{}").require();
        String conditional = "/place/_doc/1?if_seq_no=%s&if_primary_term=%s"
                .formatted(stale.get("_seq_no"), stale.get("_primary_term"));
        assertThat(rest.put(conditional, "{}").status()).isEqualTo(409);
        long remade = termOf("place");
        assertThat(remade).isGreaterThan(stale.get("_primary_term").asLong());

        rest.delete("/place").require();
        rest.post(snapshot + "/_restore?wait_for_completion=true", "{}").require();
        // That very version is back.
        rest.put(conditional, "{}").require();
        assertThat(termOf("place")).isGreaterThan(remade);
        rest.delete("/place").require();
    }

    /** With the clock set back, each takes 1,000 to 1,999 epochs. Gives the new index's uuid. */
    private static String reshapeAboveEveryFirstEpoch(String index) {
        reshape(index, "?wait_for_completion", ONE_SHARD).require();
        rest.delete("/" + index + "/_reshape").require();
        return reshape(index, "?wait_for_completion", ONE_SHARD)
                .require()
                .get("uuid")
                .asText();
    }

    private static long termOf(String index) {
        return rest.get("/" + index + "/_doc/1").require().get("_primary_term").asLong();
    }

    private static String one(Statement statement, String query) throws SQLException {
        try (ResultSet rows = statement.executeQuery(query)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }

    @Test
    void whatCannotBeDoneIsRefusedAtOnceAndADeletionTakesBoth() {
        create("gone", "long");
        rest.sql("CREATE VIEW total AS SELECT sum(n) FROM gone").require();
        Map<String, String> refusals = Map.of(
                retype("keyword"),
                "view \\\"total\\\"",
                retype("nested"),
                "nested",
                "\"mappings\": {\"properties\": {\"m\": {\"type\": \"long\"}}}",
                "no field [m]",
                "\"settings\": {\"number_of_replicas\": 0}",
                "number_of_replicas",
                "\"settings\": {\"number_of_groups\": 3}",
                "number_of_groups",
                "\"settings\": {}",
                "needs [settings]");
        refusals.forEach((changes, reason) ->
                assertThat(reshape("gone", "", changes).body()).contains(reason));
        rest.put("/gone/_mapping", "{\"properties\": {\"n\": {\"type\": \"long\", \"ignore_malformed\": true}}}")
                .require();
        assertThat(reshape("gone", "?dry_run", retype("long")).body()).contains("cannot lose only that");
        String more = "\"settings\": {\"number_of_shards\": 3}, \"switch\": \"manual\"";
        assertThat(reshape("gone_alias", "", more).body()).contains("is an alias");
        assertThat(reshape("gone", "?dry_run", more)
                        .require()
                        .get("number_of_shards")
                        .asInt())
                .isEqualTo(3);
        assertThat(rest.get("/gone/_reshape").status()).isEqualTo(404);

        reshape("gone", "?wait_for_completion", more).require();
        rest.delete("/gone").require();

        assertThat(rest.get("/_cat/shards").body()).doesNotContain("gone");
    }
}
