package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Named cuts as clients meet them. Each request goes to another node than the last. */
@ExtendWith({SharedCluster.class, SecuredCluster.Shared.class})
class NamedCutsTest {
    private final LocalCluster cluster;
    private int requests;

    NamedCutsTest(LocalCluster cluster) {
        this.cluster = cluster;
    }

    private RestClient.Response send(String request, String body) {
        String[] parts = request.split(" ", 2);
        return cluster.rest(requests++ % 3).send(parts[0], parts[1], body.replace('\'', '"'));
    }

    private RestClient.Response at(String cut, String query) {
        return send("POST /_sql", "{'query': '%s', 'cut': '%s'}".formatted(query, cut));
    }

    private String rowsAt(String cut, String query) {
        return at(cut, query).require().get("rows").toString();
    }

    private static void assertRefused(RestClient.Response response, int status, String reason) {
        assertThat(response.body()).contains(reason);
        assertThat(response.status()).isEqualTo(status);
    }

    private void create(String index, String aliases) {
        send("PUT /" + index, """
                {'aliases': {%s}, 'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'n': {'type': 'long'},
                 'lines': {'type': 'nested', 'properties': {'qty': {'type': 'long'}}}}}}""".formatted(aliases)).require();
        write(index, 1);
    }

    private void write(String index, int n) {
        send("PUT /" + index + "/_doc/only", "{'n': %1$d, 'late': %1$d, 'lines': [{'qty': %1$d}]}".formatted(n))
                .require();
    }

    private static long numberFrom(PreparedStatement query) throws SQLException {
        try (ResultSet row = query.executeQuery()) {
            row.next();
            return row.getLong(1);
        }
    }

    @Test
    void aSearchKnowsOfUnmappedFieldsOnlyWhatWasKnownAtTheCut() {
        String late = "{'query': {'term': {'late': 1}}}";
        create("loose", "");
        send("PUT /_cuts/unmapped", "{'indices': ['loose']}").require();
        send(
                        "PUT /loose/_mapping",
                        "{'dynamic': true, 'always_dynamic': true, 'properties': {'late': {'type': 'long'}}}")
                .require();
        assertRefused(send("POST /loose/_search?cut=unmapped", late), 400, "is not mapped");

        send("PUT /_cuts/mapped", "{'indices': ['loose']}").require();
        send("PUT /loose/_mapping", "{'dynamic': false}").require();
        assertThat(send("POST /loose/_count?cut=mapped", late.replace("late", "never"))
                        .require()
                        .get("count"))
                .hasToString("0");
        send("DELETE /_cuts/unmapped", "").require();
        send("DELETE /_cuts/mapped", "").require();
    }

