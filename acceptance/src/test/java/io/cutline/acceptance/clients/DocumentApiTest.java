package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
class DocumentApiTest {
    private final RestClient first;
    private final RestClient second;

    DocumentApiTest(LocalCluster cluster) {
        first = cluster.rest(0);
        second = cluster.rest(2);
    }

    @BeforeAll
    static void createIndex(LocalCluster cluster) {
        cluster.rest(1).put("/docs", """
                {"settings": {"index": {"number_of_shards": "3"}}, "mappings": {"properties": {
                  "n": {"type": "long"}, "tag": {"type": "keyword"}}}}""").require();
    }

    @Test
    void anIndexIsCreatedDescribedExtendedAndDeleted() {
        first.put("/life", """
                {"settings": {"index.number_of_shards": 2, "number_of_replicas": "1", "index": {"refresh_interval": "500ms"}},
                 "mappings": {"properties": {"place": {"properties": {"city": {"type": "keyword"}}}}}}""").require();
        assertError(second.put("/life", ""), 400, "resource_already_exists_exception");
        second.put("/life/_mapping", "{\"properties\": {\"place.zip\": {\"type\": \"integer\"}}}")
                .require();
        assertThat(first.get("/life/_mapping").json().at("/life/mappings/properties/place/properties"))
                .hasToString("{\"city\":{\"type\":\"keyword\"},\"zip\":{\"type\":\"integer\"}}");
        assertThat(first.get("/life/_settings")
                        .json()
                        .at("/life/settings/index")
                        .toString())
                .contains("\"number_of_shards\":\"2\"", "\"number_of_replicas\":\"1\"")
                .doesNotContain("refresh_interval");
        assertError(first.put("/life/_doc/1", "{\"place\": {\"zip\": \"x\"}}"), 400, "mapper_parsing_exception");
        assertThat(first.send("HEAD", "/life", "").status()).isEqualTo(200);
        second.delete("/life").require();
        assertThat(first.send("HEAD", "/life", "").status()).isEqualTo(404);
        assertError(first.put("/life/_doc/1", "{}"), 404, "index_not_found_exception");
    }

    @Test
    void nothingIsDestroyedByARequestWhoseBodyWouldBeDropped() {
        first.put("/narrowed", "").require();
        first.put("/narrowed/_doc/1", "{}").require();
        for (Response refused : List.of(
                first.send("DELETE", "/narrowed/_doc/1", "{\"if_seq_no\": 7, \"if_primary_term\": 7}"),
                first.send("DELETE", "/narrowed", "{\"query\": {\"term\": {\"n\": 1}}}"),
                first.post("/narrowed/_accept_data_loss", "{\"dry_run\": true}"),
                first.post("/_cluster/_accept_metadata_loss", "{\"dry_run\": true}"))) {
            assertError(refused, 400, "illegal_argument_exception");
            assertThat(refused.body()).contains("takes no body");
        }
        second.get("/narrowed/_doc/1").require();
        first.send("DELETE", "/narrowed", "{}").require();
    }

    @Test
    void anIndexHasTheGroupsThatItIsCreatedWith() {
        String definition = "{\"settings\": {\"number_of_shards\": 5, \"number_of_groups\": %s}}";
        for (String wrong : List.of("0", "6", "-1", "\"many\"")) {
            assertError(first.put("/grouped", definition.formatted(wrong)), 400, "illegal_argument_exception");
        }
        first.put("/grouped", definition.formatted(5)).require();
        assertThat(second.get("/grouped/_settings").json().toString())
                .contains("\"number_of_groups\":\"5\"", "\"current_groups\":\"5\"");
        assertThat(second.get("/docs/_settings").json().toString()).contains("\"number_of_groups\":\"auto\"");
        first.delete("/grouped").require();
    }

    @Test
    void aDocumentIsSeenAtOnceThroughAnotherNode() {
        String path = "/docs/_doc/a%2Fb%20%C3%A9";
        Response created = first.put(path, "{\"n\": 1, \"extra\": [1.10]}");
        assertThat(created.status()).isEqualTo(201);
        Response got = second.get(path);
        assertThat(got.json().get("_id").asText()).isEqualTo("a/b é");
        assertThat(got.body()).contains("[1.10]");
        assertSamePlace(got.json(), created.json());

        JsonNode deleted = second.delete(path).require();
        assertThat(first.get(path).status()).isEqualTo(404);
        assertSamePlace(first.get(path).json(), deleted);
        assertThat(first.delete(path).json().get("result").asText()).isEqualTo("not_found");
    }

