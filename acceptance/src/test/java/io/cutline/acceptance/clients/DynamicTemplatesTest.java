package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class DynamicTemplatesTest {
    private final RestClient rest;

    DynamicTemplatesTest(LocalCluster cluster) {
        rest = cluster.rest(0);
    }

    /** It has each construct of the template that Logstash installs when ECS is off. */
    @Test
    void theFirstRuleThatAppliesTypesANewField() {
        rest.put("/_template/shipped", json("""
                {'index_patterns': 'shipped-*', 'version': 1, 'settings': {'index.refresh_interval': '5s', 'number_of_shards': 1},
                 'mappings': {'dynamic_templates': [
                   {'top': {'path_match': 'line', 'match_mapping_type': 'string', 'mapping': {'type': 'text', 'norms': false}}},
                   {'money': {'match': '*_eur', 'path_unmatch': 'raw.*', 'mapping': {'type': 'scaled_float', 'scaling_factor': 100}}},
                   {'rest': {'match': '*', 'unmatch': 'x*', 'match_mapping_type': 'string',
                             'mapping': {'type': 'text', 'fields': {'k': {'type': 'keyword', 'ignore_above': 256}}}}}],
                  'properties': {'geo': {'dynamic': true, 'properties': {'spot': {'type': 'geo_point'}}}}}}""")).require();
        rest.put("/shipped-1/_doc/1?refresh=true", json("""
                {'line': 'a', 'geo': {'line': ['b'], 'spot': {'lat': 1, 'lon': 2}}, 'net_eur': 5, 'raw': {'net_eur': 5},
                 'x': 'c', 'at': '2024-01-01'}""")).require();
        rest.delete("/_template/shipped").require();

        JsonNode answer = rest.sql("TABLE \"shipped-1\"").require();
        assertThat(answer.findValuesAsText("name"))
                .containsExactly("line", "geo.line", "geo.line.k", "net_eur", "raw.net_eur", "x", "x.keyword", "at");
        assertThat(answer.findValuesAsText("type"))
                .containsExactly(
                        "text", "text[]", "text[]", "numeric", "bigint", "text", "text", "timestamp with time zone");
        assertThat(rest.get("/shipped-1/_mapping").require().findValue("dynamic_templates"))
                .hasSize(3);

        rest.put("/shipped-1/_mapping", json("{'dynamic_templates': []}")).require();
        rest.put("/shipped-1/_doc/2", json("{'tax_eur': 1}")).require();
        assertThat(rest.get("/shipped-1/_mapping").require().findValue("tax_eur"))
                .hasToString(json("{'type':'long'}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'match_pattern': 'regex', 'mapping': {'type': 'long'}",
                "'match_mapping_type': 'object', 'mapping': {'type': 'keyword'}",
                "'mapping': {'type': 'text', 'fields': {'{name}': {'type': 'keyword'}}}",
                "'mapping': {'type': 'date', 'format': 'bogus'}"
            })
    void aRuleThatCannotBeFollowedIsRefused(String rule) {
        assertThat(rest.put("/unruly", json("{'mappings': {'dynamic_templates': [{'a': {" + rule + "}}]}}"))
                        .status())
                .isEqualTo(400);
    }
}