    @Test
    void everyInterfaceReadsItUntilItIsDeleted() throws SQLException {
        create("closed", "");
        String id = send("PUT /_cuts/2026-12", "{'indices': ['closed', 'parts']}")
                .require()
                .get("id")
                .asText();
        write("closed", 2);
        send("POST /closed/_refresh", "").require();

        String join = "SELECT p.name FROM closed c JOIN parts p USING (n)";
        JsonNode answer = at("2026-12", join).require();
        assertThat(answer.get("rows")).hasToString("[[\"part 1\"]]");
        assertThat(answer.at("/cut/name").asText()).isEqualTo("2026-12");
        assertThat(rowsAt("2026-12", "SELECT qty FROM \\'closed.lines\\'")).isEqualTo("[[1]]");
        assertThat(send(
                                "POST /_sql",
                                "{'cut': '2026-12', 'queries': [{'query': 'TABLE closed LIMIT 0'}, {'query': '%s'}]}"
                                        .formatted(join))
                        .require()
                        .at("/results/1/rows"))
                .isEqualTo(answer.get("rows"));
        assertThat(send("POST /closed/_search?cut=2026-12", "{}").require().at("/hits/hits/0/_source/n"))
                .hasToString("1");
        assertRefused(at("2026-12", "SELECT 1 FROM makers"), 409, "does not cover index makers");
        assertRefused(send("PUT /_cuts/2026-12", "{'indices': ['parts']}"), 400, "already exists");
        assertRefused(send("DELETE /closed", ""), 409, "[2026-12]");
        JsonNode listed = send("GET /_cuts/2026-*", "").require().at("/cuts/0");
        assertThat(listed.get("state").asText()).isEqualTo("ready");
        assertThat(listed.get("indices").fieldNames()).toIterable().containsExactly("closed", "parts");
        assertThat(listed.get("kept_bytes").isNumber()).isTrue();

        try (Connection connection = cluster.connect(2);
                Statement statement = connection.createStatement();
                PreparedStatement query = connection.prepareStatement("SELECT n FROM closed")) {
            statement.execute("SET cutline.freshness = latest");
            assertThat(numberFrom(query)).isEqualTo(2);
            statement.execute("SET cutline.cut = '2026-12'; BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(numberFrom(query)).isEqualTo(1);
            assertThat(Cut.last(connection).id()).isEqualTo(id);

            send("DELETE /_cuts/2026-12", "").require();
            assertRefused(at("2026-12", join), 404, "no cut is named");
            send("PUT /_cuts/2026-12", "{'indices': 'closed'}").require();
            assertThatThrownBy(() -> numberFrom(query)).hasMessageContaining("has been deleted");
            statement.execute("ROLLBACK; SET cutline.cut = '2026-12'");
            assertThat(numberFrom(query)).isEqualTo(2);
        }
        send("DELETE /_cuts/2026-12", "").require();
        send("DELETE /closed", "").require();
    }

    @Test
    void theCutOfAnAnswerCanBeNamedAfterwards() {
        create("seen", "");
        String id = send("POST /_sql", "{'query': 'SELECT n FROM seen', 'freshness': 'latest'}")
                .require()
                .at("/cut/id")
                .asText();
        write("seen", 2);
        assertThat(send("PUT /_cuts/as_seen", "{'indices': ['seen'], 'cut': '" + id + "'}")
                        .require()
                        .get("id")
                        .asText())
                .isEqualTo(id);
        assertThat(rowsAt("as_seen", "SELECT n FROM seen")).isEqualTo("[[1]]");
        send("DELETE /_cuts/as_seen", "").require();
    }

    @Test
    void aStatementKeepsItsMeaningWhenAliasesMoveAndFieldsAreAdded() {
        create("books_1", "'books': {}, 'all_books': {}");
        create("books_2", "'all_books': {}");
        send("PUT /_cuts/audit", "{'indices': ['books']}").require();
        JsonNode columns = at("audit", "SELECT * FROM books").require().get("columns");
        write("books_2", 2);
        send("PUT /books_1/_mapping", "{'properties': {'late': {'type': 'long'}}}")
                .require();
        send("POST /_aliases", """
                {'actions': [{'remove': {'index': 'books_1', 'alias': 'books'}}, {'add': {'index': 'books_2', 'alias': 'books'}},
                 {'remove': {'index': 'books_2', 'alias': 'all_books'}}, {'add': {'index': 'books_1', 'alias': 'old_books'}}]}""").require();

        assertThat(at("audit", "SELECT * FROM books").require().get("columns")).isEqualTo(columns);
        assertThat(rowsAt("audit", "SELECT n FROM books")).isEqualTo("[[1]]");
        assertThat(send("POST /books/_search?cut=audit", "{}")
                        .require()
                        .at("/hits/hits/0/_index")
                        .asText())
                .isEqualTo("books_1");
        assertRefused(at("audit", "SELECT late FROM books"), 400, "42703");
        assertRefused(at("audit", "SELECT n FROM old_books"), 404, "42P01");
        assertRefused(at("audit", "SELECT n FROM all_books"), 404, "42P01");
        assertThat(cluster.rest(0).sql("SELECT n FROM books").require().get("rows"))
                .hasToString("[[2]]");
        send("DELETE /_cuts/audit", "").require();
    }

    @Test
    void todaysRightsApply(SecuredCluster secured) {
        String both = "{'indices': ['sales', 'payroll']}";
        String query = "{'query': 'SELECT * FROM %s', 'cut': 'rights'}";
        Login auditor = secured.user("cut_auditor", "'sales': 'admin', 'payroll': 'read'");
        assertRefused(secured.send(auditor, "PUT /_cuts/rights", both), 403, "admin");
        secured.send(secured.admin, "PUT /_cuts/rights", both).require();
        assertThat(secured.send(auditor, "POST /_sql", query.formatted("payroll"))
                        .body())
                .contains(SecuredCluster.SECRET);

        secured.user("cut_auditor", "'sales': 'admin'");
        assertRefused(secured.send(auditor, "POST /_sql", query.formatted("payroll")), 404, "42P01");
        secured.send(auditor, "POST /_sql", query.formatted("sales")).require();
        assertThat(secured.send(auditor, "GET /_cuts", "").body())
                .contains("sales")
                .doesNotContain("payroll");
        RestClient.Response refusal = secured.send(auditor, "DELETE /_cuts/rights", "");
        assertThat(refusal.status()).isEqualTo(403);
        assertThat(refusal.body()).doesNotContain("payroll");
        secured.send(secured.admin, "DELETE /_cuts/rights", "").require();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            PUT /_cuts/2026     | {'indices': ['parts']}                 | 400 | not all digits
            PUT /_cuts/May      | {'indices': ['parts']}                 | 400 | a to z
            PUT /_cuts/bad      | {}                                     | 400 | indices
            PUT /_cuts/bad      | {'indices': []}                        | 400 | from 1 to 256
            PUT /_cuts/bad      | {'indices': ['parts', 'absent']}       | 404 | [absent]
            PUT /_cuts/bad      | {'indices': ['absent*']}               | 404 | [absent*]
            PUT /_cuts/bad      | {'indices': ['parts'], 'ttl': '1d'}    | 400 | [ttl]
            PUT /_cuts/bad      | {'indices': ['parts'], 'cut': null}    | 400 | the id of a cut
            PUT /_cuts/bad      | {'indices': ['parts'], 'cut': '0'}     | 409 | not kept
            GET /_cuts/bad      | ``                                     | 404 | no cut is named
            DELETE /_cuts/bad   | ``                                     | 404 | no cut is named
            DELETE /_cuts/*     | ``                                     | 400 | a to z
            """)
    void refuses(String request, String body, int status, String reason) {
        assertRefused(send(request, body), status, reason);
    }

    @Test
    void aRecentCutThatIsNamedKnowsOfAnIndexThatWasDeletedSince() {
        create("bygone-1", "");
        create("bygone-2", "");
        String id = send("GET /bygone-*/_search?freshness=latest", "")
                .require()
                .at("/cut/id")
                .asText();
        send("DELETE /bygone-1", "").require();
        send("PUT /_cuts/bygones", "{'indices': ['bygone-*'], 'cut': '" + id + "'}")
                .require();

        RestClient.Response search = send("GET /bygone-*/_search?cut=bygones", "");
        send("DELETE /_cuts/bygones", "").require();
        assertRefused(search, 409, "does not cover");
    }
}
