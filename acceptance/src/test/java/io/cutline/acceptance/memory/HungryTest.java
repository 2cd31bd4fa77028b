package io.cutline.acceptance.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * No statement or document may end a node that has a heap of 1 GB. For a longer hunt, set {@code -Dhungry.seed} and {@code
 * -Dhungry.rounds}, and perhaps {@code -Dhungry.connections}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HungryTest {
    private static final int NODES = 3;
    private static final int TINY_ROWS = 5_000;
    private static final int WIDE_ROWS = 60;
    private static final int WIDE_CHARACTERS = 1_000_000;
    private static final int HUGE_CHARACTERS = 15_000_000;
    private static final int STATEMENTS_AT_ONCE = 8;

    /** Each gets a bulk in every round, and adds a slow statement. Their groups apply and flush side by side. */
    private static final int MORE_INDICES = 4;

    private static final int ROWS_READ = 20;

    /** Done, a limit, a timeout, a value out of range, or a cluster that is too busy. Never a bug, or a lost connection. */
    private static final String ACCEPTABLE =
            "ok|(53000|53100|54...|57014|22...|58000) .*|53200 .*cutline\\.\\w*query_memory.*";

    private static LocalCluster cluster;

    @BeforeAll
    static void load() {
        cluster = LocalCluster.ofNodes(NODES).heap("1g").start();
        create("tiny", 3, TINY_ROWS, n -> "x " + n);
        create("wide", 2, WIDE_ROWS, n -> "x".repeat(WIDE_CHARACTERS - 4) + (1000 + n));
        create("huge", 2, 2, _ -> "x".repeat(HUGE_CHARACTERS));
        create("changing", 2, 0, _ -> "");
        for (int i = 0; i < MORE_INDICES; i++) {
            create("changing" + i, 1, 0, _ -> "");
        }
        cluster.awaitGreen();
        Visibility.awaitBy(() -> cluster.rest(0).post("/_refresh", ""));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void allMemoryIsGivenBack() {
        for (int node = 0; node < NODES; node++) {
            RestClient rest = cluster.rest(node);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> rest.get("/metrics").body().contains("\ncutline_memory_bytes{use=\"queries\"} 0.0"));
        }
    }

    @Test
    void whatFitsAFewRowsAtATimeIsAnswered() {
        String joined = " FROM tiny t JOIN wide w ON w.n = t.n / 10000";
        assertThat(answer("SELECT max(length(repeat('x', 1000000) || k)) FROM tiny"))
                .isEqualTo("[[1000005]]");
        assertThat(answer("SELECT count(*) FROM tiny WHERE strpos(lpad(k, 300000, 'y'), 'k499') > 0"))
                .isEqualTo("[[11]]");
        assertThat(answer("SELECT max(length(w.body || t.k))" + joined)).isEqualTo("[[1000005]]");
        assertThat(answer("SELECT n, length(b) FROM (SELECT t.n, w.body AS b" + joined + " ORDER BY 1 DESC LIMIT 1) l"))
                .isEqualTo("[[4999,1000000]]");
        assertThat(answer("SELECT count(*) FROM wide WHERE _source LIKE '%x1042%' AND body IS NOT NULL"))
                .isEqualTo("[[1]]");
        assertThat(answer("SELECT count(DISTINCT rpad(k, 50000)) FROM tiny")).isEqualTo("[[5000]]");
        assertThat(answer("SELECT sum(length(upper(body))) FROM huge")).isEqualTo("[[30000000]]");
        assertThat(outcome(0, "SELECT repeat(k, 200000) FROM tiny", "1min")).isEqualTo("ok");
    }

    @Test
    void aRowThatCannotFitFailsAloneAndNamesTheSetting() {
        String columns = "repeat(body, 30) || 1" + ", repeat(body, 30) || 2".repeat(40);

        assertThat(outcome(0, "SELECT " + columns + " FROM wide", "1min"))
                .startsWith("53200")
                .contains("query_memory");
        assertThat(answer("SELECT count(*) FROM wide")).isEqualTo("[[" + WIDE_ROWS + "]]");
    }

    @Test
    void parametersCannotStandForEndlessDigits() {
        String list = IntStream.rangeClosed(1, 100)
                .mapToObj(i -> "$" + i + "::numeric")
                .collect(Collectors.joining(", "));
        Object[] huge = Collections.nCopies(100, "1e131000").toArray();

        assertThat(cluster.rest(0).sql("SELECT 0 IN (" + list + ")", huge).body())
                .contains("digits in all");
    }

    @Test
    void manyReadsOfOneHugeDocumentAreAnsweredOrRefused() {
        String source = "{\"pad\":\"" + "€😀x".repeat(HUGE_CHARACTERS / 8) + "\"}";
        cluster.rest(0).put("/changing/_doc/read", " " + source + "\n").require();
        IntFunction<String> read = node -> {
            RestClient.Response reply = cluster.rest(node).get("/changing/_doc/read");
            boolean whole = reply.status() == 200 && reply.body().endsWith(":" + source + "}");
            return whole ? "ok" : String.valueOf(reply.status());
        };

        List<CompletableFuture<String>> reads = IntStream.range(0, 150)
                .mapToObj(i -> start(() -> read.apply(i % NODES)))
                .toList();

        assertThat(reads.stream().map(CompletableFuture::join)).isSubsetOf("ok", "429");
        assertThat(IntStream.range(0, NODES).mapToObj(read)).containsOnly("ok");
    }

    @Test
    void hugeTextsForManyGroupsAtOnceEndNoNode() {
        int groups = 12;
        for (int i = 0; i < groups; i++) {
            create("flooded" + i, 1, 0, _ -> "");
        }
        String source = IntStream.range(0, 2_200_000)
                .mapToObj(Integer::toHexString)
                .collect(Collectors.joining(" ", "{\"body\":\"€", "\"}"));

        List<CompletableFuture<String>> writes = IntStream.range(0, groups)
                .mapToObj(i -> start(() -> String.valueOf(cluster.rest(i % NODES)
                        .put("/flooded" + i + "/_doc/1", source)
                        .status())))
                .toList();

        assertThat(writes.stream().map(CompletableFuture::join)).isSubsetOf("201", "429", "503");
        for (int i = 0; i < groups; i++) {
            String path = "/flooded" + i + "/_doc/2";
            RestClient rest = cluster.rest(i % NODES);
            await().atMost(Duration.ofMinutes(3))
                    .until(() -> rest.put(path, "{}").ok());
        }
        cluster.awaitGreen();
        IntStream.range(0, groups).forEach(i -> cluster.rest(0).delete("/flooded" + i));
    }

    @Test
    void aWideDocumentIsReadBackWhole() {
        String source = "{\"pad\":\"" + "€😀x".repeat(WIDE_CHARACTERS / 8) + "\"}";
        cluster.rest(0).put("/changing/_doc/read", " " + source + "\n").require();
        assertThat(IntStream.range(0, NODES))
                .allMatch(node ->
                        cluster.rest(node).get("/changing/_doc/read").body().endsWith(":" + source + "}"));
    }

    @Test
    void noMixOfStatementsAndDocumentsEndsANode() throws IOException {
        long seed = Long.getLong("hungry.seed", 1);
        for (int round = 0; round < Integer.getInteger("hungry.rounds", 8); round++) {
            Random random = new Random(seed * 1_000_003 + round);
            List<String> sent = new ArrayList<>();
            List<CompletableFuture<String>> outcomes = new ArrayList<>();
            startMix(round, random, sent, outcomes);
            String title = "seed " + seed + ", round " + round;
            try (HungryConnections connections = new HungryConnections()) {
                if (round % 2 == 1) {
                    startWorkOnChanges(random, sent, outcomes);
                }
                if (round % 4 == 1) {
                    int count = Integer.getInteger("hungry.connections", 200);
                    title += "\n" + connections.open(cluster.node(random.nextInt(NODES)), count, random);
                }
                outcomes.forEach(CompletableFuture::join);
            }
            judge(title, sent, outcomes);
        }
    }

    private static void startMix(
            int round, Random random, List<String> sent, List<CompletableFuture<String>> outcomes) {
        for (int i = 0; i < STATEMENTS_AT_ONCE; i++) {
            // Copies of one statement peak together, and are answered as repeats.
            String query = i > 0 && round % 4 == 3 ? sent.getFirst() : new HungryStatements(random).next();
            int node = random.nextInt(NODES);
            sent.add(query);
            outcomes.add(start(() -> outcome(node, query, "2s")));
        }
        for (int i = 0; i < 2; i++) {
            String bulk = new HungryDocuments(random, "changing").nextBulk();
            sent.add(bulk);
            outcomes.add(startBulk(random.nextInt(NODES), bulk));
        }
    }

    @Test
    void whatTimesOutLeavesNoWorkBehind() {
        Random random = new Random(Long.getLong("hungry.seed", 1));
        for (String query : new HungryStatements(random).endless()) {
            assertThat(brief(outcome(random.nextInt(NODES), query, "1s")))
                    .as(brief(query))
                    .matches(ACCEPTABLE);
        }
        for (int node = 0; node < NODES; node++) {
            RestClient rest = cluster.rest(node);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> rest.get("/metrics").body().contains("\ncutline_scans_running 0.0"));
            assertThat(outcome(node, "SELECT count(*) AS never_planned FROM tiny", "1min"))
                    .isEqualTo("ok");
        }
    }

    /** Each value has 131,000 digits, and takes tens of milliseconds to write out. It goes last, to meet any memory that the others have left held. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aTimeoutEndsTheWritingOfOneRow() {
        String query =
                "SELECT x" + ", x".repeat(600) + " FROM (SELECT max(7e131000 / 3 + n) AS x FROM tiny WHERE n = 1) t";
        assertThat(outcome(0, query, "1s")).startsWith("57014");
    }

    private static void startWorkOnChanges(Random random, List<String> sent, List<CompletableFuture<String>> outcomes) {
        for (int node : IntStream.range(0, NODES).toArray()) {
            String query = new HungryStatements(random).nextOnChanges();
            sent.add(query);
            outcomes.add(start(() -> outcome(node, query, "3s")));
        }
        sent.add(new HungryDocuments(random, "changing").nextForFlushes());
        outcomes.add(startBulk(random.nextInt(NODES), sent.getLast()));
    }

    private static CompletableFuture<String> startBulk(int node, String bulk) {
        return start(() -> cluster.rest(node).bulk(bulk).status() == 500 ? "a bug" : "ok");
    }

    @Test
    void noMixOfSlowStatementsAndWritesToManyIndicesEndsANode() {
        long seed = Long.getLong("hungry.seed", 1);
        for (int round = 0; round < Integer.getInteger("hungry.rounds", 8); round++) {
            Random random = new Random(seed * 1_000_003 + round);
            List<String> sent = new ArrayList<>();
            List<CompletableFuture<String>> outcomes = new ArrayList<>();
            startMix(round, random, sent, outcomes);
            for (int i = 0; i < MORE_INDICES; i++) {
                String query = new HungryStatements(random).nextSlow();
                String bulk = new HungryDocuments(random, "changing" + i).nextBulk();
                int node = random.nextInt(NODES);
                sent.addAll(List.of(query, bulk));
                outcomes.add(start(() -> outcome(node, query, "2s")));
                outcomes.add(startBulk(random.nextInt(NODES), bulk));
            }
            judge("seed " + seed + ", round " + round, sent, outcomes);
        }
    }

    @Test
    void noMixOfAnalyticStatementsEndsANode() {
        long seed = Long.getLong("hungry.seed", 1);
        for (int round = 0; round < Integer.getInteger("hungry.rounds", 6); round++) {
            Random random = new Random(seed * 1_000_003 + round);
            List<String> sent = new ArrayList<>();
            List<CompletableFuture<String>> outcomes = new ArrayList<>();
            for (int i = 0; i < STATEMENTS_AT_ONCE; i++) {
                String query = i > 0 && round % 4 == 3 ? sent.getFirst() : new HungryStatements(random).nextAnalytic();
                int node = random.nextInt(NODES);
                sent.add(query);
                outcomes.add(start(() -> outcome(node, query, "2s")));
            }
            judge("seed " + seed + ", round " + round, sent, outcomes);
            // The timeout answers the client, and only this shows that the work has stopped too.
            allMemoryIsGivenBack();
        }
    }

    private static void judge(String round, List<String> sent, List<CompletableFuture<String>> outcomes) {
        List<String> ended = outcomes.stream().map(CompletableFuture::join).toList();
        StringBuilder story = new StringBuilder(round);
        for (int i = 0; i < sent.size(); i++) {
            story.append("\n").append(brief(sent.get(i))).append("\n    ").append(brief(ended.get(i)));
        }
        // Prints every round, which is nothing to measure. It is off because a failure prints its own round. Turn
        // it on to see what led up to one. See journal/bounded-batches.md.
        if (Boolean.getBoolean("hungry.verbose")) {
            System.out.println(story);
        }
        assertThat(cluster.nodes())
                .as("%s", story)
                .allMatch(node -> ProcessHandle.of(node.pid()).isPresent());
        assertThat(ended.stream().map(HungryTest::brief)).as("%s", story).allMatch(each -> each.matches(ACCEPTABLE));
    }

    private static CompletableFuture<String> start(Supplier<String> request) {
        return CompletableFuture.supplyAsync(request, Thread::startVirtualThread)
                .exceptionally(Throwable::toString);
    }

    private static String brief(String text) {
        return text.substring(0, Math.min(text.length(), 300)).replace('\n', ' ');
    }

    private static String answer(String query) {
        return cluster.rest(0).sql(query).require().get("rows").toString();
    }

    /** Reads the first rows, one at a time, and leaves. */
    private static String outcome(int node, String query, String timeout) {
        try (Connection connection = cluster.connect(node);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '" + timeout + "'");
            connection.setAutoCommit(false);
            statement.setFetchSize(1);
            statement.setMaxRows(ROWS_READ);
            for (ResultSet rows = statement.executeQuery(query); rows.next(); ) {
                rows.getBytes(1);
            }
            return "ok";
        } catch (SQLException e) {
            return e.getSQLState() + " " + e.getMessage();
        }
    }

    private static void create(String index, int shards, int rows, IntFunction<String> body) {
        RestClient rest = cluster.rest(0);
        rest.put("/" + index, """
                {"settings": {"number_of_shards": %d, "number_of_replicas": 2},
                 "mappings": {"properties": {"n": {"type": "long"}, "k": {"type": "keyword"}, "body": {"type": "text"}}}}""".formatted(shards)).require();
        StringBuilder bulk = new StringBuilder();
        for (int n = 0; n < rows; n++) {
            bulk.append("""
                    {"index": {"_index": "%s", "_id": "%d"}}
                    {"n": %d, "k": "k%d", "body": "%s"}
                    """.formatted(index, n, n, n, body.apply(n)));
            if (n == rows - 1 || bulk.length() > 4 * WIDE_CHARACTERS) {
                JsonNode reply = rest.bulk(bulk.toString()).require();
                assertThat(reply.get("errors").asBoolean()).as(reply::toString).isFalse();
                bulk.setLength(0);
            }
        }
    }
}
