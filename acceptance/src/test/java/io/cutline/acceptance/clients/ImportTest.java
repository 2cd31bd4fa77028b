package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.sun.net.httpserver.HttpServer;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code cutline import}, from a real OpenSearch. With {@code -Dcutline.importPause=PT12M} an import that was killed stays
 * down for longer than tombstones usually last.
 */
@ExtendWith(SharedCluster.class)
class ImportTest {
    private static final int DOCUMENTS = 6000;

    /** The writers leave the ids below this alone. */
    private static final int RESERVED = 200;

    @TempDir
    static Path dir;

    private static RealOpenSearch openSearch;

    private final RestClient source = openSearch.rest();
    private final RestClient copy;
    private final String address;

    ImportTest(LocalCluster cluster) {
        copy = cluster.rest(0);
        address = cluster.node(1).http();
    }

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        openSearch = RealOpenSearch.start(dir);
    }

    @AfterAll
    static void stop() {
        openSearch.close();
    }

    @Test
    void itFindsArraysAndSaysWhatItCannotMap() throws IOException {
        source.put("/shops", """
                {"mappings": {"properties": {"spot": {"type": "geo_point"}, "note": {"type": "text", "analyzer": "whitespace"},
                  "staff": {"type": "nested", "properties": {"age": {"type": "byte"}}}, "big": {"type": "unsigned_long"}}}}""").require();
        source.put("/shops/_doc/a%20%22b", """
                {"city": "Oslo", "tags": "one", "price": 1.10, "opened": "2024/01/02", "spot": [10.7, 59.9],
                 "note": "\\ud83d\\ude00", "staff": {"age": "30"}, "hits": [{"timed_out": true}]}""").require();
        source.put("/shops/_doc/c", "{\"tags\": [\"two\", \"three\"], \"staff\": [{\"age\": 1}, {\"age\": 2}]}")
                .require();
        source.put("/shops/_doc/huge", "{\"big\": 18446744073709551615}").require();

        Program run = Program.run(Map.of(), command("shops"));
        assertThat(run.exitCode()).as(run.output()).isEqualTo(1);
        assertThat(run.output())
                .contains("tags: an array", "spot: no column", "note: analyzer", "rejected huge", "2 documents copied");

        assertThat(copy.sql(
                                "SELECT \"city.keyword\", \"tags.keyword\", price, opened::text, ARRAY(SELECT age FROM \"shops.staff\" s WHERE s._id = shops._id ORDER BY _position) FROM shops ORDER BY _id")
                        .require()
                        .get("rows"))
                .hasToString(
                        "[[\"Oslo\",[\"one\"],1.1,\"2024-01-02 00:00:00+00\",[30]],[null,[\"two\",\"three\"],null,null,[1,2]]]");
        assertThat(copy.get("/shops/_doc/a%20%22b").body()).contains("1.10");

        Program missing = Program.run(Map.of(), command("absent"));
        assertThat(missing.exitCode()).isEqualTo(4);
        assertThat(copy.get("/absent").status()).isEqualTo(404);
    }

    @Test
    void aFieldThatWouldMatchOtherDocumentsIsNotSearched() throws IOException {
        source.put("/labels", """
                {"mappings": {"_meta": {"owner": "ana"}, "properties": {"tag": {"type": "keyword", "normalizer": "lowercase"},
                  "note": {"type": "text", "analyzer": "simple", "fields": {"raw": {"type": "keyword"}}},
                  "city": {"type": "keyword", "copy_to": "in.all"}, "in": {"properties": {"all": {"type": "keyword"}}}}}}""").require();
        source.put("/stemmed", """
                {"settings": {"analysis": {"analyzer": {"default": {"type": "simple"}}}}}""").require();
        for (String index : List.of("labels", "stemmed")) {
            source.put("/" + index + "/_doc/1", "{\"tag\": \"Keep\", \"note\": \"r2d2\", \"city\": \"Oslo\"}")
                    .require();
            Program.run(Map.of(), command(index)).require();
        }
        copy.put("/labels/_mapping", "{\"_meta\": {\"owner\": \"bo\"}}").require();

        Map.of(
                        "{'term': {'tag': 'keep'}}", "labels",
                        "{'match': {'note': 'r'}}", "labels",
                        "{'term': {'in.all': 'Oslo'}}", "labels",
                        "{'exists': {'field': 'in'}}", "labels",
                        "{'match': {'note': 'd'}}", "stemmed")
                .forEach((spared, index) -> {
                    String others = "{'query': {'bool': {'must_not': %s}}}"
                            .formatted(spared)
                            .replace('\'', '"');
                    assertThat(source.post("/" + index + "/_count", others)
                                    .require()
                                    .path("count")
                                    .asInt())
                            .isZero();
                    RestClient.Response reply = copy.post("/" + index + "/_delete_by_query", others);
                    assertThat(reply.status()).as(spared).isEqualTo(400);
                    assertThat(reply.body()).contains("refuse_searches");
                });

        assertThat(countOf(
                        "labels", "{'bool': {'filter': [{'term': {'note.raw': 'r2d2'}}, {'term': {'city': 'Oslo'}}]}}"))
                .isOne();
        assertThat(countOf("stemmed", "{'term': {'note.keyword': 'r2d2'}}")).isOne();
        copy.put("/labels/_mapping", "{\"_meta\": {\"refuse_searches\": {}}}").require();
        assertThat(countOf("labels", "{'term': {'tag': 'Keep'}}")).isOne();
    }

    private int countOf(String index, String query) {
        return copy.post("/" + index + "/_count", "{\"query\": " + query.replace('\'', '"') + "}")
                .require()
                .path("count")
                .asInt();
    }

    @Test
    void moneyRoundsAndUnseenFieldsAreMissingAsTheyDidThere() throws IOException {
        source.put("/tills", """
                {"mappings": {"properties": {"m": {"type": "scaled_float", "scaling_factor": 100,
                  "fields": {"dimes": {"type": "scaled_float", "scaling_factor": 10}}}}}}""").require();
        for (String amount : List.of("1.005", "-0.125", "-0.25", "2.675")) {
            source.put("/tills/_doc/" + amount + "?refresh=true", "{\"m\": " + amount + "}")
                    .require();
        }

        Program.run(Map.of(), command("tills")).require();

        copy.post("/tills/_refresh", "").require();
        String search = """
                {"sort": ["m", "m.dimes"], "query": {"bool": {"must_not": {"exists": {"field": "unseen"}}}}}""";
        assertThat(copy.post("/tills/_search", search).require().findValues("sort"))
                .hasSize(4)
                .isEqualTo(source.post("/tills/_search", search).require().findValues("sort"));
    }

    @Test
    void whatWouldGiveAnotherSetOfDocumentsIsRefused() throws IOException {
        source.put("/tenants", """
                {"settings": {"number_of_shards": 4}, "aliases": {"first": {"filter": {"term": {"tenant": 0}}}}}""").require();
        for (int tenant = 0; tenant < 4; tenant++) {
            source.put("/tenants/_doc/PO-1?routing=" + tenant, "{\"tenant\": " + tenant + "}")
                    .require();
        }
        for (var refusal : Map.of("tenants", "custom routing", "first", "only a part of tenants")
                .entrySet()) {
            Program run = Program.run(Map.of(), command(refusal.getKey()));
            assertThat(run.exitCode()).as(run.output()).isEqualTo(4);
            assertThat(run.output()).contains(refusal.getValue());
            assertThat(copy.get("/" + refusal.getKey()).status()).isEqualTo(404);
        }
    }

    @Test
    void aCopyWithAnotherCountIsAFailure() throws IOException {
        source.put("/counted/_doc/1", "{}").require();
        copy.put("/counted", "{}").require();
        copy.put("/counted/_doc/stray", "{}").require();
        Program run = Program.run(Map.of(), command("counted"));
        assertThat(run.output()).contains("OpenSearch has 1 documents, and counted has 2", "stray is only in the copy");
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(copy.get("/counted/_doc/stray").status()).isEqualTo(200);
        assertThat(copy.get("/counted/_settings").body()).contains("gc_deletes");
    }

    @Test
    void aShrunkIndexIsCopiedWholeThroughTheNodeThatIsUp() throws IOException {
        source.put("/wide", "{\"settings\": {\"number_of_shards\": 6, \"number_of_replicas\": 0}}")
                .require();
        fill("wide", 100);
        source.put("/wide/_settings", "{\"index.blocks.write\": true}").require();
        source.post("/wide/_shrink/shrunk", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}}")
                .require();

        // The first page is too small for the documents of one number, and every few pages are checked.
        String[] command = command("shrunk", "--page-size=4");
        command[4] = "--http=127.0.0.1:" + closedPort() + "," + address;
        Program.run(Map.of("CUTLINE_TOOL_OPTS", "-Dcutline.import.uncheckedBytes=1000"), command)
                .require();

        assertThat(copy.get("/shrunk/_count").require().path("count").asInt()).isEqualTo(100);
    }

    private static int closedPort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    @Test
    void whatAQueryDeletesWhileItsPageIsUnderWayStaysDeleted() throws IOException {
        importAmidDeletes("erased", true, () -> {}).require();
        assertThat(IntStream.range(0, 5)
                        .map(id -> copy.get("/erased/_doc/" + id).status()))
                .containsExactly(200, 404, 200, 404, 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpsertThatChangesNothingIsNotTakenBack(boolean inBoth) throws IOException {
        String index = "resent-" + inBoth;
        String upsert = "{\"doc\": {\"v\": 100}, \"doc_as_upsert\": true}";
        Program run = importAmidDeletes(
                index,
                inBoth,
                () -> List.of(source, copy)
                        .forEach(side ->
                                side.post("/" + index + "/_update/1", upsert).require()));

        assertThat(copy.get("/" + index + "/_doc/1").status()).isEqualTo(200);
        assertThat(copy.get("/" + index + "/_doc/3").status()).isEqualTo(404);
        run.require();
        assertThat(copy.get("/" + index + "/_settings").body()).doesNotContain("gc_deletes");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCreateThatMetTheImportsOutdatedDocumentIsCopied(boolean inBoth) throws IOException {
        String index = "recreated-" + inBoth;
        List<Integer> statuses = new CopyOnWriteArrayList<>();
        Program run = importAmidDeletes(
                index,
                inBoth,
                () -> List.of(source, copy)
                        .forEach(side -> statuses.add(side.put("/" + index + "/_create/1", "{\"v\": 7}")
                                .status())));

        assertThat(statuses).containsExactly(201, inBoth ? 201 : 409);
        assertThat(copy.get("/" + index + "/_doc/1").json().at("/_source/v").asInt())
                .isEqualTo(7);
        run.require();
    }

    @Test
    void aDocumentThatAWriterPutThereIsNotTakenBack() throws IOException {
        fill("dual", 20);
        Program.run(Map.of(), command("dual", "--prepare")).require();
        copy.bulk(action("dual", 1, 100, false, false)).require();
        AtomicBoolean isFirstPage = new AtomicBoolean(true);

        Program run = importThrough("dual", body -> {
            if (body.contains("range") && isFirstPage.getAndSet(false)) {
                source.delete("/dual/_doc/1").require();
            }
        });

        assertThat(copy.get("/dual/_doc/1").status()).isEqualTo(200);
        assertThat(run.output()).contains("1 is only in the copy");
        assertThat(run.exitCode()).isEqualTo(1);
    }

    @Test
    void aDocumentThatAQueryDeletedNeverShows() throws IOException {
        source.put("/revenant/_doc/40", "{\n}").require();
        fill("revenant", 20);
        Program.run(Map.of(), command("revenant", "--prepare")).require();
        AtomicBoolean isFirstPage = new AtomicBoolean(true);
        List<Integer> statuses = new CopyOnWriteArrayList<>();

        Program run = importThrough("revenant", body -> {
            if (body.contains("range") && isFirstPage.getAndSet(false)) {
                List.of(3, 40)
                        .forEach(id -> source.delete("/revenant/_doc/" + id).require());
                deleteByQuery("revenant", "3", "40");
            }
            List.of(3, 40)
                    .forEach(id -> statuses.add(copy.get("/revenant/_doc/" + id).status()));
        });

        assertThat(statuses).containsOnly(404);
        assertThat(run.require()).contains("19 documents copied, 2 already there or deleted");
    }

    @Test
    void whatTheCopyLacksIsNamedBesideWriters() throws IOException {
        fill("lacking", 5);
        Program.run(Map.of(), command("lacking", "--prepare")).require();
        AtomicInteger written = new AtomicInteger();

        // It asks for the last sequence number before it copies, and again before it counts.
        Program run = importThrough("lacking", body -> {
            if (body.contains("desc") && written.incrementAndGet() <= 2) {
                source.put("/lacking/_doc/late" + written, "{}").require();
            }
        });

        assertThat(run.exitCode()).as(run.output()).isEqualTo(1);
        assertThat(run.output()).contains("late2 is missing in the copy").doesNotContain("late1");
    }

    @Test
    void itsOwnOutdatedDocumentIsNotKeptForItsHigherVersion() throws IOException {
        source.put("/reborn/_doc/1?version_type=external&version=100", "{\"v\": 1}")
                .require();
        source.put("/reborn/_settings", "{\"index.gc_deletes\": \"-1\"}").require();
        Program.run(Map.of(), command("reborn", "--prepare")).require();
        AtomicBoolean isFirstPage = new AtomicBoolean(true);
        AtomicInteger version = new AtomicInteger();

        Program run = importThrough(
                "reborn",
                body -> {
                    if (body.contains("range") && copy.get("/reborn/_doc/1").ok() && isFirstPage.getAndSet(false)) {
                        source.delete("/reborn/_doc/1").require();
                        source.put("/reborn/_doc/1?version_type=external&version=5", "{\"v\": 2}")
                                .require();
                    } else if (body.contains("desc") && version.incrementAndGet() <= 2) {
                        putInBoth("/reborn/_doc/busy?version_type=external&version=" + version, "{}");
                    }
                },
                "--external-versions");

        assertThat(run.exitCode()).as(run.output()).isEqualTo(1);
        assertThat(run.output()).contains("differs: 1 has other values");

        AtomicInteger written = new AtomicInteger();
        Program unmended = importThrough(
                "reborn",
                body -> {
                    if (body.contains("desc") && written.incrementAndGet() <= 2) {
                        putInBoth("/reborn/_doc/later" + written + "?version_type=external&version=1", "{}");
                    }
                },
                "--external-versions");

        assertThat(unmended.exitCode()).as(unmended.output()).isEqualTo(1);
        assertThat(unmended.output())
                .contains("differs: 1 has other values in the copy, at version 100", "above both sides'");

        putInBoth("/reborn/_doc/1?version_type=external&version=101", "{\"v\": 2}");
        Program.run(Map.of(), command("reborn", "--external-versions")).require();
        assertThat(copy.get("/reborn/_doc/1").json().at("/_source/v").asInt()).isEqualTo(2);
        assertThat(progressFile("reborn")).doesNotExist();
    }

    @Test
    void writesToOneFieldExcuseNoOther() throws IOException {
        fill("hot", 2);
        Program.run(Map.of(), command("hot")).require();
        source.post("/hot/_update/1", "{\"doc\": {\"paid\": 1}}").require();
        AtomicInteger written = new AtomicInteger();

        // A write comes between each reading of the source and that of the copy.
        Program run = importThrough("hot", body -> {
            if (body.contains("\"ids\"") || (body.contains("range") && written.get() < 30)) {
                String update = "{\"doc\": {\"v\": " + written.incrementAndGet() + "}}";
                for (String path : List.of("/hot/_update/0", "/hot/_update/1")) {
                    List.of(source, copy)
                            .forEach(side -> side.post(path, update).require());
                }
            }
        });

        assertThat(namedBy(run)).containsExactly(1);
        assertThat(run.output()).contains("busy: 0 ");
        assertThat(run.exitCode()).isEqualTo(1);
    }

    @Test
    void aDocumentThatWasNeverSeenEqualIsNoSuccess() throws IOException {
        fill("restless", 2);
        Program.run(Map.of(), command("restless")).require();
        AtomicInteger written = new AtomicInteger();

        // At each look both sides get a new value, and never the same one.
        Program run = importThrough(
                "restless",
                _ -> List.of(source, copy)
                        .forEach(side -> side.put("/restless/_doc/0", "{\"v\": " + written.decrementAndGet() + "}")
                                .require()),
                "--compare=0",
                "--compare=1");

        assertThat(run.output()).contains("busy: 0 ", "1 of 2 ids", "--compare ID");
        assertThat(run.exitCode()).isEqualTo(3);
        source.put("/restless/_doc/0", "{\"v\": " + written.get() + "}").require();
        assertThat(Program.run(Map.of(), command("restless", "--compare=0")).require())
                .contains("1 of 1 ids");
        assertThat(copy.get("/restless/_settings").body()).doesNotContain("gc_deletes");
    }

    @Test
    void whatOnlyTheCopyTookAfterItsPageIsNamed() throws IOException {
        fill("strayed", 20);
        AtomicBoolean isFirst = new AtomicBoolean(true);

        Program run = importThrough("strayed", _ -> {
            if (copy.get("/strayed/_doc/1").ok() && isFirst.getAndSet(false)) {
                copy.put("/strayed/_doc/1", "{}").require();
            }
        });

        assertThat(namedBy(run)).containsExactly(1);
        assertThat(run.exitCode()).isEqualTo(1);
    }

    private static List<Integer> namedBy(Program run) {
        return Pattern.compile("differs: (\\d+)")
                .matcher(run.output())
                .results()
                .map(line -> Integer.valueOf(line.group(1)))
                .sorted()
                .toList();
    }

    private void putInBoth(String path, String document) {
        List.of(source, copy).forEach(side -> side.put(path, document).require());
    }

    private void deleteByQuery(String index, String... ids) {
        copy.post("/" + index + "/_delete_by_query", Json.write(Map.of("query", Map.of("ids", Map.of("values", ids)))))
                .require();
    }

    /**
     * Documents 1 to 3 are deleted while their page is under way, and 2 is written again.
     *
     * @param inBoth false if the query has yet to reach the copy, so that the import writes them
     * @param beforeTakingBack runs after the source has said which are gone, and before the import hears it
     */
    private Program importAmidDeletes(String index, boolean inBoth, Runnable beforeTakingBack) throws IOException {
        fill(index, 20);
        Program.run(Map.of(), command(index, "--prepare")).require();
        AtomicBoolean isFirstPage = new AtomicBoolean(true);
        AtomicBoolean isFirstCheck = new AtomicBoolean(true);
        return importThrough(index, body -> {
            if (body.contains("range") && isFirstPage.getAndSet(false)) {
                // This OpenSearch lacks the module that deletes by a query.
                List.of(1, 2, 3)
                        .forEach(
                                id -> source.delete("/" + index + "/_doc/" + id).require());
                if (inBoth) {
                    deleteByQuery(index, "1", "2", "3");
                }
                List.of(source, copy)
                        .forEach(side -> side.put("/" + index + "/_doc/2", "{\"v\": 100}")
                                .require());
            } else if (body.contains("\"ids\"") && isFirstCheck.getAndSet(false)) {
                beforeTakingBack.run();
            }
        });
    }

    /** @param beforeAnswer is given the body of each request that the source has answered, before the import hears of that */
    private Program importThrough(String index, Consumer<String> beforeAnswer, String... options) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                RestClient.Response answer = source.send(
                        exchange.getRequestMethod(), exchange.getRequestURI().toString(), body);
                beforeAnswer.accept(body);
                exchange.sendResponseHeaders(answer.status(), 0);
                exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
            }
        });
        proxy.start();
        try {
            String[] command = command(index, ObjectArrays.concat("--parallel=1", options));
            command[2] = "http://127.0.0.1:" + proxy.getAddress().getPort();
            return Program.run(Map.of(), command);
        } finally {
            proxy.stop(0);
        }
    }

    @Test
    void aDocumentThatChangedUnderTheSameVersionIsNamed() throws IOException {
        String path = "/equal/_doc/1?version=5&version_type=external_gte";
        source.put(path, "{\"v\": 1}").require();
        Program.run(Map.of(), command("equal", "--external-versions")).require();
        source.put(path, "{\"v\": 2}").require();

        Program run = Program.run(Map.of(), command("equal", "--external-versions"));

        assertThat(run.output()).contains("1 has other values");
        assertThat(run.exitCode()).isEqualTo(1);
    }

    @Test
    void aSourceComesAsItWasWrittenOrIsNamed() throws IOException {
        source.put("/spelled", """
                {"mappings": {"properties": {"at": {"type": "date_nanos"}, "name": {"type": "text", "fields": {
                  "a": {"type": "text"}, "b": {"type": "text"}, "c": {"type": "text"}, "d": {"type": "text"},
                  "keyword": {"type": "keyword"}}}}}}""").require();
        String pretty = "{\r\n  \"name\": \"Ada\"\n}";
        source.put("/spelled/_doc/pretty", pretty).require();
        source.put("/spelled/_doc/remark", "{/* why */ \"name\": \"Bo\"}").require();
        source.put("/spelled/_doc/fine", "{\"at\": \"2024-01-01T00:00:00.000000001Z\"}")
                .require();

        Program run = Program.run(Map.of(), command("spelled"));

        assertThat(run.output()).contains("rejected remark", "rejected fine", "--round 'at'");
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(copy.get("/spelled/_doc/pretty").body()).contains(pretty);
        assertThat(copy.post("/spelled/_count", "{\"query\": {\"term\": {\"name.keyword\": \"Ada\"}}}")
                        .require()
                        .path("count")
                        .asInt())
                .isEqualTo(1);
        assertThat(Program.run(Map.of(), command("spelled", "--round=at")).output())
                .contains("1 documents copied");
    }

    @Test
    void aKeywordThatAnImportHadNoRoomForIsNotTakenForMissing() {
        copy.put("/crowded", """
                {"mappings": {"dynamic": true, "properties": {"name": {"type": "text", "fields": {
                  "a": {"type": "text"}, "b": {"type": "text"}, "c": {"type": "text"}, "d": {"type": "text"}}}}}}""").require();
        assertThat(copy.post("/crowded/_count", "{\"query\": {\"term\": {\"name.keyword\": \"Ada\"}}}")
                        .status())
                .isEqualTo(400);
    }

    private void fill(String index, int count) {
        source.bulk(IntStream.range(0, count)
                        .mapToObj(id -> action(index, id, 100, false, false))
                        .collect(Collectors.joining()))
                .require();
    }

    @ParameterizedTest(name = "external versions: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyEqualsItsSourceAfterACrashAmidWritesAndDeletes(boolean versioned)
            throws IOException, InterruptedException {
        String index = "moved-" + versioned;
        source.put("/" + index, "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 0}}")
                .require();
        source.bulk(IntStream.range(0, DOCUMENTS)
                        .mapToObj(id -> action(index, id, 100, false, versioned))
                        .collect(Collectors.joining()))
                .require();
        Program.run(Map.of(), command(index, "--prepare")).require();

        // These reach OpenSearch only at the end, so the import is sure to read an older state of each.
        String late = IntStream.range(0, RESERVED / 2)
                .mapToObj(id -> action(index, id, 101, id % 2 == 0, versioned))
                .collect(Collectors.joining());
        copy.bulk(late).require();
        if (versioned) {
            // OpenSearch would refuse this one, which the copy cannot know yet.
            copy.bulk(action(index, RESERVED - 1, 99, false, true)).require();
        }
        AtomicBoolean paused = new AtomicBoolean();
        CompletableFuture<Void> writing = Threads.start(() -> writeToBoth(index, versioned, 101, paused));
        String mode = "--external-versions=" + versioned;
        try {
            killOnceUnderWay(command(index, mode, "--page-size=10", "--parallel=1"), progressFile(index));
            Thread.sleep(Duration.parse(System.getProperty("cutline.importPause", "PT0S")));
            Program resumed = Program.run(Map.of(), command(index, mode, "--page-size=200"));
            assertThat(resumed.output()).contains("Going on after");
            assertThat(namedBy(resumed))
                    .isEqualTo(IntStream.range(0, RESERVED / 2).boxed().toList());
            assertThat(resumed.exitCode()).isEqualTo(1);
        } finally {
            paused.set(true);
        }
        writing.join();
        source.bulk(late).require();

        String ids = Json.write(Map.of(
                "ids",
                IntStream.range(0, DOCUMENTS + RESERVED)
                        .mapToObj(Integer::toString)
                        .toList()));
        List<String> expected = states(source, index, ids, versioned);
        assertThat(expected).anyMatch(state -> state.contains("missing"));
        assertThat(states(copy, index, ids, versioned)).isEqualTo(expected);

        paused.set(false);
        writing = Threads.start(() -> writeToBoth(index, versioned, 1_000_000_000, paused));
        try {
            Program.run(Map.of(), command(index, mode)).require();
        } finally {
            paused.set(true);
        }
        writing.join();
        assertThat(copy.get("/" + index + "/_settings").body()).doesNotContain("gc_deletes");
        assertThat(progressFile(index)).doesNotExist();
    }

    private void writeToBoth(String index, boolean versioned, long firstVersion, AtomicBoolean paused) {
        Random random = new Random(1);
        for (long version = firstVersion; !paused.get(); ) {
            StringBuilder bulk = new StringBuilder();
            for (int i = 0; i < 10; i++) {
                bulk.append(action(
                        index, RESERVED + random.nextInt(DOCUMENTS), version++, random.nextBoolean(), versioned));
            }
            source.bulk(bulk.toString()).require();
            assertThat(copy.bulk(bulk.toString()).require().findValues("status"))
                    .map(JsonNode::asInt)
                    .isSubsetOf(200, 201, 404, versioned ? 409 : 200);
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    private static void killOnceUnderWay(String[] command, Path progress) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        while (!Files.exists(progress)
                || Json.parse(Files.readString(progress)).path("read").asLong() == 0) {
            assertThat(process.waitFor(Duration.ofMillis(10)))
                    .as("the import has ended")
                    .isFalse();
        }
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().waitFor();
    }

    private static String action(String index, int id, long version, boolean delete, boolean versioned) {
        String header = "{\"%s\": {\"_index\": \"%s\", \"_id\": \"%d\"%s}}\n"
                .formatted(
                        delete ? "delete" : "index",
                        index,
                        id,
                        versioned ? ", \"version_type\": \"external\", \"version\": " + version : "");
        return delete ? header : header + "{\"v\": " + version + "}\n";
    }

    private static List<String> states(RestClient rest, String index, String ids, boolean versioned) {
        return rest.post("/" + index + "/_mget", ids)
                .require()
                .get("docs")
                .valueStream()
                .map(doc -> doc.get("_id")
                        + (doc.required("found").asBoolean()
                                ? " " + doc.get("_source") + (versioned ? doc.get("_version") : "")
                                : " missing"))
                .toList();
    }

    private String[] command(String index, String... options) {
        List<String> command = new ArrayList<>(List.of(
                Program.HOME.resolve("bin/cutline").toString(),
                "import",
                "http://" + openSearch.address(),
                index,
                "--http=" + address,
                "--progress-file=" + progressFile(index)));
        command.addAll(List.of(options));
        return command.toArray(String[]::new);
    }

    private static Path progressFile(String index) {
        return dir.resolve(index + ".json");
    }
}
