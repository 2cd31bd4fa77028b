package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages and buckets of a field whose equal values are stored in different ways. */
@ExtendWith(SharedCluster.class)
class MixedTypesSearchTest {
    private static final String HUNDREDTHS = "'scaled_float', 'scaling_factor': 100";

    private static RestClient rest;

    @BeforeAll
    static void load(LocalCluster cluster) {
        rest = cluster.rest(0);
        fill("mixed-at-1", "'date'", "'1500-01-01'", "'2024-01-01'", "'9000-01-01'", "'9999-01-01'");
        fill("mixed-at-2", "'date_nanos'", "'2024-01-02T00:00:00.000100Z'", "'2024-01-02T00:00:00.000200Z'");
        fill("mixed-cents", HUNDREDTHS, "2.5", "null");
        fill("mixed-mills", HUNDREDTHS + "0", "2.5");
        fill("mixed-double", "'double'", "2.5");
    }

    private static void fill(String index, String type, String... values) {
        rest.put(
                        "/" + index,
                        json("{'mappings': {'properties': {'v': {'type': " + type + "}, 'own': {'type': 'keyword'}}}}"))
                .require();
        StringBuilder bulk = new StringBuilder();
        for (int i = 0; i < values.length; i++) {
            bulk.append("{'index': {}}\n{'v': %s, 'own': '%s/%d'}\n".formatted(values[i], index, i));
        }
        assertThat(rest.post("/" + index + "/_bulk?refresh", json(bulk.toString()))
                        .require()
                        .get("errors")
                        .asBoolean())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"asc", "desc"})
    void pagesByDatesOfBothKindsHaveEachHitOnce(String order) {
        List<String> hits = new ArrayList<>();
        String after = "";
        for (int page = 0; page < 7; page++) {
            String search = "{'size': 1, 'sort': [{'v': '%s'}, '_doc']%s}".formatted(order, after);
            for (JsonNode hit :
                    rest.post("/mixed-at-*/_search", json(search)).require().at("/hits/hits")) {
                hits.add(hit.at("/_source/own").asText().replace("mixed-at-", ""));
                after = ", 'search_after': " + hit.get("sort");
            }
        }
        assertThat(order.equals("asc") ? hits : hits.reversed())
                .containsExactly("1/0", "1/1", "2/0", "2/1", "1/2", "1/3");
    }

    @ParameterizedTest
    @CsvSource({"mixed-cents, 2", "'mixed-cents,mixed-mills', 3", "'mixed-cents,mixed-double', 3"})
    void equalKeysHaveAllTheBucketsBelowThem(String indices, int documents) {
        JsonNode buckets =
                rest.post("/" + indices + "/_search", json("""
                {'size': 0, 'aggs': {'a': {'terms': {'field': 'v', 'missing': 2.5}, 'aggs': {'b': {'terms': {'field': 'own'}}}}}}""")).require().at("/aggregations/a/buckets");

        assertThat(buckets).hasSize(1);
        assertThat(buckets.at("/0/b/buckets")).hasSize(documents);
    }
}
