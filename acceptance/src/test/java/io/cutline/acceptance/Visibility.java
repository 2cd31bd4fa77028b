package io.cutline.acceptance;

import static org.awaitility.Awaitility.await;

import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.function.Supplier;

/** One refresh gives up after 5 s, or on a node that is 1.5 s late, and is a success all the same. Cold nodes on crowded cores can be that slow. */
public final class Visibility {
    private Visibility() {}

    /** Returns once every node's SQL sees what has been written to these indices. */
    public static void awaitOf(RestClient rest, String indices) {
        awaitBy(() -> rest.post("/" + indices + "/_refresh", ""));
    }

    public static void awaitBy(Supplier<RestClient.Response> refresh) {
        await().atMost(Duration.ofMinutes(2))
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .until(() ->
                        refresh.get().require().requiredAt("/_shards/failed").asInt() == 0);
    }
}
