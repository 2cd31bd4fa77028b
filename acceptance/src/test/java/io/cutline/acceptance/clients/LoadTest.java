package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code bin/cutline load}, as a user runs it. */
@ExtendWith(SharedCluster.class)
class LoadTest {
    private static final String LAUNCHER = Program.HOME.resolve("bin/cutline").toString();

    private final LocalCluster cluster;

    @TempDir
    Path dir;

    LoadTest(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void csvGetsAMappingAndItsBadLinesAreNamed() throws IOException {
        Path file = Files.writeString(dir.resolve("towns.csv"), """
                \uFEFFn,zip,area,founded,port,note
                1,01067,1,2024-02-29 10:00:00.25,t,"two
                lines, ""quoted""\"

                2,80331,2.5,2020-01-01,false,""
                3,too few
                4,20095,,,,é
                5,20095,,2023-02-30,,
                """);
        Files.write(file, new byte[] {'6', ',', ',', ',', ',', ',', (byte) 0xE9}, StandardOpenOption.APPEND);

        Program run = load("towns", file, cluster.node(0).http());

        assertThat(run.output())
                .contains(
                        "line 6: 2 cells",
                        "line 8: ",
                        "line 9: not UTF-8",
                        "3 rows loaded, 0 there already, 3 rejected");
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(rows("SELECT * FROM towns ORDER BY n")).isEqualTo(Json.parse("""
                [[1, "01067", 1.0, "2024-02-29T10:00:00.250Z", true, "two\\nlines, \\"quoted\\""],
                 [2, "80331", 2.5, "2020-01-01T00:00:00Z", false, ""], [4, "20095", null, null, null, "é"]]"""));
        assertThat(load("towns", file, cluster.node(1).http()).output()).contains("0 rows loaded, 3 there already");
    }

    @Test
    void jsonKeepsWhatItCannotMapAndReplacesNothing() throws IOException {
        String first = "{\"k\": \"a/b c\", \"tags\": [1], \"at\": {\"x\": 1}, \"odd\": 1}";
        Path file = Files.write(
                dir.resolve("things.ndjson"),
                List.of(first, "{broken", "{\"k\": \"b\", \"odd\": \"x\"}", "{\"k\": \"a/b c\"}", "{}", "[]", first));

        assertThat(load("things", file, cluster.node(0).http(), "--id", "k", "--unmapped", "odd")
                        .output())
                .contains("nothing was loaded", "--unmapped 'tags'");
        Program run = load("things", file, cluster.node(0).http(), "--id", "k", "--unmapped", "tags,odd");

        assertThat(run.output())
                .contains("line 2: not JSON", "line 4: another document", "line 5: no string")
                .contains("line 6: not a JSON object", "2 rows loaded, 1 there already, 4 rejected");
        assertThat(rows("SELECT _id, * FROM things ORDER BY 1"))
                .isEqualTo(Json.parse("[[\"a/b c\", \"a/b c\", 1], [\"b\", \"b\", null]]"));
        assertThat(cluster.rest(0).get("/things/_doc/a%2Fb%20c").body()).contains(first);
    }

    @Test
    void aRowIsLoadedOnceWhateverBecomesOfTheAnswers() throws IOException {
        Path file = Files.write(
                dir.resolve("numbers.json"),
                IntStream.range(0, 12_000)
                        .mapToObj(n -> "{\"n\": " + n / 2 + "}")
                        .toList());
        HttpServer proxy = unreliableProxy();
        try {
            assertThat(load("numbers", file, "127.0.0.1:" + proxy.getAddress().getPort())
                            .require())
                    .contains("12,000 of 12,000", "12,000 rows loaded, 0 there already, 0 rejected");
        } finally {
            proxy.stop(0);
        }
        assertThat(rows("SELECT count(*), count(DISTINCT n) FROM numbers")).hasToString("[[12000,6000]]");
    }

    /** As when the node that creates the index dies, and the others say 503 until its groups have been replaced. */
    @Test
    void theStepsAroundTheRowsAreRepeatedToo() throws IOException {
        Path file = Files.writeString(dir.resolve("patient.csv"), "n\n1\n");
        Set<String> seen = ConcurrentHashMap.newKeySet();
        // Each write of a tombstone loses its first reply, as does the first request of each other method.
        HttpServer proxy = proxy((request, answer) -> request.contains(" /patient")
                        && seen.add(request.startsWith("DELETE") ? request : request.replaceFirst(" .*", ""))
                ? new RestClient.Response(503, answer.body())
                : answer);
        try {
            assertThat(load("patient", file, "127.0.0.1:" + proxy.getAddress().getPort())
                            .require())
                    .contains("1 rows loaded");
        } finally {
            proxy.stop(0);
        }
        assertThat(seen.stream().map(request -> request.replaceFirst(" .*", "")))
                .containsOnly("GET", "PUT", "POST", "DELETE");
    }

    @Test
    void noNumberIsChangedOnItsWay() throws IOException {
        cluster.rest(0).put("/digits", """
                {"mappings": {"properties": {"n": {"type": "long"}, "d": {"type": "double"}}}}""").require();
        Path file = Files.writeString(dir.resolve("digits.csv"), """
                n,d
                1234567890123456789.00,12345678901234567.89
                12345678901234567.5,1
                9007199254740993.0,-0.0
                """);

        assertThat(load("digits", file, cluster.node(0).http()).output()).contains("nothing was loaded", "--round 'd'");
        Program run = load("digits", file, cluster.node(0).http(), "--round", "d");

        assertThat(run.output()).contains("line 3: ", "2 rows loaded, 0 there already, 1 rejected");
        assertThat(rows("SELECT n, _source FROM digits ORDER BY n"))
                .isEqualTo(Json.parse(Json.write(List.of(
                        List.of(9007199254740993L, "{\"n\":9007199254740993.0,\"d\":-0.0}"),
                        List.of(1234567890123456789L, "{\"n\":1234567890123456789.00,\"d\":12345678901234567.89}")))));
    }

    @Test
    void theNullRowsOfOneColumnAreRows() throws IOException {
        load(
                        "lone",
                        Files.writeString(dir.resolve("lone.csv"), "n\n1\n\n3\n\n"),
                        cluster.node(0).http())
                .require();
        assertThat(rows("SELECT count(*), count(n) FROM lone")).hasToString("[[4,2]]");
    }

    @Test
    void rowsOfOneIdThatDifferInTheirLastDigitAreNotTheSame() throws IOException {
        Path file = Files.write(
                dir.resolve("near.ndjson"),
                List.of("{\"k\": 1, \"n\": 9007199254740993.0}", "{\"k\": 1, \"n\": 9007199254740992.0}"));
        assertThat(load("near", file, cluster.node(0).http(), "--id", "k", "--type", "n=long")
                        .output())
                .contains("1 rows loaded, 0 there already, 1 rejected");
    }

    @Test
    void theFirstNodeMayBeDownButNoneMayBeOfAnotherCluster() throws IOException {
        Path file = Files.writeString(dir.resolve("one.csv"), "n\n1\n");
        try (LocalCluster other = LocalCluster.ofNodes(1).heap("512m").start()) {
            String both = other.node(0).http() + "," + cluster.node(0).http();
            Program refused = load("split", file, both);
            assertThat(refused.output()).contains("different clusters");
            assertThat(refused.exitCode()).isNotZero();

            other.kill(0);
            assertThat(load("split", file, both).require()).contains("Created split", "1 rows loaded");
        }
    }

    @Test
    void aCorrectedSheetIsNotCountedTwice() throws IOException {
        String http = cluster.node(0).http();
        Path first = Files.writeString(dir.resolve("first.csv"), "k,n\na,1\nb,2\nc,3\nd,4\n");
        Path corrected = Files.writeString(dir.resolve("corrected.csv"), "k,n\na,1\nb,20\nc,3\nd,4\n");
        load("sheet", first, http).require();
        assertThat(load("sheet", corrected, http).output()).contains("an earlier edition", "nothing was loaded");
        load("sheet", Files.writeString(dir.resolve("next.csv"), "k,n\na,1\ne,5\nf,6\n"), http, "--append")
                .require();
        assertThat(rows("SELECT count(*) FROM sheet")).hasToString("[[7]]");
        assertThat(load("sheet", corrected, http, "--append").require()).contains("4 rows loaded");

        load("keyed", first, http, "--id", "k").require();
        load("keyed", corrected, http, "--id", "k", "--replace").require();
        Path twice = Files.writeString(dir.resolve("twice.csv"), "k,n\na,7\nb,8\na,9\n");
        assertThat(load("keyed", twice, http, "--id", "k", "--replace").output())
                .contains("lines 2 and 4");
        assertThat(rows("SELECT count(*), sum(n)::int FROM keyed")).hasToString("[[4,28]]");
    }

    @Test
    void anEditionIsRefusedWhateverItsLength() throws IOException {
        String http = cluster.node(0).http();
        String header = "k,zip,amount,day";
        String row = "%d,01067,10.50,2024-01-31";
        load("editions", table(header, row, 0, 100), http).require();

        for (Path edition : List.of(
                table(header, row, 0, 20_000),
                table(header, "%d,1067,10.5,1/31/2024 0:00", 40, 50),
                table(header + ",currency", row + ",EUR", 0, 100))) {
            assertThat(load("editions", edition, http, "--unmapped=currency").output())
                    .contains("an earlier edition");
        }
        assertThat(load("editions", table(header, row, 0, 100), http, "--id", "k", "--replace")
                        .output())
                .contains("an earlier edition");
        load("editions", table(header, row, 95, 195), http, "--append").require();
        assertThat(rows("SELECT count(*) FROM editions")).hasToString("[[200]]");
    }

    @Test
    void aFieldThatTheIndexLacksIsNotLeftOutUnasked() throws IOException {
        String http = cluster.node(0).http();
        load("renamed", table("k,price", "%d,5", 0, 10), http).require();
        Path json = Files.writeString(dir.resolve("renamed.json"), "{\"k\": 20, \"cost\": 5}");
        for (Path file : List.of(table("k,cost", "%d,5", 10, 20), json)) {
            Program run = load("renamed", file, http, "--append");
            assertThat(run.output()).contains("nothing was loaded", "--unmapped 'cost'");
            assertThat(run.exitCode()).isEqualTo(4);
        }
        assertThat(load("renamed", json, http, "--append", "--shards=2").output())
                .contains("--shards differs");
        load("renamed", json, http, "--append", "--shards=6", "--unmapped=cost").require();
        assertThat(rows("SELECT count(*), count(price) FROM renamed")).hasToString("[[11,10]]");
    }

    @Test
    void theHitsOfASearchKeepTheirIds() throws IOException {
        Path file = Files.writeString(dir.resolve("hits.json"), """
                {"_index": "old", "_id": "a", "_score": 1, "sort": [1], "_source": {"kg": 4.50}}
                {"_index": "old", "_source": {"kg": 5}, "_id": "b"}
                """);
        load("sacks", file, cluster.node(0).http()).require();
        assertThat(cluster.rest(0)
                        .get("/sacks/_doc/a")
                        .require()
                        .at("/_source/kg")
                        .asDouble())
                .isEqualTo(4.5);
    }

    @Test
    void theActionsOfABulkAreAppliedInTheirOrder() throws IOException {
        Path file = Files.writeString(dir.resolve("bulk.json"), """
                {"index": {"_index": "sample", "_type": "_doc", "_id": "a"}}
                {"kg": 5}
                {"create": {"_id": 7}}
                {"kg": 6}
                {"index": {}}
                {"kg": 70}
                {"update": {"_id": "a"}}
                {"doc": {"kg": 8}}
                {"update": {"_id": "b"}}
                {"doc": {"kg": 800}, "doc_as_upsert": true}
                {"delete": {"_id": "a"}}
                {"delete": {"_id": "never"}}
                {"index": {"_id": "c", "version": 5, "version_type": "external"}}
                {"kg": 9000}
                """);
        HttpServer proxy = unreliableProxy();
        try {
            assertThat(load("crates", file, "127.0.0.1:" + proxy.getAddress().getPort())
                            .require())
                    .contains("8 actions applied, 0 there already, 0 rejected");
        } finally {
            proxy.stop(0);
        }
        String http = cluster.node(0).http();
        assertThat(load("crates", file, http).require()).contains("5 actions applied, 3 there already");
        assertThat(rows("SELECT count(*), sum(kg)::int FROM crates")).hasToString("[[4,9876]]");

        Program next = load("crates", Files.writeString(file, """
                {"create": {"_id": 7}}
                {"kg": 1}
                {"update": {"_id": "a"}}
                {"doc": {"kg": 1}}
                {"delete": {"_id": "c"}}
                """), http);
        assertThat(next.output()).contains("line 2: ", "line 4: ", "1 actions applied, 0 there already, 2 rejected");
        assertThat(next.exitCode()).isEqualTo(1);
        assertThat(rows("SELECT count(*), sum(kg)::int FROM crates")).hasToString("[[3,876]]");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void anUpsertIsAppliedOnceWhicheverReplyIsLost(int lost) throws IOException {
        String index = "visits" + lost;
        String http = cluster.node(0).http();
        String visit = "{\"update\": {\"_id\": \"%s\"}}\n{\"doc\": {\"%s\": 2}, \"upsert\": {\"a\": 1, \"b\": 1}}\n";
        load(index, Files.writeString(dir.resolve("old.csv"), "k,a,b\nold,0,0\n"), http, "--id=k")
                .require();
        Path file = Files.writeString(
                dir.resolve("visits.json"),
                visit.repeat(4).formatted("new", "a", "old", "a", "twice", "a", "twice", "b"));
        var bulks = new AtomicInteger();
        HttpServer proxy = proxy((request, answer) -> request.equals("POST /_bulk") && bulks.incrementAndGet() == lost
                ? new RestClient.Response(503, "{}")
                : answer);
        try {
            assertThat(load(index, file, "127.0.0.1:" + proxy.getAddress().getPort())
                            .require())
                    .contains("4 actions applied");
        } finally {
            proxy.stop(0);
        }
        String query = "SELECT _id, a, b FROM " + index + " ORDER BY 1";
        JsonNode once = Json.parse("[[\"new\", 1, 1], [\"old\", 2, 0], [\"twice\", 1, 2]]");
        assertThat(rows(query)).isEqualTo(once);

        Program again = load(index, file, http);
        assertThat(again.output()).contains("nothing was loaded", "--rerun");
        assertThat(again.exitCode()).isEqualTo(4);
        assertThat(load(index, file, http, "--rerun").require()).contains("2 actions applied, 2 there already");
        assertThat(rows(query)).isEqualTo(once);
        load(index, file, http, "--no-rerun").require();
        assertThat(rows(query)).isEqualTo(Json.parse("[[\"new\", 2, 1], [\"old\", 2, 0], [\"twice\", 2, 2]]"));
    }

    @Test
    void aRerunAppliesEveryUpdateOfADocumentThatWasThereBefore() throws IOException {
        cluster.rest(0).put("/reruns", """
                {"mappings": {"properties": {"a": {"type": "long"}, "b": {"type": "long"}}}}""").require();
        cluster.rest(0).put("/reruns/_doc/old", "{\"a\": 7, \"b\": 7}").require();
        Path file = Files.writeString(dir.resolve("reruns.json"), """
                {"update": {"_id": "old"}}
                {"doc": {"a": 1}, "upsert": {"a": -1, "b": -1}}
                {"update": {"_id": "old"}}
                {"doc": {"b": 2}, "upsert": {"a": -1, "b": -1}}
                """);

        load("reruns", file, cluster.node(0).http(), "--rerun").require();

        assertThat(rows("SELECT a, b FROM reruns")).hasToString("[[1,2]]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theUsualTimesOfJsonAreDates(boolean isDynamic) throws IOException {
        String index = "spaced_" + isDynamic;
        if (isDynamic) {
            cluster.rest(0)
                    .put("/" + index, "{\"mappings\": {\"dynamic\": true}}")
                    .require();
        }
        Path file = Files.writeString(dir.resolve("spaced.json"), """
                {"at": "2024-01-05 10:00:00"}
                {"at": "2024-01-05T09:00:00.5Z"}
                """);
        load(index, file, cluster.node(0).http()).require();
        assertThat(rows("SELECT at FROM " + index + " ORDER BY 1"))
                .isEqualTo(Json.parse("[[\"2024-01-05T09:00:00.500Z\"], [\"2024-01-05T10:00:00Z\"]]"));
    }

    @Test
    void aDynamicIndexTakesNoStringForTextThatMayBeADate() throws IOException {
        cluster.rest(0).put("/guessing", """
                {"mappings": {"dynamic": true, "properties": {"raw": {"enabled": false}, "by": {"properties": {"n": {"type": "long"}}}}}}""").require();
        String http = cluster.node(0).http();
        Path file = Files.writeString(dir.resolve("guessing.json"), "{\"day\": \"31.01.2024\"}\n");
        assertThat(load("guessing", file, http).output()).contains("nothing was loaded", "an amount or a date");

        Files.writeString(file, """
                {"raw": {"v": "1.5"}, "day": "2024/01/31", "by": {"at": "2024-01-31 10:00"}, "stops": [{"at": "2024-01-31 11:00"}]}""");
        load("guessing", file, http).require();
        assertThat(rows("SELECT day, \"by.at\", \"stops.at\" FROM guessing")).isEqualTo(Json.parse("""
                [["2024-01-31T00:00:00Z", "2024-01-31T10:00:00Z", ["2024-01-31T11:00:00Z"]]]"""));
    }

    @Test
    void theSameFileUnderAnotherIdIsRefused() throws IOException {
        String http = cluster.node(0).http();
        Path file = Files.writeString(dir.resolve("keys.json"), "{\"k\": 1, \"item\": {\"code\": \"a\"}}");
        load("rekeyed", file, http, "--id=item.code").require();
        load("rekeyed", file, http, "--id=item.code").require();
        assertThat(load("rekeyed", file, http, "--id=k").output()).contains("--append");
        assertThat(rows("SELECT count(*) FROM rekeyed")).hasToString("[[1]]");
        load("rekeyed", file, http, "--id=k", "--append").require();
        assertThat(load("rekeyed", file, http, "--id=item.code").output()).contains("--append");
    }

    @Test
    void anEditionThatChangesEveryRowIsRefused() throws IOException {
        String http = cluster.node(0).http();
        String header = "k,rate_per_hour,town,day";
        Path first = table(header, "%d,1,Kiev,2024-01-30", 0, 10);
        load("repriced", first, http).require();

        for (String row : List.of("%d,2,Kiev,2024-01-30", "%d,1,Kyiv,2024-01-30", "%d,1,Kiev,2024-01-31")) {
            Program run = load("repriced", table(header, row, 0, 10), http);
            assertThat(run.output()).contains("an earlier edition", "--append");
            assertThat(run.exitCode()).isEqualTo(4);
        }
        assertThat(rows("SELECT count(*) FROM repriced")).hasToString("[[10]]");

        load("repriced", table(header, "%d,2,Kyiv,2024-01-31", 0, 10), http, "--append")
                .require();
        assertThat(load("repriced", first, http).require()).contains("0 rows loaded, 10 there already");
    }

    /** The second runs from start to end while the first has found the index empty, or has made it, and has sent no row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoFirstLoadsAtOnceOneIsRefused(boolean exists) throws IOException {
        String index = "contested_" + exists;
        String http = cluster.node(0).http();
        if (exists) {
            cluster.rest(0)
                    .put("/" + index, "{\"mappings\": {\"dynamic\": true}}")
                    .require();
        }
        Path edition = table("k,n", "%d,2", 0, 10);
        var second = new AtomicReference<Program>();
        HttpServer proxy = proxy((request, answer) -> {
            if (request.equals(exists ? "POST /_sql" : "PUT /" + index) && second.get() == null) {
                try {
                    second.set(load(index, edition, http));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return answer;
        });
        try {
            Program first = load(
                    index,
                    table("k,n", "%d,1", 0, 10),
                    "127.0.0.1:" + proxy.getAddress().getPort());
            assertThat(first.output()).contains("an earlier edition");
            assertThat(List.of(first.exitCode(), second.get().exitCode())).containsExactly(4, 0);
        } finally {
            proxy.stop(0);
        }
        assertThat(rows("SELECT count(*), sum(n) FROM " + index)).hasToString("[[10,20]]");
    }

    /** The first never gives its turn back, as when it is killed. */
    @Test
    void aFirstLoadThatEndedBeforeAnyRowCanBeRunAgain() throws IOException {
        Path file = table("k,n", "%d,1", 0, 10);
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        var isCut = new AtomicBoolean();
        proxy.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().toString();
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                isCut.compareAndSet(false, path.equals("/_bulk"));
                RestClient.Response answer = isCut.get()
                        ? new RestClient.Response(403, "{}")
                        : cluster.rest(0).send(exchange.getRequestMethod(), path, body);
                exchange.sendResponseHeaders(answer.status(), 0);
                exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
            }
        });
        proxy.start();
        try {
            assertThat(load("resumed", file, "127.0.0.1:" + proxy.getAddress().getPort())
                            .output())
                    .contains("stopped at line");
        } finally {
            proxy.stop(0);
        }
        assertThat(load("resumed", file, cluster.node(0).http()).require()).contains("10 rows loaded");
    }

