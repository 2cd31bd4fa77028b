package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    /** It is as large as the one that Logstash installs by default, and has each of its constructs. */
    @Test
    void theFieldsOfAVastTemplateAreMappedAsTheyCome() {
        String unused = IntStream.range(0, 1100)
                .mapToObj("'some_long_name_%d': {'type': 'keyword', 'ignore_above': 1024}"::formatted)
                .collect(Collectors.joining(","));
        rest.put("/_template/vast", json("""
                {'index_patterns': ['vast-*'], 'settings': {'index': {'mapping': {'total_fields': {'limit': 10000}}}},
                 'mappings': {'date_detection': false,
                  'dynamic_templates': [{'rest': {'match_mapping_type': 'string', 'mapping': {'type': 'keyword'}}}],
                  'properties': {'unused': {'properties': {%s}}, 'at': {'type': 'date'}, 'tags': {'type': 'keyword'},
                   'labels': {'type': 'object'}, 'hops': {'type': 'nested', 'properties': {'bytes': {'type': 'long'}}},
                   'host': {'properties': {'id': {'type': 'keyword', 'fields': {'text': {'type': 'text'}}},
                                           'spot': {'type': 'geo_point'}}}}}}""".formatted(unused))).require();
        assertThat(rest.put("/vast-1/_doc/0", json("{'host': 'stray'}")).status())
                .isEqualTo(400);
        rest.put("/vast-1/_doc/1?refresh=true", json("""
                {'at': 1704067200000, 'tags': ['a', 'b'], 'labels': {'build': '2024-01-01'}, 'hops': [{'bytes': '5'}, {'bytes': 7}],
                 'host': {'id': 7, 'spot': [1, 2]}}""")).require();
        rest.delete("/_template/vast").require();

        JsonNode answer = rest.sql("TABLE \"vast-1\"").require();
        assertThat(answer.findValuesAsText("name"))
                .containsExactly("at", "tags", "labels.build", "host.id", "host.id.text");
        assertThat(answer.findValuesAsText("type"))
                .containsExactly("timestamp with time zone", "text[]", "text", "text", "text");
        assertThat(rest.sql("SELECT max(bytes) FROM \"vast-1.hops\"").require().get("rows"))
                .hasToString("[[7]]");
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
