package io.cutline.harness.check.faults;

import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Waits until a cluster is well. */
public final class Recovery {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration BACK_OFF = Duration.ofMillis(200);

    private Recovery() {}

    /** Returns once every node reports green and has a new cut of all the indices, or else throws. */
    public static void await(List<Node> nodes, List<String> indices) {
        String query = indices.stream()
                .map(index -> "SELECT count(*) FROM " + index)
                .collect(Collectors.joining(" UNION ALL "));
        String request = Json.write(Map.of("query", query, "freshness", "latest"));
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (Node node : nodes) {
            node.rest().awaitGreen(PATIENCE);
            RestClient.Response response = node.rest().post("/_sql", request);
            while (!response.ok()
                    && !response.body().contains(RestClient.LOST_WRITES)
                    && System.nanoTime() < deadline) {
                LockSupport.parkNanos(BACK_OFF.toNanos());
                response = node.rest().post("/_sql", request);
            }
            response.require();
        }
    }

    /** Ends a story that had an index of its own, which must recover like any other. */
    static void awaitAndDelete(List<Node> nodes, int through, String index) {
        await(nodes, List.of(index));
        nodes.get(through).rest().delete("/" + index).require();
    }
}