    @Test
    void conditionsAndUpserts() {
        JsonNode created =
                first.put("/docs/_create/c", "{\"n\": 1, \"tag\": \"t\"}").require();
        assertError(second.put("/docs/_doc/c?op_type=create", "{}"), 409, "version_conflict_engine_exception");
        String unchanged = "?if_seq_no=" + created.get("_seq_no") + "&if_primary_term=" + created.get("_primary_term");
        second.post("/docs/_update/c" + unchanged, "{\"doc\": {\"n\": 2}}").require();
        assertError(first.delete("/docs/_doc/c" + unchanged), 409, "version_conflict_engine_exception");
        assertThat(first.get("/docs/_doc/c").json().get("_source")).hasToString("{\"n\":2,\"tag\":\"t\"}");

        assertError(first.post("/docs/_update/u", "{\"doc\": {}}"), 404, "document_missing_exception");
        first.post("/docs/_update/u", "{\"doc\": {\"n\": 1}, \"upsert\": {\"n\": 7}}")
                .require();
        assertThat(second.get("/docs/_doc/u").json().at("/_source/n").asInt()).isEqualTo(7);
        String generated = first.post("/docs/_doc", "{}").require().get("_id").asText();
        second.get("/docs/_doc/" + generated).require();
    }

    /** Keep them to what two entries hold. The node always sends updates a second time, but a third only if the clock allows. */
    @Test
    void updatesOfMoreThanOneEntryMayRewriteAreAllAppliedBeforeLaterWritesToTheirDocuments() {
        first.put("/rewritten", "{\"settings\": {\"number_of_shards\": 1}}").require();
        StringBuilder updates = new StringBuilder();
        StringBuilder deletes = new StringBuilder();
        for (int id = 0; id < 20; id++) {
            first.put("/rewritten/_doc/" + id, "{\"pad\": \"" + "x".repeat(900_000) + "\"}")
                    .require();
            updates.append(
                    "{\"update\": {\"_id\": %d}}\n{\"doc\": {\"n\": 1}, \"doc_as_upsert\": true}\n".formatted(id));
            deletes.append("{\"delete\": {\"_id\": %d}}\n".formatted(id));
        }
        JsonNode reply = second.post("/rewritten/_bulk", updates.append(deletes).toString())
                .require();
        assertThat(reply.findValuesAsText("status")).hasSize(40).containsOnly("200");
        assertThat(first.get("/rewritten/_count").json().get("count").asInt()).isZero();
        first.delete("/rewritten").require();
    }

