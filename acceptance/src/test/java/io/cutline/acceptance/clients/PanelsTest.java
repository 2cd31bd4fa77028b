package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several queries at one cut, and a cut that is read again by its id. */
@ExtendWith(SharedCluster.class)
class PanelsTest {
    private static final String ENDLESS = "select max(a.n + b.n * c.n - d.n) from parts a, parts b, parts c, parts d";

    private final LocalCluster cluster;
    private final RestClient rest;

    PanelsTest(LocalCluster cluster) {
        this.cluster = cluster;
        rest = cluster.rest(0);
    }

    private RestClient.Response sql(int node, String body) {
        return cluster.rest(node).post("/_sql", body.replace('\'', '"'));
    }

    private void create(String index) {
        rest.put("/" + index, "{\"mappings\": {\"properties\": {\"n\": {\"type\": \"long\"}}}}")
                .require();
        write(index, 1);
    }

    private void write(String index, int n) {
        rest.put("/" + index + "/_doc/only?refresh=wait_for", "{\"n\": " + n + "}")
                .require();
    }

    private static long sum(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("SELECT sum(n) FROM pinned")) {
            row.next();
            return row.getLong(1);
        }
    }

    @Test
    void statementsWithOneKeyReadOneCutOnAnyNodeUntilTheirWindowEnds() throws SQLException {
        create("keyed");
        String read = "SELECT sum(n) FROM keyed";
        try (Connection set = cluster.connect(0);
                Connection commented = cluster.connect(1)) {
            set.createStatement()
                    .execute(
                            "SET cutline.freshness = latest; SET cutline.cut_key = 'board'; SET cutline.cut_window = '15s'");
            assertThat(only(set, read)).isEqualTo(1);
            write("keyed", 2);

            assertThat(only(commented, read + " /* cutline.cut_key='board' */")).isEqualTo(1);
            assertThat(sql(2, "{'query': '" + read + "', 'cut_key': 'board'}")
                            .require()
                            .get("rows"))
                    .hasToString("[[1]]");
            assertThat(sql(2, "{'query': '" + read + "', 'cut_key': 'other', 'freshness': 'latest'}")
                            .require()
                            .get("rows"))
                    .hasToString("[[2]]");

            set.createStatement().execute("SET cutline.cut_key = 'brief'; SET cutline.cut_window = '2s'");
            assertThat(only(set, read)).isEqualTo(2);
            write("keyed", 3);
            await().atMost(Duration.ofSeconds(20)).until(() -> only(set, read) == 3);
        }
    }

    @Test
    void eachStatementGoesByTheKeyInItsOwnComment() throws SQLException {
        create("commented");
        String read = "SELECT sum(n) FROM commented";
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.freshness = latest; SET cutline.cut_window = '25s'");
            statement.execute("PREPARE plain AS " + read);
            statement.execute("/* cutline.cut_key='other' */ PREPARE keyed AS " + read);
            assertThat(only(connection, "/* cutline.cut_key='own' */ " + read)).isEqualTo(1);
            rest.put("/commented/_doc/only", "{\"n\": 2}").require();

            assertThat(only(connection, "/* cutline.cut_key='own' */ EXECUTE plain"))
                    .isEqualTo(1);
            assertThat(only(connection, "/* cutline.cut_key='own' */ EXECUTE keyed"))
                    .isEqualTo(1);
            assertThat(only(connection, "-- cutline.cut_key='own'\n" + read)).isEqualTo(1);
            statement.execute("/* cutline.cut_key='own' */ BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(only(connection, read)).isEqualTo(1);
            statement.execute("COMMIT");

            assertThat(only(connection, "EXECUTE plain")).isEqualTo(2);
            assertThat(only(connection, "-- SET cutline.cut_key = 'own';\n" + read))
                    .isEqualTo(2);
            assertThatThrownBy(() -> only(connection, "/* cutline.cut_key=own */ " + read))
                    .hasMessageContaining("must be written as");
        }
    }

    private static long only(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(sql)) {
            row.next();
            return row.getLong(1);
        }
    }

    @Test
    void panelsAgreeBesideWrites() throws InterruptedException {
        create("panels");
        AtomicBoolean done = new AtomicBoolean();
        Thread writer = Thread.startVirtualThread(() -> {
            for (int n = 2; !done.get(); n++) {
                rest.put("/panels/_doc/only", "{\"n\": " + n + "}");
            }
        });
        String panels = IntStream.range(0, 30)
                .mapToObj("{'query': 'SELECT sum(n), now(), $1 FROM panels', 'params': [%d]}"::formatted)
                .collect(Collectors.joining(","));
        Set<Long> totals = new HashSet<>();
        try {
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        JsonNode answer = sql(
                                        1,
                                        "{'explain_cut': true, 'queries': [" + panels
                                                + ", {'query': 'SELECT count(*) FROM parts'}]}")
                                .require();
                        JsonNode first = answer.at("/results/0/rows/0");
                        for (int i = 0; i < 30; i++) {
                            assertThat(answer.at("/results/" + i + "/rows"))
                                    .hasToString("[[%s,%s,%d]]", first.get(0), first.get(1), i);
                        }
                        assertThat(answer.at("/results/30/rows/0/0").asInt()).isEqualTo(SharedCluster.PARTS);
                        assertThat(answer.at("/cut/seq_no").fieldNames())
                                .toIterable()
                                .containsExactly("panels", "parts");
                        totals.add(first.get(0).asLong());
                        return totals.size() == 10;
                    });
        } finally {
            done.set(true);
            writer.join();
        }
    }

    @Test
    void anyConnectionReadsTheCutThatAnAnswerNamedOrFails() throws SQLException {
        create("pinned");
        String id =
                rest.sql("SELECT sum(n) FROM pinned").require().at("/cut/id").asText();
        write("pinned", 2);
        create("pinned_later");
        for (int round = 0; round < 12; round++) {
            assertThat(sql(round % 3, "{'query': 'SELECT sum(n) FROM pinned'}")
                            .require()
                            .get("rows"))
                    .hasToString("[[2]]");
            JsonNode again = sql(round % 3, "{'query': 'SELECT sum(n) FROM pinned', 'cut': '" + id + "'}")
                    .require();
            assertThat(again.get("rows")).hasToString("[[1]]");
            assertThat(again.at("/cut/id").asText()).isEqualTo(id);
        }
        assertThat(sql(1, "{'queries': [{'query': 'SELECT n FROM pinned'}], 'cut': " + id + "}")
                        .require()
                        .at("/results/0/rows"))
                .hasToString("[[1]]");
        assertThat(sql(1, "{'query': 'SELECT n FROM pinned_later', 'cut': " + id + "}")
                        .status())
                .isEqualTo(409);

        try (Connection connection = cluster.connect(2);
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.cut = '" + id + "'");
            assertThat(sum(statement)).isEqualTo(1);
            assertThat(Cut.last(connection).id()).isEqualTo(id);
            statement.execute("RESET cutline.cut; BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(sum(statement)).isEqualTo(2);
            statement.execute("SET cutline.cut = " + id);
            assertThatThrownBy(() -> sum(statement)).hasMessageContaining("already holds cut");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'query': 'SELECT n FROM parts', 'cut': '999999999999'}                        | 409 | which is not kept
            {'query': 'SELECT n FROM parts', 'cut': '0'}                                   | 409 | which is not kept
            {'query': 'SELECT n FROM parts', 'cut': ''}                                    | 400 | the id of a cut
            {'query': 'SELECT n FROM parts', 'cut': 'month end'}                           | 400 | the id of a cut
            {'query': 'SELECT n FROM parts', 'cut': 'month_end'}                           | 404 | no cut is named
            {'queries': []}                                                                | 400 | 1 to 100
            {'queries': ['SELECT 1']}                                                      | 400 | JSON object
            {'queries': [{'query': 'SELECT 1'}], 'query': 'SELECT 2'}                      | 400 | go inside
            {'queries': [{'query': 'SELECT 1', 'cut': '1'}]}                               | 400 | [cut] is not supported
            {'queries': [{'query': 'SELECT 1'}, {'query': 'SHOW ALL'}]}                    | 400 | only queries
            {'queries': [{'query': 'SELECT 1'}, {'query': 'SELECT x FROM parts'}]}         | 400 | "query":1
            {'queries': [{'query': 'SELECT 1'}, {'query': 'SELECT max(1 / n) FROM parts'}]} | 400 | "query":1
            """)
    void refuses(String body, int status, String reason) {
        RestClient.Response refused = sql(0, body);
        assertThat(refused.body()).contains(reason);
        assertThat(refused.status()).isEqualTo(status);
    }

    @Test
    void theyRunSideBySideAndAllEndWhenTheClientGoes() throws IOException {
        String body = "{\"queries\": [{\"query\": \"%1$s\"}, {\"query\": \"%1$s\"}, {\"query\": \"%1$s\"}]}"
                .formatted(ENDLESS);
        URI address = URI.create("http://" + cluster.node(0).http());
        try (Socket socket = new Socket(address.getHost(), address.getPort())) {
            socket.getOutputStream()
                    .write(("POST /_sql HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: " + body.length()
                                    + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
            awaitRunning(3);
        }
        awaitRunning(0);
    }

    private void awaitRunning(int queries) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> Collections.frequency(
                                rest.get("/_cat/queries?format=json").require().findValuesAsText("sql"), ENDLESS)
                        == queries);
    }

    @Test
    void aScrollReadsOneCutOnAnyNode() {
        create("scrolled");
        for (int n = 2; n <= 7; n++) {
            rest.put("/scrolled/_doc/" + n + "?refresh=wait_for", "{\"n\": " + n / 3 + "}")
                    .require();
        }
        JsonNode page = rest.post("/scrolled/_search?scroll=1m&size=2&sort=n:desc&freshness=latest", "{}")
                .require();
        write("scrolled", -1);
        List<Integer> found = new ArrayList<>();
        while (!page.at("/hits/hits").isEmpty()) {
            assertThat(page.at("/hits/total/value").asInt()).isEqualTo(7);
            page.at("/hits/hits").forEach(hit -> found.add(hit.at("/_source/n").asInt()));
            page = cluster.rest(found.size() % 3)
                    .post("/_search/scroll", "{\"scroll\": \"1m\", \"scroll_id\": " + page.get("_scroll_id") + "}")
                    .require();
        }
        assertThat(found).containsExactly(2, 2, 1, 1, 1, 1, 0);
        assertThat(rest.post("/_search/scroll", "{\"scroll_id\": \"e30\"}").status())
                .isEqualTo(400);
    }
}
