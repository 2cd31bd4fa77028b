package io.cutline.harness.load;

import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Router;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Makes and writes to indices of any schema. Thread-safe. */
public final class Indices {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Router router;
    private final BulkClient bulks;

    public Indices(Router router) {
        this.router = router;
        bulks = new BulkClient(router, Duration.ofMinutes(1));
    }

    public boolean exists(String index) {
        return router.node(0).rest().get("/" + index + "/_mapping").ok();
    }

    /** @param types the mapping type of each field */
    public void create(String index, int shards, int replicas, Map<String, String> types) {
        Map<String, Object> fields = new LinkedHashMap<>();
        types.forEach((field, type) -> fields.put(field, Map.of("type", type)));
        var settings = Map.of("number_of_shards", shards, "number_of_replicas", replicas);
        String body = Json.write(Map.of("settings", settings, "mappings", Map.of("properties", fields)));
        router.node(0).rest().put("/" + index, body).require();
        router.node(0).rest().awaitGreen(PATIENCE);
    }

    /** Sends a bulk once, and says why if any of it failed. */
    public Optional<String> send(String bulk, int writes) {
        return bulks.outcomesIfAnyFailed(bulk, writes).stream()
                .filter(outcome -> outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)
                .findFirst()
                .map(Outcome::toString);
    }

    /** Sends a bulk until all of it is saved. Its documents must have ids. */
    public void load(String bulk, int writes) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (var error = send(bulk, writes); error.isPresent(); error = send(bulk, writes)) {
            if (System.nanoTime() > deadline) {
                throw new IllegalStateException("cannot load: " + error.get());
            }
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }

    /** Returns once every node has a cut with all acknowledged writes in it, and fails unless that has so many documents. */
    public void requireCount(String index, long documents) {
        String count = Json.write(Map.of("query", "SELECT count(*) FROM " + index, "freshness", "latest"));
        router.nodes().forEach(node -> {
            long found =
                    node.rest().post("/_sql", count).require().at("/rows/0/0").asLong();
            if (found != documents) {
                throw new IllegalStateException("%s has %d documents, not %d".formatted(index, found, documents));
            }
        });
    }
}
