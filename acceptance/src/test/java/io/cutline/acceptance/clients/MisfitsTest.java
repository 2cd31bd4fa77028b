package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A value from before its field was mapped, which does not fit that, is never NULL in silence. */
@ExtendWith(SharedCluster.class)
class MisfitsTest {
    private static final String AS_LONG = "{'properties': {'p': {'type': 'long'}}}";
    private static final String LENIENT = "{'properties': {'p': {'type': 'long', 'ignore_malformed': true}}}";

    private final RestClient rest;

    MisfitsTest(LocalCluster cluster) {
        rest = cluster.rest(0);
    }

    @Test
    void everyWayOfReadingTheFieldIsRefusedUntilTheDocumentIsMended() {
        prices("prices", AS_LONG);
        List<String> queries = List.of(
                "SELECT sum(p) FROM prices",
                "SELECT * FROM prices",
                "SELECT count(*) FROM prices WHERE p IS NULL",
                "SELECT _id FROM prices ORDER BY p LIMIT 1",
                "SELECT count(*) FROM parts JOIN prices ON n = p",
                "SELECT sum(p) FROM parts JOIN prices ON n = k WHERE active",
                "SELECT count(*) FROM parts WHERE n NOT IN (SELECT p FROM prices)",
                "SELECT (SELECT max(p) FROM prices WHERE k = n) FROM parts WHERE n < 3");
        queries.forEach(query -> assertRefused(sql(query), "prices"));
        String withoutP = "{'query': {'bool': {'must_not': {'exists': {'field': 'p'}}}}}";
        for (String endpoint : List.of("_search", "_count", "_delete_by_query")) {
            assertRefused(send("POST /prices/" + endpoint, withoutP), "prices");
        }
        assertRefused(send("POST /prices/_search", "{'aggs': {'all': {'sum': {'field': 'p'}}}}"), "prices");
        assertThat(rows("SELECT count(*), sum(k) FROM prices")).isEqualTo("[[2,3]]");
        send("POST /prices/_search", "{}").require();

        send("POST /prices/_update/odd", "{'doc': {'k': 4}}").require();
        assertRefused(sql(queries.getFirst()), "prices");
        send("POST /prices/_update/odd", "{'doc': {'p': 20}}").require();
        queries.forEach(query -> sql(query).require());
        assertThat(rows(queries.getFirst())).isEqualTo("[[25]]");
    }

    @Test
    void aCutThatHoldsTheDocumentIsRefusedUntilTheFieldIgnoresIt() {
        prices("pinned", AS_LONG);
        send("PUT /_cuts/before_mending", "{'indices': ['pinned']}").require();
        send("DELETE /pinned/_doc/odd", "").require();
        String atCut = "{'query': 'SELECT sum(p) FROM pinned', 'cut': 'before_mending'}";
        assertThat(rows("SELECT sum(p) FROM pinned")).isEqualTo("[[5]]");
        assertRefused(send("POST /_sql", atCut), "pinned");

        send("PUT /pinned/_mapping", LENIENT).require();
        assertThat(send("POST /_sql", atCut).require().get("rows")).hasToString("[[5]]");
        send("DELETE /_cuts/before_mending", "").require();
    }

    @Test
    void ignoreMalformedCanBeAddedButNotTakenAway() {
        prices("lenient", AS_LONG);
        String join = "SELECT count(*) FROM parts JOIN lenient ON n = p";
        assertThat(send("PUT /lenient/_doc/word", "{'p': 'none'}").status()).isEqualTo(400);
        assertRefused(sql(join), "lenient");

        send("PUT /lenient/_mapping", LENIENT).require();
        send("PUT /lenient/_mapping", LENIENT).require();
        send("PUT /lenient/_doc/word", "{'p': 'none'}").require();
        send("PUT /lenient/_doc/more", "{'p': 7}").require();
        assertThat(rows("SELECT count(*), sum(p) FROM lenient")).isEqualTo("[[4,12]]");
        assertThat(rows(join)).isEqualTo("[[2]]");
        assertThat(send("GET /lenient/_mapping", "").body()).contains("\"ignore_malformed\":true");
        assertThat(send("PUT /lenient/_mapping", AS_LONG).status()).isEqualTo(400);
    }

    @Test
    void aSessionCanListTheDocuments() {
        prices("listed", AS_LONG);
        String asked = """
                {'query': 'SELECT _id FROM listed WHERE p IS NULL AND _source ->> $1 IS NOT NULL', 'params': ['p'],
                 'freshness': 'latest', 'settings': {'cutline.ignore_malformed': true}}""";
        assertThat(send("POST /_sql", asked).require().get("rows")).hasToString("[[\"odd\"]]");
    }

    @Test
    void soAreElementsAndArrays() {
        send("PUT /carts", "{}").require();
        send("PUT /carts/_doc/odd", "{'lines': [{'p': 1, 'k': 1}, {'p': 1.5}], 'notes': 'none', 'tags': [1, 'x']}")
                .require();
        send("PUT /carts/_mapping", """
                {'properties': {'lines': {'type': 'nested', 'properties': {'p': {'type': 'long'}, 'k': {'type': 'long'}}},
                  'notes': {'type': 'nested'}, 'tags': {'type': 'long', 'meta': {'array': 'true'}}}}""").require();
        for (String query : List.of(
                "SELECT sum(p) FROM `carts.lines`",
                "SELECT sum(p) FROM carts JOIN `carts.lines` USING (_id)",
                "SELECT _id FROM carts c WHERE NOT EXISTS (SELECT FROM `carts.lines` l WHERE l._id = c._id AND p > 1)",
                "SELECT count(*) FROM `carts.notes`",
                "SELECT count(*) FROM carts LEFT JOIN `carts.notes` USING (_id)",
                "SELECT _id FROM carts c WHERE NOT EXISTS (SELECT FROM `carts.notes` l WHERE l._id = c._id)",
                "SELECT tags FROM carts")) {
            assertRefused(sql(query.replace("`", "\\\"")), "carts");
        }
        assertRefused(
                send(
                        "POST /carts/_count",
                        "{'query': {'nested': {'path': 'lines', 'query': {'term': {'lines.p': 1}}}}}"),
                "carts");
        assertThat(rows("SELECT count(*), sum(k), max(_position) FROM \\\"carts.lines\\\""))
                .isEqualTo("[[2,1,2]]");
    }

    private void prices(String index, String late) {
        send(
                        "PUT /" + index,
                        "{'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'k': {'type': 'long'}}}}")
                .require();
        send("PUT /" + index + "/_doc/odd", "{'k': 2, 'p': 19.99}").require();
        send("PUT /" + index + "/_doc/even?refresh=wait_for", "{'k': 1, 'p': 5}")
                .require();
        send("PUT /" + index + "/_mapping", late).require();
    }

    private static void assertRefused(Response reply, String index) {
        assertThat(reply.body()).contains("document [odd] of index [" + index + "]");
        assertThat(reply.status()).isEqualTo(400);
    }

    private String rows(String query) {
        return sql(query).require().get("rows").toString();
    }

    private Response sql(String query) {
        return send("POST /_sql", "{'query': '" + query + "', 'freshness': 'latest'}");
    }

    private Response send(String request, String body) {
        String[] words = request.split(" ", 2);
        return rest.send(words[0], words[1], body.replace('\'', '"'));
    }
}
