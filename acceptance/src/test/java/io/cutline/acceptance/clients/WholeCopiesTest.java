package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a cluster answers, it answers the same once it has been emptied, and restored from a backup or a snapshot. */
class WholeCopiesTest {
    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static RestClient rest;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.ofNodes(1)
                .heap("768m")
                .property("cutline.snapshot_root", root.toString())
                .start();
        rest = cluster.rest(0);
        send("PUT /_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void empty() {
        column("SELECT view_name FROM cutline.views ORDER BY number DESC").forEach(view -> sql("DROP VIEW " + view));
        indices().forEach(index -> rest.delete("/" + index).require());
    }

    @Test
    void randomMappingsDocumentsAndViews() throws IOException {
        int first = Integer.getInteger("cutline.seed", 0);
        for (int seed = first; seed < first + Integer.getInteger("cutline.seeds", 3); seed++) {
            new RandomIndex(rest, "seed" + seed, seed).make();
        }
        assertBothCopiesAreWhole();
        assertThat(column("SELECT _id FROM seed" + first)).isNotEmpty();
    }

    @Test
    void aViewOfConstantsAndOneWhoseAliasHasMoved() throws IOException {
        send("PUT /first", "{'aliases': {'orders': {}}, 'mappings': {'dynamic': true}}");
        send("PUT /first/_doc/1", "{'amount': 1, 'gone': 1, 'changed': '2024-01-01'}");
        sql("CREATE VIEW amounts AS SELECT amount FROM orders");
        sql("CREATE VIEW rates AS SELECT 1.1 AS rate");
        send("DELETE /first", "");
        send("PUT /second", "{'aliases': {'orders': {}}, 'mappings': {'dynamic': true}}");
        send("PUT /second/_doc/1", "{'changed': true, 'amount': 7}");

        assertBothCopiesAreWhole();
    }

    @Test
    void aViewWhoseIndexIsGoneSpoilsNoCopyOfAnother() throws IOException {
        send("PUT /kept", "{}");
        send("PUT /gone", "{}");
        sql("CREATE VIEW orphan AS SELECT _id FROM gone");
        sql("CREATE VIEW over_orphan AS SELECT * FROM orphan");
        sql("CREATE VIEW rates AS SELECT 1.1 AS rate");
        send("DELETE /gone", "");

        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        tool(cluster.node(0).http(), "restore", List.of()).require();

        assertThat(column("SELECT view_name FROM cutline.views")).containsExactly("rates");
    }

    @Test
    void aStoredDateThatWouldBeRefusedAsAmbiguous() throws IOException {
        send("PUT /twice", "{}");
        send("PUT /twice/_doc/1", "{'at': '2024-11-03T01:30[America/New_York]'}");
        send("PUT /twice/_mapping", "{'properties': {'at': {'type': 'date'}}}");

        assertBothCopiesAreWhole();

        assertThat(column("SELECT at FROM twice")).containsExactly("2024-11-03T05:30:00Z");
    }

    @Test
    void aGuessThatAFieldHadAcceptedIsStillReadBesideAnotherFieldsMisfit() throws IOException {
        fillWithAGuess("{'at': {'type': 'date'}}");
        send("PUT /guessed/_mapping", "{'properties': {'note': {'type': 'date'}}}");

        backUpAndRestore();

        assertThat(rest.sql("SELECT at FROM guessed").body()).contains("2024-11-03T05:30:00Z");
        assertThat(rest.sql("SELECT note FROM guessed").body()).contains("42804");
    }

    /** A backup takes the NULL for a sign that the document is older than that field, and so than all later ones. */
    @Test
    void expectedToFailSoItIsBesideATextThatIsTooLongForAnEarlierField() throws IOException {
        fillWithAGuess("{'note': {'type': 'keyword', 'ignore_above': 2}, 'at': {'type': 'date'}}");

        backUpAndRestore();

        assertThat(rest.sql("SELECT at FROM guessed").body()).contains("42804", "the date is ambiguous");
    }

