package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/cutline backup} from one cluster, and {@code restore} into another. */
@ExtendWith(SharedCluster.class)
class BackupTest {
    private static final int CHAINS = 4;
    private static LocalCluster fresh;

    private final LocalCluster cluster;
    private final RestClient rest;

    @TempDir
    Path dir;

    BackupTest(LocalCluster cluster) {
        this.cluster = cluster;
        this.rest = cluster.rest(0);
    }

    @BeforeAll
    static void start() {
        fresh = LocalCluster.ofNodes(1).heap("768m").start();
    }

    @AfterAll
    static void stop() {
        fresh.close();
    }

    @Test
    void aUrlIsRefusedAndNoFolderIsMade() throws IOException {
        String script = "cd \"$0\" && exec \"$@\"";
        String launcher = Program.HOME.resolve("bin/cutline").toString();
        String http = "--http=" + cluster.node(0).http();
        String sql = "--sql=" + cluster.node(0).sql();
        for (List<String> arguments : List.of(
                List.of("backup", http, sql, "s3://bucket/x", "makers"),
                List.of("restore", http, sql, "gs://bucket/x"),
                List.of("load", http, "makers", "https://localhost/x.csv"))) {
            Stream<String> start = Stream.of("sh", "-c", script, dir.toString(), launcher);
            Program refused = Program.run(
                    Map.of(), Stream.concat(start, arguments.stream()).toArray(String[]::new));
            assertThat(refused.output()).contains("is a URL, and only local files and folders are supported");
            assertThat(refused.exitCode()).isNotZero();
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void templatesComeBackAndLeaveTheRestoredIndicesAlone() throws IOException {
        rest.put("/_index_template/kept", "{\"index_patterns\": \"kept-*\", \"priority\": 7}")
                .require();
        rest.put("/kept-1/_doc/1", "{\"n\": \"text\"}").require();
        fresh.rest(0).put("/_template/other", """
                {"index_patterns": "kept-*", "mappings": {"properties": {"n": {"type": "long"}}}}""").require();
        String launcher = Program.HOME.resolve("bin/cutline").toString();
        String folder = dir.resolve("backup").toString();

        Program.run(Map.of(), launcher, "backup", "--http=" + cluster.node(0).http(), folder, "kept-1")
                .require();
        Program.run(Map.of(), launcher, "restore", "--http=" + fresh.node(0).http(), folder)
                .require();

        for (String path : List.of("/_index_template/kept", "/kept-1/_mapping")) {
            assertThat(fresh.rest(0).get(path).require())
                    .isEqualTo(rest.get(path).require());
        }
    }

    @Test
    void anAmbiguousDateThatIsOlderThanItsFieldIsStillAMisfitAfterARestore() throws IOException {
        String twice = "\"2024-11-03T01:30[America/New_York]\"";
        String mapping =
                "{\"properties\": {%1$s\"lines\": {\"type\": \"nested\", \"properties\": {%1$s\"n\": {\"type\": \"long\"}}}}}";
        rest.put("/vague", "{\"mappings\": " + mapping.formatted("") + "}").require();
        rest.put("/vague/_doc/1", "{\"at\": %1$s, \"lines\": [{\"at\": %1$s}]}".formatted(twice))
                .require();
        rest.put("/vague/_mapping", mapping.formatted("\"at\": {\"type\": \"date\"}, "))
                .require();
        String launcher = Program.HOME.resolve("bin/cutline").toString();
        String folder = dir.resolve("backup").toString();

        Program.run(Map.of(), launcher, "backup", "--http=" + cluster.node(0).http(), folder, "vague")
                .require();
        Program.run(Map.of(), launcher, "restore", "--http=" + fresh.node(0).http(), folder, "vague")
                .require();

        for (String table : List.of("vague", "\"vague.lines\"")) {
            assertThat(fresh.rest(0).sql("SELECT at FROM " + table).body()).contains("42804", "the date is ambiguous");
        }
    }

    @Test
    void rowsComeOnlyFromTheClusterThatHttpNames() throws IOException {
        rest.put("/twin", "{}").require();
        fresh.rest(0).put("/twin", "{}").require();
        fresh.rest(0).put("/twin/_doc/1", "{}").require();
        String launcher = Program.HOME.resolve("bin/cutline").toString();
        String http = "--http=" + fresh.node(0).http();
        String folder = dir.resolve("backup").toString();

        Program mixed = Program.run(
                Map.of(), launcher, "backup", http, "--sql=" + cluster.node(0).sql(), folder, "twin");

        assertThat(mixed.output()).contains("do not lead to the same index");
        assertThat(dir).isEmptyDirectory();
        assertThat(Program.run(Map.of(), launcher, "backup", http, folder, "twin")
                        .require())
                .contains("twin: 1 documents");
    }

    /** The proxy shows what a clone does: the same indices, and other running queries. */
    @Test
    void rowsComeFromNoClone() throws IOException {
        rest.put("/cloned", "{}").require();
        try (var clone = new Interceptor(
                rest,
                (request, node) -> request.startsWith("GET /_cat/activity")
                        ? fresh.rest(0).get(request.substring("GET ".length()))
                        : node.get())) {
            Program run = Program.run(
                    Map.of(),
                    Program.HOME.resolve("bin/cutline").toString(),
                    "backup",
                    "--http=" + clone.address(),
                    "--sql=" + cluster.node(0).sql(),
                    dir.resolve("backup").toString(),
                    "cloned");

            assertThat(run.output()).contains("a clone of the other");
        }
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aLongNameAndKeysThatCollideCross() throws IOException {
        String name = "n".repeat(255);
        String colliding = IntStream.range(1 << 10, 2 << 10)
                .mapToObj(
                        bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "B@"))
                .collect(Collectors.joining("\": 1, \"", "{\"", "\": 1}"));
        rest.put("/" + name, "{\"mappings\": {\"properties\": {\"k\": {\"type\": \"long\"}}}}")
                .require();
        rest.put("/" + name + "/_doc/1", colliding).require();

        run(cluster, "backup", name).require();

        assertThat(run(fresh, "restore").require()).contains("1 documents, equal to the backup");
    }

    @Test
    void aNewClusterGivesEqualAnswers() throws IOException {
        rest.put("/awkward", """
                {"settings": {"number_of_shards": 3, "number_of_replicas": 1, "number_of_groups": 2, "max_terms_count": 99},
                 "mappings": {"properties": {"a.x": {"type": "long"}, "Z \\"": {"type": "text"}, "a.y": {"type": "date"}}}}""").require();
        rest.put("/bare", "{}").require();
        rest.put("/awkward/_doc/a%2Fb%22%0A%C3%A9", "{\"a\": {\"x\": 1},\r\n \"kept\": [1.10, {\"k\": \"\\n😀\"}]}")
                .require();
        rest.put("/awkward/_doc/old", "{\"Z \\\"\": \"some words\", \"late\": 1}")
                .require();
        rest.put("/awkward/_doc/wrong", "{\"late\": \"no number\"}").require();
        rest.put("/awkward/_doc/half", "{\"late\": [1], \"last\": 3}").require();
        rest.put("/awkward/_doc/deep", "{\"late.r\": null, \"last\": 4}").require();
        rest.put("/awkward/_doc/gone", "{}").require();
        rest.delete("/awkward/_doc/gone").require();
        rest.put(
                        "/awkward/_mapping",
                        "{\"properties\": {\"late\": {\"type\": \"long\"}, \"last\": {\"type\": \"long\"}}}")
                .require();
        rest.put("/awkward/_doc/new", "{\"a.y\": 5, \"late\": 2}").require();

        rest.post("/awkward/_update/wrong", "{\"doc\": {\"last\": 5}}").require();

        run(cluster, "backup", "awkward", "bare", "parts", "makers").require();
        assertThat(run(fresh, "restore").require()).contains("parts: 5,000 documents, equal to the backup");

        for (String query : List.of(
                "SELECT _id, _shard, *, replace(_source, E'\\r\\n', '  ') FROM awkward ORDER BY 1",
                "SELECT _id, _source, * FROM parts ORDER BY 1",
                "SELECT country, sum(price) FROM parts JOIN makers USING (maker) WHERE match(name, 'part') GROUP BY 1 ORDER BY 1",
                "SELECT count(*) FROM bare")) {
            assertThat(answer(fresh, query)).as(query).isEqualTo(answer(cluster, query));
        }
        assertThat(fresh.rest(0).get("/awkward/_doc/a%2Fb%22%0A%C3%A9").body()).contains("[1.10, {\"k\": \"\\n😀\"}]");
        assertThat(description(fresh)).isEqualTo(description(cluster));
        assertThat(run(fresh, "restore").output()).contains("awkward exists, so nothing was restored");
    }

    /** Each chain writes its next number to one index, and then to the other, so a cut has them equal or one apart. */
    @Test
    void documentsThatTogetherOutgrowTheToolsHeapAreCopied() throws IOException {
        rest.put("/heavy", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}}")
                .require();
        for (int n = 0; n < 150; n++) {
            rest.put("/heavy/_doc/" + n, "{\"body\": \"" + "ab\\t".repeat(250_000) + "\"}")
                    .require();
        }
        Map<String, String> smallHeap = Map.of("CUTLINE_TOOL_OPTS", "-Xmx128m");

        run(smallHeap, cluster, "backup", "heavy").require();
        rest.delete("/heavy").require();

        assertThat(run(smallHeap, fresh, "restore").require()).contains("heavy: 150 documents, equal to the backup");
    }

    @Test
    void versionsAndAliasesCross() throws IOException {
        rest.put("/fed", "{\"aliases\": {\"feed\": {}, \"taken\": {}}}").require();
        rest.put("/fed/_doc/1?version=500&version_type=external", "{}").require();
        fresh.rest(0).put("/successor", "{\"aliases\": {\"taken\": {}}}").require();

        run(cluster, "backup", "fed").require();
        Program restore = run(fresh, "restore");
        assertThat(restore.output()).contains("did not get its alias taken back");
        assertThat(restore.exitCode()).isEqualTo(1);

        RestClient restored = fresh.rest(0);
        assertThat(restored.put("/feed/_doc/1?version=400&version_type=external", "{}")
                        .status())
                .isEqualTo(409);
        assertThat(restored.get("/feed/_doc/1").require().get("_version").asLong())
                .isEqualTo(500);
        assertThat(restored.get("/taken").require().fieldNames()).toIterable().containsExactly("successor");
    }

    @Test
    void aDeleteStillRefusesOlderWritesAfterARestore() throws IOException {
        rest.put("/pruned", "{\"settings\": {\"number_of_shards\": 2}}").require();
        rest.bulk(IntStream.range(0, 5_000).mapToObj("""
                                {"delete": {"_index": "pruned", "_id": "%d", "version": 9, "version_type": "external"}}
                                """::formatted).collect(Collectors.joining()))
                .require();
        rest.put("/pruned/_doc/7?version=10&version_type=external", "{}").require();

        run(cluster, "backup", "pruned").require();
        assertThat(run(fresh, "restore").require()).contains("pruned: 1 documents");

        RestClient restored = fresh.rest(0);
        for (int id : List.of(0, 4_998, 4_999)) {
            assertThat(restored.put("/pruned/_doc/" + id + "?version=8&version_type=external", "{}")
                            .status())
                    .isEqualTo(409);
        }
        assertThat(restored.get("/pruned/_doc/7").require().get("_version").asLong())
                .isEqualTo(10);
        restored.put("/pruned/_doc/0?version=10&version_type=external", "{}").require();
    }

    /** It was taken by ba9da66c, which gave these rows. */
    @Test
    void aBackupOfTheFirstFormatIsRestored() throws IOException {
        Files.createSymbolicLink(
                dir.resolve("backup"), Program.HOME.resolve("acceptance/src/test/resources/backup-of-format-1"));

        assertThat(run(fresh, "restore").require()).contains("earlier: 2 documents, equal to the backup");
        assertThat(answer(fresh, "SELECT * FROM earlier ORDER BY _id").get("rows"))
                .isEqualTo(Json.parse("""
                [["1970-01-01T00:00:02.024Z", "a", null], ["2024-01-06T00:00:00Z", null, 7]]"""));
    }

    /** It was taken by 886b2548, which gave these values. Every field was sent 1.005 and -0.125. */
    @Test
    void aBackupOfTheSecondFormatKeepsItsRounding() throws IOException {
        Files.createSymbolicLink(
                dir.resolve("backup"), Program.HOME.resolve("acceptance/src/test/resources/backup-of-format-2"));

        run(fresh, "restore").require();

        assertThat(answer(fresh, "SELECT concat_ws(' ', m, \"o.m\", \"k.m\", ms) FROM rounded ORDER BY _id")
                        .get("rows"))
                .isEqualTo(Json.parse("""
                [["1.00 1.00 1.00 {1.00}"], ["-0.12 -0.12 -0.12 {-0.12}"]]"""));
    }

    /** It was taken by fd08bf64. Its rule for new fields and its template have values that were ignored then, and are refused now. */
    @Test
    void aBackupOfTheThirdFormatIsRestored() throws IOException {
        Files.createSymbolicLink(
                dir.resolve("backup"), Program.HOME.resolve("acceptance/src/test/resources/backup-of-format-3"));

        assertThat(run(fresh, "restore").require()).contains("Restored the template lenient");

        assertThat(answer(fresh, "TABLE \"lenient.lines\"").get("rows")).hasToString("[[\"nut\",\"nut\",3]]");
        assertThat(answer(fresh, "SELECT name FROM lenient_lines").get("rows")).hasToString("[[\"two words\"]]");
    }

    @Test
    void aRestoredIndexKnowsWhereItWasAlwaysDynamic() throws IOException {
        rest.put("/opened", "{\"mappings\": {\"properties\": {\"o\": {\"dynamic\": true}}}}")
                .require();
        rest.put("/opened/_doc/1", "{\"early\": 1}").require();
        rest.put("/opened/_mapping", "{\"dynamic\": true}").require();

        run(cluster, "backup", "opened").require();
        run(fresh, "restore").require();

        assertThat(UnmappedFieldsTest.statusesOfLacking(fresh.rest(0), "opened", "early"))
                .containsOnly(400);
        assertThat(UnmappedFieldsTest.statusesOfLacking(fresh.rest(0), "opened", "o.unseen"))
                .containsOnly(200);
    }

    @Test
    void viewsComeBackWithTheirColumnsAndTheirZone() throws IOException {
        rest.put("/viewed", "{\"aliases\": {\"seen\": {}}, \"mappings\": {\"dynamic\": true}}")
                .require();
        rest.put("/viewed/_doc/1", "{\"at\": \"2024-06-30T20:00:00Z\"}").require();
        String july = "CREATE VIEW z_july AS SELECT * FROM seen WHERE at >= '2024-07-01'";
        rest.post("/_sql", Json.write(Map.of("query", july, "time_zone", "Asia/Tokyo")))
                .require();
        rest.sql("CREATE VIEW a_july (day) AS TABLE z_july").require();
        rest.put("/viewed/_doc/2", "{\"later\": 1}").require();

        run(cluster, "backup", "viewed").require();
        run(fresh, "restore", "viewed").require();

        assertThat(answer(fresh, "TABLE a_july")).isEqualTo(answer(cluster, "TABLE a_july"));
        assertThat(answer(fresh, "TABLE z_july").get("rows")).hasToString("[[\"2024-06-30T20:00:00Z\"]]");
    }

    @Test
    void aBackupUnderWritesIsNotTorn() throws IOException {
        for (String index : List.of("/causes", "/effects")) {
            rest.put(index, """
                    {"settings": {"number_of_shards": 6},
                     "mappings": {"properties": {"chain": {"type": "long"}, "n": {"type": "long"}}}}""").require();
        }
        var stop = new AtomicBoolean();
        List<AtomicInteger> done =
                Stream.generate(AtomicInteger::new).limit(CHAINS).toList();
        List<CompletableFuture<Void>> chains = IntStream.range(0, CHAINS)
                .mapToObj(chain -> Threads.start(() -> write(chain, done.get(chain), stop)))
                .toList();
        try {
            await().atMost(Duration.ofMinutes(1)).until(() -> done.stream().allMatch(count -> count.get() >= 20));
            run(cluster, "backup", "causes", "parts", "effects").require();
        } finally {
            stop.set(true);
            chains.forEach(CompletableFuture::join);
        }
        run(fresh, "restore", "causes", "effects").require();

        for (int chain = 0; chain < CHAINS; chain++) {
            int effects = unbrokenLength("effects", chain);
            assertThat(effects).isGreaterThanOrEqualTo(20);
            assertThat(unbrokenLength("causes", chain)).isBetween(effects, effects + 1);
        }
    }

    @Test
    void whatIsNotWholeIsRefused() throws IOException, GeneralSecurityException {
        rest.put("/fragile", "{}").require();
        rest.put("/fragile/_doc/1", "{}").require();
        assertThat(run(cluster, "backup", "fragile", "absent").output()).contains("there is no index absent");
        assertThat(dir).isEmptyDirectory();
        run(cluster, "backup", "fragile").require();
        assertThat(run(cluster, "backup", "fragile").output()).contains("a backup goes to a new folder");

        Path documents = dir.resolve("backup/fragile.0.ndjson.gz");
        byte[] whole = Files.readAllBytes(documents);
        Files.write(documents, Arrays.copyOf(whole, whole.length - 1));
        assertThat(run(fresh, "restore").output()).contains("fragile.0.ndjson.gz is damaged");
        Files.write(documents, whole);
        forgeManifest("\"format\" : 5", "\"format\" : 6");
        assertThat(run(fresh, "restore").output()).contains("the backup has format 6");
        assertThat(fresh.rest(0).get("/fragile").status()).isEqualTo(404);

        forgeManifest("\"format\" : 6", "\"format\" : 5");
        forgeManifest("\"hashSum\" : -?\\d+", "\"hashSum\" : 7");
        Program restore = run(fresh, "restore");
        assertThat(restore.output()).contains("fragile differs from the backup");
        assertThat(restore.exitCode()).isNotZero();
    }

    /** The earlier documents fit a field that a later one does not. */
    @Test
    void datesFromBeforeAndAfterAnUpgradeKeepTheirInstants() throws IOException, GeneralSecurityException {
        String key = rest.put("/dated", """
                        {"settings": {"number_of_shards": 2}, "mappings": {"dynamic": false,
                         "_meta": {"cutline_restore": "unfinished"}, "properties": {
                           "at": {"type": "date", "format": "yyyy-MM-dd HH:mm z"},
                           "stops": {"type": "nested", "properties": {"at": {"type": "date"}}}}}}""").require().required("restore_key").asText();
        String document = """
                {"at": "2024-07-01 12:00 PST", "stops": [{"at": "1960-07-01T12:00[Europe/Oslo]"}], "late": "%s"}""";
        for (int id = 0; id < 6; id++) {
            rest.put("/dated/_create/" + id + "?earlier_zones=true&restore_key=" + key, document.formatted(id))
                    .require();
        }
        rest.put("/dated/_mapping", "{\"_meta\": {}}").require();
        assertThat(rest.put("/dated/_create/x?earlier_zones=true", "{}").status())
                .isEqualTo(400);
        for (int id = 4; id < 10; id++) {
            rest.put("/dated/_doc/" + id, document.formatted(id == 9 ? "word" : "1"))
                    .require();
        }
        rest.put("/dated/_mapping", "{\"properties\": {\"late\": {\"type\": \"long\", \"ignore_malformed\": true}}}")
                .require();
        assertThat(answer(cluster, "SELECT count(*) FROM dated GROUP BY at ORDER BY at")
                        .get("rows"))
                .hasToString("[[4],[6]]");

        assertThat(run(cluster, "backup", "dated").exitCode()).isZero();
        assertThat(run(fresh, "restore").require()).contains("equal to the backup");
        String query = "SELECT _id, d.at, s.at, late FROM dated d JOIN \"dated.stops\" s USING (_id) ORDER BY 1";
        assertThat(answer(fresh, query)).isEqualTo(answer(cluster, query));

        // The same sources, and other dates than the backup has recorded.
        fresh.rest(0).delete("/dated").require();
        forgeManifest("yyyy-MM-dd HH:mm z", "yyyy-dd-MM HH:mm z");
        Program restore = run(fresh, "restore");
        assertThat(restore.output()).contains("reads some of their dates as other instants");
        assertThat(restore.exitCode()).isNotZero();
    }

    @Test
    void aBackupThatDoesNotSayWhenADateWasWrittenIsAskedAbout() throws IOException, GeneralSecurityException {
        rest.put(
                        "/undated",
                        "{\"mappings\": {\"properties\": {\"at\": {\"type\": \"date\", \"format\": \"yyyy-MM-dd HH:mm z\"}}}}")
                .require();
        rest.put("/undated/_doc/winter", "{\"at\": \"2024-01-01 12:00 PST\"}").require();
        rest.put("/undated/_doc/summer", "{\"at\": \"2024-07-01 12:00 PST\"}").require();
        assertThat(run(cluster, "backup", "undated").exitCode()).isZero();
        // As 09c368c4 wrote it.
        forgeManifest("(?s)\"earlierWidths\" : \\[ ],(.*)\"dates\" : .*(\"hasTombstones\")", "$1$2");

        Program refused = run(fresh, "restore");
        assertThat(refused.output()).contains("document summer", "nothing was restored", "--written");
        assertThat(refused.exitCode()).isNotZero();
        for (var when :
                Map.of("before-level-8", "19:00", "since-level-8", "20:00").entrySet()) {
            run(fresh, "restore", "--written", when.getKey()).require();
            assertThat(answer(fresh, "SELECT max(at) FROM undated").toString())
                    .contains("2024-07-01T" + when.getValue());
            fresh.rest(0).delete("/undated").require();
        }
    }

    @Test
    void anEmptyNumberKeepsItsMeaningAcrossWireLevels() throws IOException, GeneralSecurityException {
        rest.put("/emptied", "{\"mappings\": {\"properties\": {\"n\": {\"type\": \"long\", \"null_value\": -1}}}}")
                .require();
        rest.put("/emptied/_doc/1", "{\"n\": \"\"}").require();
        assertThat(run(cluster, "backup", "emptied").exitCode()).isZero();
        forgeManifest("\"wireLevel\" : \\d+", "\"wireLevel\" : 99");
        assertThat(run(fresh, "restore").output()).contains("Run finish-upgrade first");
        // An earlier build gives the same mapping, and means NULL by it.
        forgeManifest("\"wireLevel\" : \\d+", "\"wireLevel\" : 7");
        assertThat(run(fresh, "restore").output()).contains("equal to the backup");
        assertThat(answer(fresh, "SELECT n FROM emptied").get("rows")).hasToString("[[null]]");
    }

    private void forgeManifest(String pattern, String replacement) throws IOException, GeneralSecurityException {
        Path manifest = dir.resolve("backup/manifest.json");
        Files.writeString(manifest, Files.readString(manifest).replaceFirst(pattern, replacement));
        byte[] hash = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(manifest));
        Files.writeString(
                dir.resolve("backup/SHA256SUMS"),
                HexFormat.of().formatHex(hash) + "  manifest.json\n",
                StandardOpenOption.APPEND);
    }

