package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideSearchesTest {
    private static final String EXISTS = "{'exists': {'field': 'o'}}";
    private static final int CLIENTS = 16;

    private static String forEachField(String template, String separator) {
        return IntStream.range(0, 450).mapToObj(template::formatted).collect(Collectors.joining(separator));
    }

    private static RestClient withWideField(String type, LocalCluster cluster) {
        String field = "{'type': '" + type + "', 'dynamic': 'strict', 'properties': {"
                + forEachField("'f%d': {'type': 'long'}", ",") + "}}";
        cluster.rest(0)
                .put(
                        "/wide",
                        json("{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'o': " + field + "}}}"))
                .require();
        return cluster.rest(0);
    }

    @Test
    void shortSearchesThatStandForLongStatementsEndNoNode() {
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            RestClient rest = withWideField("object", cluster);
            String search = json("{'query': {'bool': {'filter': " + Collections.nCopies(300, EXISTS) + "}}}");

            assertThat(Collections.nCopies(CLIENTS, search).stream()
                            .gather(Gatherers.mapConcurrent(
                                    CLIENTS,
                                    body -> rest.post("/wide/_search", body).status())))
                    .containsOnly(429);
            assertThat(rest.post("/wide/_msearch", "{}\n" + search + "\n{}\n" + json("{'query': " + EXISTS + "}\n"))
                            .require()
                            .findValuesAsText("status"))
                    .containsExactly("429", "200");
        }
    }

    @Test
    void manyColumnsOfManyEmptyElementsEndNoNode() {
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            RestClient rest = withWideField("nested", cluster);
            rest.post(
                            "/wide/_bulk",
                            json("{'index': {}}\n{'o': " + Collections.nCopies(10_000, "{}") + "}\n")
                                    .repeat(40))
                    .require();
            Visibility.awaitOf(rest, "wide");

            for (String query : List.of(
                    "SELECT * FROM \\'wide.o\\' LIMIT 1",
                    "SELECT count(*) FROM wide w WHERE EXISTS (SELECT FROM \\'wide.o\\' o WHERE o._id = w._id AND "
                            + forEachField("f%d IS NULL", " AND ") + ")")) {
                // Once a checkpoint has flushed them, they fit.
                assertThat(rest.post("/_sql", json("{'statement_timeout': '30s', 'query': '" + query + "'}"))
                                .status())
                        .isIn(200, 429);
            }
            assertThat(rest.post("/_sql", json("{'query': 'SELECT count(*), max(f1) FROM \\'wide.o\\''}"))
                            .body())
                    .contains("[[400000,null]]");
        }
    }
}