    /** Only a copy, such as a restore's, can bring one to a field that exists. */
    private static void fillWithAGuess(String fields) {
        String unfinished = "{'mappings': {'_meta': {'cutline_restore': 'unfinished'}, 'properties': " + fields + "}}";
        String key = "?restore_key="
                + rest.put("/guessed", unfinished.replace('\'', '"'))
                        .require()
                        .required("restore_key")
                        .asText();
        send("PUT /guessed/_create/1" + key, "{'at': '2024-11-03T01:30[America/New_York]', 'note': 'unknown'}");
        send("PUT /guessed/_mapping" + key, "{'_meta': {}}");
    }

    private void backUpAndRestore() throws IOException {
        Visibility.awaitBy(() -> rest.post("/_refresh", ""));
        assertThat(rest.sql("SELECT at FROM guessed").body()).contains("2024-11-03T05:30:00Z");
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        tool(cluster.node(0).http(), "restore", List.of()).require();
    }

    @Test
    void aSnapshotThatMayYetSucceedIsNotListedAsFailed() throws IOException {
        send("PUT /plain", "{}");
        send("PUT /_snapshot/full", "{'type': 'fs', 'settings': {'location': 'full'}}");
        send("PUT /_snapshot/full/s?wait_for_completion", "{}");
        String id =
                rest.get("/_snapshot/full/s").require().at("/snapshots/0/uuid").asText();
        Path outcome = root.resolve("full/data").resolve(id).resolve("ended");
        // As if its maker had got no further than its proposal.
        Files.move(
                outcome,
                outcome.resolveSibling(Hashing.sha256()
                        .hashString("proposal", StandardCharsets.UTF_8)
                        .toString()));

        send("PUT /_snapshot/full", "{'type': 'fs', 'settings': {'location': 'full', 'readonly': true}}");

        assertThat(rest.get("/_snapshot/full/s")
                        .require()
                        .at("/snapshots/0/state")
                        .asText())
                .isEqualTo("IN_PROGRESS");
    }

    @Test
    void aDocumentThatALaterFieldWouldRefuseForItsTwoNulls() throws IOException {
        send("PUT /nulls", "{}");
        send("PUT /nulls/_doc/1", "{'o': {'x': null}, 'o.x': null}");
        send("PUT /nulls/_mapping", "{'properties': {'o.x': {'type': 'long', 'null_value': 5}}}");

        assertBothCopiesAreWhole();
    }

    @Test
    void whatIsDefinedJustBeforeABackupsCut() throws IOException {
        send("PUT /events", "{'aliases': {'current': {}}, 'mappings': {'dynamic': true}}");
        send("PUT /next", "{}");
        AtomicBoolean changed = new AtomicBoolean();
        try (var proxy = new Interceptor(rest, (request, node) -> {
            if (request.contains("/_tombstones/") && !changed.getAndSet(true)) {
                send("PUT /events/_doc/1", "{'z': 7, 'a': 8}");
                send("DELETE /events/_alias/current", "");
                send("PUT /next/_alias/current", "{}");
                sql("CREATE VIEW late AS SELECT z FROM events");
            }
            return node.get();
        })) {
            tool(proxy.address(), "backup", indices()).require();
        }

        assertBackupRestores(answers());
        assertThat(column("SELECT z FROM late")).containsExactly("7");
    }

    @Test
    void anAliasThatMovesAsABackupTakesItsCut() throws IOException {
        send("PUT /old", "{'aliases': {'current': {}}}");
        send("PUT /next", "{}");
        AtomicBoolean changed = new AtomicBoolean();
        try (var proxy = new Interceptor(rest, (request, node) -> {
            RestClient.Response response = node.get();
            if (request.equals("GET /_alias") && !changed.getAndSet(true)) {
                send("DELETE /old/_alias/current", "");
                send("PUT /next/_alias/current", "{}");
                send("PUT /current/_doc/1", "{}");
            }
            return response;
        })) {
            tool(proxy.address(), "backup", indices()).require();
        }

        assertBackupRestores(answers());
        assertThat(column("SELECT _id FROM \"current\"")).containsExactly("1");
    }

