package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Snapshots of real nodes. A repository whose rate is very low holds a copy still, so that a fault is sure to fall within it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SnapshotTest {
    private static final int ORDERS = 3000;
    private static final String WAIT = "?wait_for_completion=true";
    private static final String SLOW = "16kb";
    private static final String FAST = "0";
    private static final String BOTH = "{'indices': 'orders,suppliers'}";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path root;

    private LocalCluster cluster;

    @BeforeAll
    void start() {
        cluster = nodes(3);
        send("PUT /orders", """
                {'settings': {'number_of_shards': 4}, 'aliases': {'sales': {}}, 'mappings': {'properties': {
                  'supplier': {'type': 'keyword'}, 'lines': {'type': 'nested', 'properties': {'cents': {'type': 'long'}}}}}}""").require();
        send("PUT /suppliers", "{'mappings': {'properties': {'country': {'type': 'keyword'}}}}")
                .require();
        for (int n = 0; n < 10; n++) {
            send("PUT /suppliers/_doc/s" + n, "{'country': 'c%d'}".formatted(n % 3))
                    .require();
        }
        writeOrders(new Random(1), IntStream.range(0, ORDERS));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private static LocalCluster nodes(int count) {
        return LocalCluster.ofNodes(count)
                .heap("768m")
                .property("cutline.snapshot_root", root.toString())
                .start();
    }

    @Test
    void aSnapshotUnderWritesRestoresItsCutOnAnotherCluster() {
        register("under-writes", SLOW);
        send("PUT /orders/_doc/kept?version=500&version_type=external", "{}").require();
        send("PUT /orders/_doc/gone?version=5&version_type=external", "{}").require();
        send("DELETE /orders/_doc/gone?version=500&version_type=external", "").require();
        send("PUT /_index_template/daily", "{'index_patterns': 'daily-*'}").require();
        send("POST /_sql", "{'query': 'CREATE VIEW countries AS SELECT DISTINCT country FROM suppliers'}")
                .require();
        AtomicBoolean over = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (Random random = new Random(2); !over.get(); ) {
                        writeOrders(random, random.ints(10, 0, ORDERS));
                    }
                },
                Thread::startVirtualThread);
        JsonNode atCut;
        try {
            send("PUT /_snapshot/under-writes/one", BOTH).require();
            atCut = join(
                    cluster.rest(0),
                    "",
                    "'cut': " + snapshot("under-writes/one").at("/cut/id"));
            register("under-writes", FAST);
            assertThat(ended("under-writes/one").path("state").asText()).isEqualTo("SUCCESS");
        } finally {
            over.set(true);
            writer.join();
        }

        try (LocalCluster other = nodes(1)) {
            RestClient rest = other.rest(0);
            send(
                            rest,
                            "PUT /_snapshot/theirs",
                            "{'type': 'fs', 'settings': {'location': 'under-writes', 'readonly': true}}")
                    .require();
            assertThat(send(rest, "DELETE /_snapshot/theirs/one", "").body()).contains("is read-only");
            send(rest, "POST /_snapshot/theirs/one/_restore" + WAIT, "{'include_global_state': true}")
                    .require();
            assertThat(join(rest, "", "'freshness': 'latest'")).hasSize(3).isEqualTo(atCut);
            for (String id : List.of("kept", "gone")) {
                assertThat(send(rest, "PUT /sales/_doc/" + id + "?version=400&version_type=external", "{}")
                                .status())
                        .isEqualTo(409);
                send(rest, "PUT /sales/_doc/" + id + "?version=501&version_type=external", "{}")
                        .require();
            }
            rest.get("/_index_template/daily").require();
            assertThat(rest.sql("SELECT * FROM countries").require().path("rows"))
                    .hasSize(3);
        }
    }

    @Test
    void inS3ASecondSnapshotSendsLittleAndOutlivesTheFirst(@TempDir Path folder) throws IOException {
        needs(Program.isInstalled("weed"), "SeaweedFS");
        try (SeaweedFs s3 = new SeaweedFs(folder)) {
            s3.registerAt(cluster.rest(0), "/_snapshot/s3");
            Response refused = send("PUT /_snapshot/wrong", s3.repository("not-" + SeaweedFs.SECRET_KEY));
            assertThat(refused.body()).contains("403");
            send("PUT /_snapshot/s3/first" + WAIT, BOTH).require();
            writeOrders(new Random(3), IntStream.range(0, 10));
            send("PUT /_snapshot/s3/second" + WAIT, BOTH).require();
            JsonNode stats = snapshot("s3/second/_status").path("stats");
            assertThat(stats.at("/incremental/file_count").asLong())
                    .isPositive()
                    .isLessThan(stats.at("/total/file_count").asLong());

            send("DELETE /_snapshot/s3/first?purge", "").require();
            assertThat(send("GET /_cat/snapshots/s3?h=id,status", "").body()).isEqualTo("second SUCCESS\n");
            Response clashing = send(
                    "POST /_snapshot/s3/second/_restore" + WAIT,
                    renamedTo("s3_").replace("true", "false"));
            assertThat(clashing.status()).isEqualTo(400);
            assertThat(clashing.body()).contains("nothing was restored", "[sales]");
            assertThat(send("POST /_snapshot/s3/second/_restore" + WAIT, renamedTo("s3_"))
                            .require()
                            .at("/not_restored/0")
                            .asText())
                    .isEqualTo("sales");
            assertRestored("s3_");
            assertThat(refused.body() + send("GET /_snapshot", "").body() + logs())
                    .contains("base_path")
                    .doesNotContain(SeaweedFs.SECRET_KEY, SeaweedFs.ACCESS_KEY);
        }
    }

    /** Last, since the node stays dead. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aDeathEndsOnlyTheSnapshotThatTheNodeWasMaking() throws IOException {
        register("deaths", FAST);
        send("PUT /_snapshot/deaths/base" + WAIT, BOTH).require();
        register("deaths", SLOW);
        String afresh = "{'indices': 'orders,suppliers', 'incremental': false}";
        send("PUT /_snapshot/deaths/survivor", afresh).require();
        send("POST /_snapshot/deaths/base/_restore", renamedTo("during_")).require();
        send(cluster.rest(2), "PUT /_snapshot/deaths/orphan", afresh).require();
        assertThat(send("DELETE /_snapshot/deaths/base", "").body()).contains("is being restored");
        assertThat(send("GET /during_orders/_doc/1", "").body()).contains("is being restored");
        assertThat(send("POST /_snapshot/deaths/survivor/_restore", renamedTo("no_"))
                        .body())
                .contains("still being made");
        assertThat(cluster.rest(0).sql("SELECT 1 FROM during_orders").body()).contains("is being restored");
        cluster.kill(2);
        register("deaths", FAST);

        assertThat(ended("deaths/survivor").toString()).contains("SUCCESS");
        assertThat(ended("deaths/orphan").toString()).contains("FAILED", "node n2");
        assertThat(send("POST /_snapshot/deaths/orphan/_restore", renamedTo("no_"))
                        .body())
                .contains("has failed");
        await().atMost(PATIENCE)
                .until(() -> send("GET /during_orders/_doc/1", "").ok()
                        && send("GET /during_suppliers/_doc/s1", "").ok());

        assertRestored("during_");

        send("DELETE /_snapshot/deaths/base,orphan", "").require();
        send("POST /_snapshot/deaths/survivor/_restore" + WAIT, renamedTo("after_"))
                .require();
        assertRestored("after_");
        send("DELETE /_snapshot/deaths/*", "").require();
        assertThat(send("POST /_snapshot/deaths/base/_restore", renamedTo("no_"))
                        .status())
                .isEqualTo(404);
        JsonNode kept = send("GET /_snapshot/deaths/_all?deleted", "").require().path("snapshots");
        assertThat(kept.findValuesAsText("snapshot")).containsExactly("base", "survivor");
        send(
                        "POST /_snapshot/deaths/base/_restore" + WAIT + "&deleted="
                                + kept.at("/0/uuid").asText(),
                        renamedTo("undone_"))
                .require();
        assertRestored("undone_");
        send("POST /_snapshot/deaths/_cleanup?purge", "").require();
        assertThat(filesUnder(root.resolve("deaths"))).isEmpty();
    }

    @Test
    void noPatternPassesOverAnIndexThatIsBeingRestored() {
        register("halfway", FAST);
        send("PUT /_snapshot/halfway/one" + WAIT, "{'indices': 'orders'}").require();
        send("PUT /half_open", "{}").require();
        register("halfway", SLOW);
        send("POST /_snapshot/halfway/one/_restore", renamedTo("half_")).require();
        try {
            assertThat(List.of(
                            send("GET /half_*/_count", ""),
                            send("GET /half_*/_search", ""),
                            send("POST /half_*/_delete_by_query", "{'query': {'match_all': {}}}"),
                            send("PUT /_cuts/half", "{'indices': ['half_*']}"),
                            send("PUT /_snapshot/halfway/two", "{'indices': 'half_*'}")))
                    .allSatisfy(answer -> assertThat(answer.body()).contains("is being restored"));
            send("GET /half_*,-half_orders/_search", "").require();
        } finally {
            send("DELETE /half_orders", "").require();
        }
    }

    @Test
    void whatCannotBeDoneIsRefused() {
        register("refusing", FAST);
        send("PUT /_snapshot/refusing/bare" + WAIT, "{'indices': 'orders', 'include_global_state': false}")
                .require();
        String withTemplates = "{'include_global_state': true, 'rename_pattern': '.+', 'rename_replacement': 'no'}";
        assertThat(send("POST /_snapshot/refusing/bare/_restore", withTemplates).body())
                .contains("has no global state");

        String uuid = snapshot("refusing/bare").path("uuid").asText();
        send("DELETE /_snapshot/refusing/bare", "").require();
        register("refusing", SLOW);
        send("POST /_snapshot/refusing/bare/_restore?deleted=" + uuid, renamedTo("slow_"))
                .require();
        assertThat(send("POST /_snapshot/refusing/_cleanup?purge", "").body()).contains("is being restored");
        send("DELETE /slow_orders", "").require();
    }

    @Test
    void aDeletionSparesWhatItExcludes() {
        register("thinned", FAST);
        send("PUT /thinned", "{}").require();
        List.of("daily-1", "monthly-1")
                .forEach(name -> send("PUT /_snapshot/thinned/" + name + WAIT, "{'indices': 'thinned'}")
                        .require());

        assertThat(send("DELETE /_snapshot/thinned/*,-montly-1", "").status()).isEqualTo(404);
        send("DELETE /_snapshot/thinned/*,-monthly-*", "").require();

        assertThat(send("GET /_snapshot/thinned/*", "").require().findValuesAsText("snapshot"))
                .containsExactly("monthly-1");
        send("DELETE /thinned", "").require();
    }

    @Test
    void ofSeveralRestoresAtOnceOneTakesTheAlias() {
        register("rivals", FAST);
        send("PUT /rival", "{'aliases': {'contested': {}}}").require();
        send("PUT /_snapshot/rivals/one" + WAIT, "{'indices': 'rival'}").require();
        send("DELETE /rival", "").require();
        // Cold nodes are too far apart to meet.
        IntStream.range(0, 4).forEach(_ -> restoreRivalsAtOnce());
    }

    private void restoreRivalsAtOnce() {
        List<CompletableFuture<Response>> restores = IntStream.range(0, 3)
                .mapToObj(node -> CompletableFuture.supplyAsync(
                        () -> send(
                                cluster.rest(node),
                                "POST /_snapshot/rivals/one/_restore" + WAIT,
                                renamedTo("r" + node)),
                        Thread::startVirtualThread))
                .toList();
        assertThat(restores.stream()
                        .map(restore ->
                                restore.join().require().at("/not_restored/0").asText()))
                .containsExactlyInAnyOrder("", "contested", "contested");
        assertThat(send("GET /_alias/contested", "").require()).hasSize(1);
        IntStream.range(0, 3)
                .forEach(node -> send("DELETE /r" + node + "rival", "").require());
    }

    /** The leader's log has none of the documents. */
    @Test
    void replicasThatAreAddedLaterHaveTheRestoredDocuments() {
        register("grown", FAST);
        send("PUT /_snapshot/grown/one" + WAIT, "{'indices': 'suppliers'}").require();
        send(
                        "POST /_snapshot/grown/one/_restore" + WAIT,
                        "{'rename_pattern': '.+', 'rename_replacement': 'grown', 'index_settings': {'index.number_of_replicas': 0}}")
                .require();
        send("PUT /grown/_settings", "{'number_of_replicas': 1}").require();
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(
                                send("GET /_cat/shards/grown?h=state,docs", "").body())
                        .isEqualTo("STARTED 10\n".repeat(2)));
    }

    @Test
    void theOfficialClientReadsEveryAnswer() throws IOException {
        HttpHost host = HttpHost.create(URI.create("http://" + cluster.node(1).http()));
        try (var transport = ApacheHttpClient5TransportBuilder.builder(host)
                .setMapper(new JacksonJsonpMapper())
                .build()) {
            var client = new OpenSearchClient(transport).snapshot();
            client.createRepository(put -> put.name("java").type("fs").settings(settings -> settings.location("java")));
            assertThat(client.getRepository(get -> get.name("java")).result()).containsOnlyKeys("java");
            assertThat(client.verifyRepository(verify -> verify.repository("java"))
                            .nodes())
                    .hasSize(3);
            client.create(put ->
                    put.repository("java").snapshot("one").indices("suppliers").waitForCompletion(true));
            assertThat(client.get(get -> get.repository("java").snapshot("_all"))
                            .snapshots())
                    .hasSize(1);
            assertThat(client.status(get -> get.repository("java").snapshot("one"))
                            .snapshots())
                    .hasSize(1);
            assertThat(client.status(get -> get.repository("java")).snapshots()).isEmpty();
            client.restore(post -> post.repository("java")
                    .snapshot("one")
                    .renamePattern(".+")
                    .renameReplacement("java")
                    .waitForCompletion(true));
            client.delete(delete -> delete.repository("java").snapshot("one"));
            assertThat(client.cleanupRepository(post -> post.repository("java"))
                            .results()
                            .deletedBlobs())
                    .isZero();
            client.deleteRepository(delete -> delete.name("java"));
        }
        assertThat(send("GET /java/_count", "").require().path("count").asInt()).isEqualTo(10);
    }

    @Test
    void aDamagedFileFailsTheRestoreAndNothingIsServed() throws IOException {
        register("damaged", FAST);
        send("PUT /_snapshot/damaged/one" + WAIT, "{'indices': ['sales']}").require();
        assertThat(send("PUT /_snapshot/damaged/one", BOTH).body()).contains("already exists");
        assertThat(send("POST /_snapshot/damaged/one/_restore", "").body()).contains("index [orders] already exists");
        Path largest = Collections.max(
                filesUnder(root.resolve("damaged")),
                Comparator.comparingLong(file -> file.toFile().length()));
        byte[] bytes = Files.readAllBytes(largest);
        bytes[bytes.length / 2] ^= 1;
        Files.write(largest, bytes);

        String reason = largest.getFileName() + " does not match its sum";
        assertThat(send("POST /_snapshot/damaged/one/_restore" + WAIT, renamedTo("bad_"))
                        .body())
                .contains("snapshot_restore_exception", reason);
        assertThat(send("GET /bad_orders/_doc/1", "").body()).contains(reason);
        assertThat(send("GET /_cluster/health", "").body()).contains(reason);
        send("DELETE /bad_orders", "").require();
        Files.delete(largest);
        assertThat(send("POST /_snapshot/damaged/one/_restore", renamedTo("bad_"))
                        .body())
                .contains("is damaged");
        assertThat(send("GET /bad_orders", "").status()).isEqualTo(404);
    }

    @Test
    void anIndexThatHasOnlyPartOfABackupIsRefused() {
        register("beside-a-restore", FAST);
        send("PUT /half", "{'mappings': {'_meta': {'cutline_restore': 'unfinished'}}}")
                .require();
        Response refused = send("PUT /_snapshot/beside-a-restore/one" + WAIT, "{'indices': 'hal*'}");
        send("DELETE /half", "").require();
        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.body()).contains("has only part of a backup");
    }

    private void assertRestored(String prefix) {
        String latest = "'freshness': 'latest'";
        assertThat(join(cluster.rest(0), prefix, latest)).isEqualTo(join(cluster.rest(0), "", latest));
    }

    private static JsonNode join(RestClient rest, String prefix, String option) {
        String query = """
                SELECT s.country, count(*), sum(l.cents), sum(o._seq_no), min(o._source) FROM %1$sorders o \
                JOIN \\"%1$sorders.lines\\" l USING (_id) JOIN %1$ssuppliers s ON s._id = o.supplier GROUP BY 1 ORDER BY 1""".formatted(prefix);
        return send(rest, "POST /_sql", "{'query': '%s', %s}".formatted(query, option))
                .require()
                .path("rows");
    }

    /** Each has 2 KB that no codec can shorten. */
    private void writeOrders(Random random, IntStream ids) {
        byte[] noise = new byte[2000];
        String bulk = ids.mapToObj(id -> {
                    random.nextBytes(noise);
                    return """
                    {'index': {'_id': '%d'}}
                    {'supplier': 's%d', 'lines': [{'cents': %d}, {'cents': 1}], 'noise': '%s'}
                    """.formatted(
                                    id,
                                    random.nextInt(10),
                                    random.nextInt(10_000),
                                    Base64.getEncoder().encodeToString(noise));
                })
                .collect(Collectors.joining());
        assertThat(send("POST /orders/_bulk", bulk).require().findValues("error"))
                .isEmpty();
    }

    private void register(String name, String rate) {
        send("PUT /_snapshot/" + name + "?verify=false", """
                {'type': 'fs', 'settings': {'location': '%s', 'max_snapshot_bytes_per_sec': '%s', 'max_restore_bytes_per_sec': '%2$s'}}""".formatted(name, rate))
                .require();
    }

    private static String renamedTo(String prefix) {
        return "{'partial': true, 'rename_pattern': '(.+)', 'rename_replacement': '" + prefix + "$1'}";
    }

    private JsonNode snapshot(String path) {
        return send("GET /_snapshot/" + path, "").require().at("/snapshots/0");
    }

    private JsonNode ended(String path) {
        return await().atMost(PATIENCE)
                .until(
                        () -> snapshot(path),
                        found -> !found.path("state").asText().equals("IN_PROGRESS"));
    }

    private String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        for (var node : cluster.nodes()) {
            all.append(Files.readString(cluster.dir().resolve(node.name() + ".log")));
        }
        for (Path file : filesUnder(Path.of(cluster.node(0).data(), "audit"))) {
            all.append(Files.readString(file));
        }
        assertThat(all).contains("secret_key");
        return all.toString();
    }

    private static List<Path> filesUnder(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private Response send(String request, String body) {
        return send(cluster.rest(0), request, body);
    }

    private static Response send(RestClient rest, String request, String body) {
        String[] parts = request.split(" ", 2);
        return rest.send(parts[0], parts[1], body.replace('\'', '"'));
    }
}
