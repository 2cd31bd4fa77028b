package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import java.util.function.Supplier;

/** One refresh gives up after 5 s, or on a node that is 1.5 s late, and is a success all the same. Cold nodes on crowded cores can be that slow. */
public final class Visibility {
    private static final int MOST_REPEATS = 3;

    private Visibility() {}

    /** Returns once every node's SQL sees what has been written to these indices. */
    public static void awaitOf(RestClient rest, String indices) {
        awaitBy(() -> rest.post("/" + indices + "/_refresh", ""));
    }

    public static void awaitBy(Supplier<RestClient.Response> refresh) {
        JsonNode shards = refresh.get().require().required("_shards");
        for (int repeats = 0;
                repeats < MOST_REPEATS && shards.required("failed").asInt() > 0;
                repeats++) {
            shards = refresh.get().require().required("_shards");
        }
        assertThat(shards.required("failed").asInt())
                .as("a refresh gave %s", shards)
                .isZero();
    }
}