    @Test
    void aRestoreLeavesAnAliasToWhoeverTookItJustBefore() throws IOException {
        send("PUT /old", "{'aliases': {'current': {}}}");
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();

        try (var proxy = new Interceptor(rest, (request, node) -> {
            if (request.startsWith("POST /_aliases")) {
                send("PUT /rival", "{'aliases': {'current': {}}}");
            }
            return node.get();
        })) {
            Program restore = tool(proxy.address(), "restore", List.of());
            assertThat(restore.output()).contains("did not get its alias current back");
            assertThat(restore.exitCode()).isEqualTo(1);
        }

        assertThat(rest.get("/_alias/current").require().fieldNames())
                .toIterable()
                .containsExactly("rival");
    }

    @Test
    void theIndexOfARestoreThatHasStoppedAnswersNothing() throws IOException {
        send("PUT /half", "{}");
        send("PUT /half/_doc/1", "{'n': 'unfit'}");
        send("PUT /half/_mapping", "{'properties': {'n': {'type': 'long'}}}");
        send("PUT /half/_doc/2", "{'n': 2}");
        Map<String, Object> before = answers();
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        AtomicBoolean begun = new AtomicBoolean();
        try (var proxy = new Interceptor(
                rest,
                (request, node) -> request.startsWith("POST /_bulk") && begun.getAndSet(true)
                        ? new RestClient.Response(403, "{}")
                        : node.get())) {
            assertThat(tool(proxy.address(), "restore", List.of()).exitCode()).isNotZero();
        }

        assertThat(List.of(
                        rest.sql("SELECT count(*) FROM half"),
                        rest.get("/half/_search"),
                        rest.get("/half/_count"),
                        rest.get("/half/_doc/2"),
                        rest.put("/_cuts/early", "{\"indices\": [\"half\"]}"),
                        rest.get("/_cluster/health")))
                .allSatisfy(response -> assertThat(response.body()).contains("has only part of a backup"));
        assertThat(rest.get("/_cat/indices?h=index").body()).isEqualTo("half\n");
        assertBackupRestores(before);
    }

