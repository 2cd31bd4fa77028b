package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search takes a document to lack an unmapped field only where no document can have one. */
@ExtendWith(SharedCluster.class)
class UnmappedFieldsTest {
    private final RestClient rest;

    UnmappedFieldsTest(LocalCluster cluster) {
        rest = cluster.rest(0);
    }

    /** Of each way to ask for the documents without the field. */
    static List<Integer> statusesOfLacking(RestClient rest, String indices, String field) {
        String search = json("{'query': {'bool': {'must_not': {'exists': {'field': '" + field + "'}}}}}");
        return List.of(
                rest.post("/" + indices + "/_search", search).status(),
                rest.post("/" + indices + "/_count", search).status(),
                rest.post("/" + indices + "/_msearch", "{}\n" + search + "\n")
                        .require()
                        .at("/responses/0/status")
                        .asInt());
    }

    private void create(String index, String mappings, String document) {
        rest.put("/" + index, json("{'settings': {'number_of_shards': 1}, 'mappings': " + mappings + "}"))
                .require();
        rest.put("/" + index + "/_doc/1", json(document)).require();
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "strict"})
    void aDocumentMayBeOlderThanTheRule(String dynamic) {
        String index = "switched-" + dynamic;
        create(index, "{'properties': {'o': {'dynamic': true}}}", "{'early': 1, 'p': {'q': 1}}");
        rest.put("/" + index + "/_mapping", json("{'dynamic': '" + dynamic + "'}"))
                .require();
        rest.put("/" + index + "/_mapping", json("{'properties': {'p': {'dynamic': true}}}"))
                .require();

        for (String field : List.of("early", "p", "p.q")) {
            assertThat(statusesOfLacking(rest, index, field)).as(field).containsOnly(400);
        }
        assertThat(rest.post("/" + index + "/_search", json("{'aggs': {'a': {'sum': {'field': 'early'}}}}"))
                        .body())
                .contains("[early] is not mapped");
        assertThat(statusesOfLacking(rest, index, "o.unseen")).containsOnly(200);
    }

    @Test
    void anIndexAnswersUntilItHasOnceLeftFieldsUnmapped() {
        create("steady", "{'dynamic': true}", "{'n': 1}");
        rest.put("/steady/_mapping", json("{'dynamic': 'strict', '_meta': {'by': 'ops'}}"))
                .require();
        rest.put("/steady/_settings", json("{'gc_deletes': '1h'}")).require();
        assertThat(statusesOfLacking(rest, "steady", "unseen")).containsOnly(200);
        rest.post("/steady/_delete_by_query", json("{'query': {'term': {'unseen': 1}}}"))
                .require();

        rest.put("/steady/_mapping", json("{'dynamic': false}")).require();
        rest.put("/steady/_mapping", json("{'dynamic': true}")).require();
        assertThat(statusesOfLacking(rest, "steady", "unseen")).containsOnly(400);
    }

    @Test
    void neitherAnotherIndexNorAnotherFieldOfItsObjectSpeaksForIt() {
        create(
                "uneven-1",
                "{'properties': {'n': {'type': 'long'}, 'o.a': {'type': 'long'}, 'l': {'type': 'nested'}}}",
                "{'o': {'b': 1}, 'l': {'b': 1}}");
        create("uneven-2", "{}", "{'n': 1}");

        assertThat(statusesOfLacking(rest, "uneven-1", "n")).containsOnly(200);
        assertThat(statusesOfLacking(rest, "uneven-*", "n")).containsOnly(400);
        assertThat(statusesOfLacking(rest, "uneven-1", "o")).containsOnly(400);
        assertThat(rest.post(
                                "/uneven-1/_search",
                                json("{'query': {'nested': {'path': 'l', 'query': {'exists': {'field': 'l'}}}}}"))
                        .body())
                .contains("unmapped fields");
    }
}
