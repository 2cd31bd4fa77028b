package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The alias of a join's small side moves to a new edition. */
class AliasWarmUpTest {
    private static final int SUPPLIERS = 20_000;
    private static final String JOIN =
            "SELECT s.edition, count(*) FROM orders o JOIN suppliers s ON o.domain = s.domain WHERE s.rating >= $1 GROUP BY 1";

    @Test
    void theNewEditionHasItsJoinIndexBeforeAnyClientHasJoinedIt() {
        try (LocalCluster cluster = LocalCluster.ofNodes(1)
                .heap("512m")
                .environment(Map.of("JAVA_TOOL_OPTIONS", "-Dtests.knob=alias_warmer.many_documents=" + SUPPLIERS))
                .start()) {
            var rest = cluster.rest(0);
            load(cluster, "orders", 4 * SUPPLIERS, n -> "\"domain\": \"d" + n % SUPPLIERS + '"');
            for (int edition = 1; edition <= 3; edition++) {
                String between = "\", \"edition\": " + edition + ", \"rating\": ";
                load(cluster, "suppliers_" + edition, SUPPLIERS, n -> "\"domain\": \"d" + n + between + n % 5);
            }
            rest.put("/suppliers_1/_alias/suppliers", "{}").require();
            for (int rating = 0; rating < 4; rating++) {
                rest.sql(JOIN, rating).require();
            }

            rest.post("/_aliases", move(1, 2)).require();

            assertThat(rest.get("/_cat/projections").body()).containsPattern("suppliers_2.domain +ready");
            assertThat(rest.sql(JOIN, 0).require().path("rows")).hasToString("[[2," + 4 * SUPPLIERS + "]]");

            rest.post("/_aliases?timeout=0", move(2, 3)).require();

            assertThat(rest.get("/_cat/projections").body()).doesNotContain("suppliers_3");
            assertThat(rest.sql(JOIN, 0).require().path("rows")).hasToString("[[3," + 4 * SUPPLIERS + "]]");
        }
    }

    private static String move(int from, int to) {
        return """
                {"actions": [{"remove": {"index": "suppliers_%d", "alias": "suppliers"}},
                             {"add": {"index": "suppliers_%d", "alias": "suppliers"}}]}""".formatted(from, to);
    }

    private static void load(LocalCluster cluster, String index, int documents, IntFunction<String> fields) {
        cluster.rest(0).put("/" + index, """
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
                 "mappings": {"properties": {"domain": {"type": "keyword"}, "edition": {"type": "long"}, "rating": {"type": "long"}}}}""").require();
        for (int from = 0; from < documents; from += SUPPLIERS) {
            String lines = IntStream.range(from, from + SUPPLIERS)
                    .mapToObj(n -> "{\"index\": {}}\n{" + fields.apply(n) + "}\n")
                    .collect(Collectors.joining());
            assertThat(cluster.rest(0)
                            .bulk("/" + index + "/_bulk?refresh=wait_for", lines)
                            .require()
                            .path("errors")
                            .asBoolean())
                    .isFalse();
        }
    }
}
