package io.cutline.acceptance.clients;

import static io.cutline.acceptance.clients.SearchTwins.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A dynamic field gets its type from a value that is written, and binds only the writes after that. */
@ExtendWith(SharedCluster.class)
class FirstValuesTest {
    private static final String DYNAMIC = json("{'mappings': {'dynamic': true}}");

    private final RestClient rest;

    FirstValuesTest(LocalCluster cluster) {
        rest = cluster.rest(0);
    }

    private int post(String path, String body) {
        return rest.post(path, json(body)).status();
    }

    @Test
    void expectedToFailWhatAnUpdateDoesNotWriteTypesNoField() {
        rest.put("/unused", DYNAMIC).require();
        assertThat(post("/unused/_doc/1", "{}")).isEqualTo(201);
        assertThat(post("/unused/_doc/wide", "{" + " ".repeat(1 << 20) + "}")).isEqualTo(201);

        assertThat(post("/unused/_update/1", "{'doc': {'used': 1}, 'upsert': {'a': 1}}"))
                .isEqualTo(200);
        assertThat(post("/unused/_update/wide", "{'doc': {'also': 1}, 'upsert': {'b': 1}}"))
                .isEqualTo(200);
        assertThat(post("/unused/_update/absent", "{'doc': {'c': 1}}")).isEqualTo(404);
        assertThat(post("/unused/_update/new", "{'doc': {'d': 1}, 'upsert': {'d': 'x'}}"))
                .isEqualTo(400);

        assertThat(post("/unused/_doc/2", "{'a': 'x', 'b': 'x', 'c': 'x', 'd': 'x'}"))
                .isEqualTo(400);
    }

    @Test
    void expectedToFailAnUpdateMeetsWhatItsBulkHasWritten() {
        rest.put("/in_turn", DYNAMIC).require();
        assertThat(rest.post("/in_turn/_bulk", json("""
                {'update': {'_id': '1'}}
                {'doc': {'a': 1}}
                {'index': {'_id': '1'}}
                {'a': 'x'}
                {'update': {'_id': '1'}}
                {'doc': {'b': 1}}
                """)).require().findValuesAsText("status"))
                .containsExactly("404", "400", "404");
    }

    @Test
    void expectedToFailAnEmptyObjectIsNotRefusedForALaterValue() {
        rest.put("/hollow", DYNAMIC).require();
        assertThat(rest.post("/hollow/_bulk", json("""
                {'index': {}}
                {'e': {}, 'f': {'x': null}, 'g': 1}
                {'index': {}}
                {'e': 1}
                {'index': {}}
                {'f': 1}
                {'index': {}}
                {'e': {}}
                """)).require().findValuesAsText("status"))
                .containsExactly("400", "201", "201", "400");
    }
}