    private void write(int chain, AtomicInteger done, AtomicBoolean stop) {
        while (!stop.get()) {
            String document = "{\"chain\": %d, \"n\": %d}".formatted(chain, done.get() + 1);
            rest.post("/causes/_doc", document).require();
            rest.post("/effects/_doc", document).require();
            done.incrementAndGet();
        }
    }

    private static int unbrokenLength(String index, int chain) {
        JsonNode row = answer(fresh, "SELECT count(*), max(n) FROM " + index + " WHERE chain = " + chain)
                .at("/rows/0");
        assertThat(row.get(0)).as("a gap in %s", index).isEqualTo(row.get(1));
        return row.get(0).asInt();
    }

    /** With NULL for the values that do not fit, so that the rest of their columns is compared too. */
    private static JsonNode answer(LocalCluster from, String query) {
        String body = Json.write(
                Map.of("query", query, "freshness", "latest", "settings", Map.of("cutline.ignore_malformed", true)));
        return ((ObjectNode) from.rest(0).post("/_sql", body).require()).retain("columns", "rows");
    }

    private static String description(LocalCluster from) {
        return from.rest(0).get("/awkward").require().toString().replaceFirst("\"uuid\":\"[^\"]+\"", "");
    }

    private Program run(LocalCluster on, String command, String... indices) throws IOException {
        return run(Map.of(), on, command, indices);
    }

    private Program run(Map<String, String> environment, LocalCluster on, String command, String... indices)
            throws IOException {
        Stream<String> start = Stream.of(
                Program.HOME.resolve("bin/cutline").toString(),
                command,
                "--http=" + on.node(0).http(),
                "--sql=" + on.node(0).sql(),
                dir.resolve("backup").toString());
        return Program.run(environment, Stream.concat(start, Stream.of(indices)).toArray(String[]::new));
    }
}