    @Test
    void eachBadItemOfABulkFailsAlone() {
        first.put(
                        "/mixed",
                        "{\"mappings\": {\"properties\": {\"n\": {\"type\": \"long\"}, \"k\": {\"type\": \"keyword\"}}}}")
                .require();
        JsonNode reply =
                second.post("/mixed/_bulk", """
                {"index": {"_id": "1"}}
                {"n": 1}
                {"index": {"_id": "2"}}
                {"n": "one"}
                {"index": {"_id": "3"}}
                {"n": [1]}
                {"index": {"_id": "4"}}
                {"n":
                {"index": {"_id": "5"}}
                {"k": "%s"}
                {"index": {"_index": "../nowhere"}}
                {}
                {"create": {"_id": "1"}}
                {}
                {"update": {"_id": "1"}}
                {"doc": {"n": null}}
                {"delete": {"_id": "6"}}
                """.formatted("x".repeat(100_000))).require();
        assertThat(reply.findValues("status"))
                .map(JsonNode::asInt)
                .containsExactly(201, 400, 400, 400, 400, 404, 409, 200, 404);
        assertThat(reply.findValuesAsText("reason")).hasSize(6).noneMatch(String::isBlank);
        assertThat(reply.get("errors").asBoolean()).isTrue();
        assertThat(first.get("/mixed/_count").json().get("count").asInt()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT    | /..%2F..%2Fescape          | ''
            PUT    | /%2E%2E                    | ''
            PUT    | /_private                  | ''
            PUT    | /refused                   | {"settings": {"number_of_shards": 0}}
            PUT    | /refused                   | {"settings": {"number_of_shard": 2}}
            PUT    | /refused                   | {"settings": {"refresh_interval": "soon"}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "geo_point"}}}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "text", "analyzer": "german"}}}}
            PUT    | /refused                   | {"mappings": {"properties": {"_id": {"type": "keyword"}}}}
            PUT    | /refused                   | {"mappings":
            PUT    | /docs/_mapping             | {"properties": {"n": {"type": "keyword"}}}
            PUT    | /docs/_mapping             | {"dynamic": "runtime"}
            PUT    | /refused                   | {"mappings": {"dynamic_templates": [{"all": {"match": "*"}}]}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "date", "format": "no_such_format"}}}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "long", "null_value": "none"}}}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "keyword", "normalizer": "lowercase"}}}}
            PUT    | /refused                   | {"mappings": {"properties": {"a": {"type": "scaled_float"}}}}
            PUT    | /refused                   | {"settings": {"analysis": {"analyzer": {"default": {"type": "german"}}}}}
            PUT    | /refused                   | {"aliases": {"some": {"filter": {"term": {"a": 1}}}}}
            PUT    | /refused                   | {"aliases": {"docs": {}}}
            PUT    | /docs/_mapping             | {"properties": {"tag": {"type": "keyword", "ignore_above": 5}}}
            PUT    | /docs/_doc/bad?version=3   | {}
            PUT    | /docs/_doc/bad             | ''
            PUT    | /docs/_doc/bad             | [1]
            PUT    | /docs/_doc/bad             | {"n": 1} trailing
            PUT    | /docs/_doc/bad?routing=r   | {}
            PUT    | /docs/_doc/bad?pipeline=p  | {}
            PUT    | /docs/_doc/bad?refresh=yes | {}
            POST   | /docs/_count               | {"query": {"fuzzy": {"n": 1}}}
            GET    | /docs/_count?q=n:1         | ''
            POST   | /_bulk                     | ''
            """)
    void badRequestsAreRefusedWithAReason(String method, String path, String body) {
        Response response = first.send(method, path, body);
        assertThat(response.status()).as(response.body()).isEqualTo(400);
        assertThat(response.json().at("/error/reason").asText()).isNotBlank();
        assertThat(first.get("/refused").status()).isEqualTo(404);
        assertThat(first.get("/docs/_doc/bad").status()).isEqualTo(404);
    }

    @Test
    void afterARefreshSqlOnAnotherNodeSeesTheWrite() {
        for (int n = 100; n < 104; n++) {
            first.put("/docs/_doc/fresh" + (n % 2 == 0 ? "?refresh=wait_for" : ""), "{\"n\": " + n + "}")
                    .require();
            if (n % 2 != 0) {
                assertThat(first.post("/docs/_refresh", "")
                                .json()
                                .at("/_shards/successful")
                                .asInt())
                        .isEqualTo(3);
            }
            assertThat(second.sql("SELECT n FROM docs WHERE _id = 'fresh'")
                            .require()
                            .at("/rows/0/0")
                            .asInt())
                    .isEqualTo(n);
        }
    }

    @Test
    void theClusterDescribesItself() {
        first.get("/_cluster/health?wait_for_status=green&timeout=60s").require();
        JsonNode shards = second.get("/_cat/shards/parts?format=json").require();
        assertThat(shards.findValuesAsText("prirep"))
                .hasSize(12)
                .filteredOn("p"::equals)
                .hasSize(4);
        assertThat(second.get("/_cat/nodes?format=json").json().findValuesAsText("cut_assembler"))
                .containsExactlyInAnyOrder("true", "false", "false");
        assertThat(second.get("/_cat/indices?h=index,docs.count").body())
                .containsPattern("parts +" + SharedCluster.PARTS);
        assertThat(first.get("/metrics").body())
                .contains("jvm_memory_used_bytes", "cutline_http_requests_seconds_count");
    }

    private static void assertSamePlace(JsonNode actual, JsonNode expected) {
        for (String field : List.of("_shard", "_seq_no", "_primary_term")) {
            assertThat(actual.required(field)).isEqualTo(expected.get(field));
        }
    }

    private static void assertError(Response response, int status, String type) {
        assertThat(response.status()).as(response.body()).isEqualTo(status);
        assertThat(response.json().at("/error/type").asText()).isEqualTo(type);
    }
}