    @Test
    void rowsThatBringTheirIdsComeInPartsUnasked() throws IOException {
        String http = cluster.node(0).http();
        load("in_pieces", table("k,n", "%d,1", 0, 10), http, "--id=k").require();
        load("in_pieces", table("k,n", "%d,1", 5, 15), http, "--id=k").require();
        assertThat(rows("SELECT count(*) FROM in_pieces")).hasToString("[[15]]");
    }

    @Test
    void anAnswerThatBreaksOffDoesNotShowAnEmptyIndex() throws IOException {
        load("broken_off", table("k,n", "%d,1", 0, 10), cluster.node(0).http()).require();
        var queries = new AtomicInteger();
        HttpServer proxy = proxy((request, answer) -> request.equals("POST /_sql") && queries.incrementAndGet() <= 2
                ? new RestClient.Response(200, "{\"rows\": [], \"error\": {\"reason\": \"a node has gone\"}}")
                : answer);
        try {
            assertThat(load(
                                    "broken_off",
                                    table("k,n", "%d,1", 0, 11),
                                    "127.0.0.1:" + proxy.getAddress().getPort())
                            .output())
                    .contains("an earlier edition");
        } finally {
            proxy.stop(0);
        }
    }

    /** @param change gets each request's method and path, and the cluster's answer */
    private HttpServer proxy(BiFunction<String, RestClient.Response, RestClient.Response> change) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange) {
                String method = exchange.getRequestMethod();
                String path = exchange.getRequestURI().toString();
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                RestClient.Response answer =
                        change.apply(method + " " + path, cluster.rest(0).send(method, path, body));
                exchange.sendResponseHeaders(answer.status(), 0);
                exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
            }
        });
        proxy.start();
        return proxy;
    }

    private Path table(String header, String row, int from, int to) throws IOException {
        return Files.write(
                Files.createTempFile(dir, "table", ".csv"),
                Stream.concat(Stream.of(header), IntStream.range(from, to).mapToObj(row::formatted))
                        .toList());
    }

    @Test
    void noColumnOfAnExistingIndexDropsADigitUnasked() throws IOException {
        cluster.rest(0).put("/coarse", """
                {"mappings": {"dynamic": true, "properties": {"at": {"type": "date"}, "n": {"type": "long", "coerce": true},
                  "lines": {"type": "nested", "properties": {"price": {"type": "scaled_float", "scaling_factor": 100}}}}}}""").require();
        Path file = Files.writeString(dir.resolve("fine.json"), """
                {"at": "2024-01-01T00:00:00.000001Z", "n": 19.99, "lines": [{"price": 1.005}], "late": "2024-01-01T00:00:00.000001Z"}""");

        Program run = load("coarse", file, cluster.node(0).http());

        assertThat(run.output()).contains("--round 'at,n,lines.price,late'");
        assertThat(run.exitCode()).isEqualTo(4);
        assertThat(rows("SELECT count(*) FROM coarse")).hasToString("[[0]]");
    }

    @Test
    void aFileThatIsReadInAnotherWayIsNotSaidToBeThereAlready() throws IOException {
        String http = cluster.node(0).http();
        Path file = Files.writeString(dir.resolve("marks.csv"), "k;n\na;12.000\nb;3\n");
        load("reread", file, http, "--decimal", "point").require();

        assertThat(load("reread", file, http, "--decimal", "comma").output())
                .contains("--replace", "0 rows loaded, 1 there already, 1 rejected");
        load("reread", file, http, "--decimal", "comma", "--replace").require();
        assertThat(rows("SELECT count(*), sum(n)::int FROM reread")).hasToString("[[2,12003]]");
    }

    @Test
    void aDynamicIndexGetsTheTypesThatANewOneWould() throws IOException {
        cluster.rest(0).put("/growing", "{\"mappings\": {\"dynamic\": true}}").require();
        Path file = Files.writeString(dir.resolve("growing.csv"), "n,code\n100,1E5\n19.99,7\n");
        load("growing", file, cluster.node(0).http(), "--type", "code=keyword").require();

        assertThat(rows("SELECT * FROM growing ORDER BY n")).hasToString("[[19.99,\"7\"],[100.0,\"1E5\"]]");
    }

    @Test
    void aDynamicTemplateDropsNoDigitUnasked() throws IOException {
        cluster.rest(0).put("/ruled", """
                {"mappings": {"dynamic_templates": [{"money": {"match_mapping_type": "double", "unmatch": "exact*",
                  "mapping": {"type": "scaled_float", "scaling_factor": 100}}}]}}""").require();
        Path file = Files.writeString(dir.resolve("ruled.json"), "{\"rate\": 0.12345, \"exact_rate\": 0.12345}\n");
        String http = cluster.node(0).http();

        assertThat(load("ruled", file, http).output()).contains("nothing was loaded", "--round 'rate'");
        load("ruled", file, http, "--round", "rate").require();
    }

    @Test
    void aGzippedJsonArrayKeepsItsDigits() throws IOException {
        Path file = Files.write(dir.resolve("films.json.gz"), gzip("""
                [
                  {"title": "é", "gross": 9007199254740993, "by": {"name": "a"}, "score": 1.50},
                  7,
                  {"title": "b",
                   "gross": null}
                ]"""));
        assertThat(load("films", file, cluster.node(0).http()).output())
                .contains("line 2: not a JSON object", "2 rows loaded, 0 there already, 1 rejected");
        assertThat(rows("SELECT *, _source LIKE '%1.50}' FROM films ORDER BY 1"))
                .isEqualTo(Json.parse("""
                [["b", null, null, null, false], ["é", 9007199254740993, "a", 1.5, true]]"""));
    }

    @Test
    void parquetKeepsItsTypes() throws IOException, SQLException {
        Path file = dir.resolve("trips[1].parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duck.createStatement()) {
            statement.execute("""
                    COPY (SELECT i::int AS n, '2024-01-01' AS code, NULL::double AS nothing, 1.25::decimal(5, 2) AS fare, date '2024-02-29' AS day,
                                 timestamp '2024-03-31 02:30:00.25' AS local, timestamptz '2024-10-27 02:30+02' AS instant, [1, 2] AS stops,
                                 {'name': 'x', 'born': date '2000-01-01'} AS driver
                          FROM range(12000) AS r(i)) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 4096)""".formatted(file));
        }
        String command = "TZ=Europe/Berlin \"$0\" load trips \"$1\" --type 'stops=long[]' --http "
                + cluster.node(0).http();
        assertThat(Program.run(Map.of(), "sh", "-c", command, LAUNCHER, file.toString())
                        .require())
                .contains("12,000 rows loaded");
        assertThat(
                        rows(
                                "SELECT n, code, nothing, fare, day, local, instant, \"driver.name\", \"driver.born\", stops FROM trips WHERE n = 11999"))
                .isEqualTo(Json.parse("""
                [[11999, "2024-01-01", null, 1.25, "2024-02-29T00:00:00Z", "2024-03-31T02:30:00.250Z", "2024-10-27T00:30:00Z", "x", "2000-01-01T00:00:00Z", [1, 2]]]"""));
    }

    @Test
    void whatIsPipedInIsLoadedOnce() throws IOException {
        String command = "printf 'a,b\\n1,x\\n2,y\\n' | gzip -n | \"$0\" load piped - --delimiter , --http "
                + cluster.node(0).http();
        assertThat(Program.run(Map.of(), "sh", "-c", command, LAUNCHER).require())
                .contains("2 rows loaded");
        assertThat(Program.run(Map.of(), "sh", "-c", command, LAUNCHER).require())
                .contains("0 rows loaded, 2 there already");
        assertThat(rows("SELECT * FROM piped ORDER BY 1")).hasToString("[[1,\"x\"],[2,\"y\"]]");
    }

    /** Each fault lies beyond the rows from which a mapping is guessed. */
    @Test
    void aFileThatCannotBeReadLeavesNoIndex() throws IOException {
        byte[] whole = gzip("{\"n\": 1}\n".repeat(500_000));
        Map<String, byte[]> files = Map.of(
                "cut.json.gz", Arrays.copyOf(whole, whole.length - 100),
                "cut.json", ("[" + "{\"n\": 1},\n".repeat(11_000)).getBytes(StandardCharsets.UTF_8),
                "quote.csv", ("n\n" + "1\n".repeat(11_000) + "\"2\n").getBytes(StandardCharsets.UTF_8),
                "prose.txt", "{\"n\": 1}\nDear reader,\nthis is no data.\n".getBytes(StandardCharsets.UTF_8),
                "cut.parquet", "PAR1 and no more".getBytes(StandardCharsets.UTF_8));
        for (var file : files.entrySet()) {
            Program run = load(
                    "unread",
                    Files.write(dir.resolve(file.getKey()), file.getValue()),
                    cluster.node(0).http());
            assertThat(cluster.rest(0).get("/unread").status())
                    .as(file.getKey())
                    .isEqualTo(404);
            assertThat(run.output()).contains(file.getKey(), "nothing was loaded");
            assertThat(run.exitCode()).isEqualTo(4);
        }
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    /** Applies the first bulk and hangs up, applies the second and says 503, and refuses the third. */
    private HttpServer unreliableProxy() throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        var bulks = new AtomicInteger();
        proxy.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().toString();
                String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                int bulk = path.equals("/_bulk") ? bulks.incrementAndGet() : 0;
                RestClient.Response answer = bulk == 3
                        ? new RestClient.Response(429, "{}")
                        : cluster.rest(0).send(exchange.getRequestMethod(), path, body);
                if (bulk != 1) {
                    exchange.sendResponseHeaders(bulk == 2 ? 503 : answer.status(), 0);
                    exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
                }
            }
        });
        proxy.start();
        return proxy;
    }

    private JsonNode rows(String query) {
        return cluster.rest(0)
                .post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .require()
                .get("rows");
    }

    private static Program load(String index, Path file, String http, String... options) throws IOException {
        Stream<String> command = Stream.of(LAUNCHER, "load", index, file.toString(), "--http", http);
        return Program.run(Map.of(), Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    }
}