    @Test
    void aRestoreThatStopsAtItsTombstonesLeavesNothingToRead() throws IOException {
        send("PUT /buried", "{'settings': {'gc_deletes': '1h'}}");
        send("PUT /buried/_doc/1", "{}");
        send("DELETE /buried/_doc/1", "");
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        try (var proxy = new Interceptor(
                rest,
                (request, node) ->
                        request.startsWith("POST /_bulk") ? new RestClient.Response(403, "{}") : node.get())) {
            assertThat(tool(proxy.address(), "restore", List.of()).exitCode()).isNotZero();
        }

        assertThat(rest.get("/buried/_count").status()).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreWritesToNoLaterIndexOfItsName(boolean isMadeAgain) throws IOException {
        send(
                "PUT /_index_template/logs",
                "{'index_patterns': ['logs-*'], 'template': {'settings': {'number_of_replicas': 0}}}");
        send("PUT /logs-1/_doc/1", "{}");
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        try (var proxy = new Interceptor(rest, (request, node) -> {
            if (request.startsWith("POST /_bulk")) {
                send("DELETE /logs-1", "");
                if (isMadeAgain) {
                    send("PUT /logs-1", "{}");
                }
            }
            return node.get();
        })) {
            assertThat(tool(proxy.address(), "restore", List.of()).exitCode()).isNotZero();
        } finally {
            send("DELETE /_index_template/logs", "");
        }

        assertThat(rest.get("/logs-1/_doc/1").status()).isEqualTo(404);
        assertThat(rest.get("/logs-1").ok()).isEqualTo(isMadeAgain);
    }

    @Test
    void aRestoreThatStartsAgainHasConfirmedNobodysWrite() throws IOException {
        send("PUT /again", "{}");
        send("PUT /again/_doc/1", "{'lines': 'none'}");
        send("PUT /again/_mapping", "{'properties': {'lines': {'type': 'nested'}}}");
        tool(cluster.node(0).http(), "backup", indices()).require();
        empty();
        List<Integer> statuses = new CopyOnWriteArrayList<>();
        try (var proxy = new Interceptor(rest, (request, node) -> {
            if (request.startsWith("DELETE /again")) {
                statuses.add(rest.put("/again/_doc/live", "{}").status());
            }
            return node.get();
        })) {
            tool(proxy.address(), "restore", List.of()).require();
        }

        assertThat(statuses).containsExactly(503);
        send("PUT /again/_doc/live", "{}");
    }

    private void assertBothCopiesAreWhole() throws IOException {
        Map<String, Object> before = answers();
        send("PUT /_snapshot/r/s?wait_for_completion", "{}");
        try {
            tool(cluster.node(0).http(), "backup", indices()).require();
            assertBackupRestores(before);
            empty();
            send("POST /_snapshot/r/s/_restore?wait_for_completion", "{}");
            assertAnswers("snapshot", before);
        } finally {
            send("DELETE /_snapshot/r/s", "");
        }
    }

    private void assertBackupRestores(Map<String, Object> before) throws IOException {
        empty();
        assertAnswers(tool(cluster.node(0).http(), "restore", List.of()).require(), before);
    }

    private static void assertAnswers(String copy, Map<String, Object> before) {
        Map<String, Object> after = answers();
        before.forEach((what, answer) ->
                assertThat(after.get(what)).as("%s after: %s", what, copy).isEqualTo(answer));
        assertThat(after).hasSameSizeAs(before);
    }

    private static Map<String, Object> answers() {
        Visibility.awaitBy(() -> rest.post("/_refresh", ""));
        Map<String, Object> answers = new TreeMap<>();
        List<String> queries = new ArrayList<>(List.of("SELECT statement FROM cutline.views"));
        for (String index : indices()) {
            JsonNode description = rest.get("/" + index).require().path(index);
            ((ObjectNode) description.at("/settings/index")).remove("uuid");
            answers.put(index, description);
            queries.add("SELECT _id, \".version\", _source FROM \"" + index + '"');
        }
        column("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")
                .forEach(table -> queries.add("SELECT 1, * FROM \"" + table + '"'));
        for (String query : queries) {
            JsonNode answer = sql(query);
            answers.put(
                    query,
                    List.of(
                            answer.path("columns"),
                            answer.path("rows")
                                    .valueStream()
                                    .map(JsonNode::toString)
                                    .sorted()
                                    .toList()));
        }
        return answers;
    }

    private static List<String> indices() {
        return rest.get("/_alias")
                .require()
                .propertyStream()
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<String> column(String query) {
        return sql(query)
                .path("rows")
                .valueStream()
                .map(row -> row.get(0).asText())
                .toList();
    }

    /** With NULL for the values that do not fit, so that the rest of their columns is compared too. */
    private static JsonNode sql(String query) {
        Map<String, Boolean> settings = Map.of("cutline.ignore_malformed", true);
        return rest.post("/_sql", Json.write(Map.of("query", query, "explain_cut", true, "settings", settings)))
                .require();
    }

    private static void send(String request, String body) {
        String[] parts = request.split(" ", 2);
        rest.send(parts[0], parts[1], body.replace('\'', '"')).require();
    }

    private Program tool(String http, String command, List<String> indices) throws IOException {
        Stream<String> start = Stream.of(
                Program.HOME.resolve("bin/cutline").toString(),
                command,
                "--http=" + http,
                "--sql=" + cluster.node(0).sql(),
                dir.resolve("backup").toString());
        return Program.run(Map.of(), Stream.concat(start, indices.stream()).toArray(String[]::new));
    }
}
