package io.cutline.harness.rides;

import io.cutline.harness.rides.Rides.Index;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Loads the indices, and writes to them. Thread-safe. */
public final class Documents {
    private static final int LOAD_BULK = 2_000;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Router router;
    private final Rides data;
    private final BulkClient bulks;

    public Documents(Router router, Rides data) {
        this.router = router;
        this.data = data;
        bulks = new BulkClient(router, Duration.ofMinutes(1));
    }

    /** Fails if one of the indices exists. Returns once every node has a cut with the whole load in it. */
    public void load(int replicas) {
        RestClient rest = router.node(0).rest();
        for (Index index : Index.values()) {
            Map<String, Object> fields = new LinkedHashMap<>();
            for (int i = 0; i < index.columns.size(); i += 2) {
                fields.put(index.columns.get(i), Map.of("type", index.columns.get(i + 1)));
            }
            var settings = Map.of("number_of_shards", index.shards, "number_of_replicas", replicas);
            rest.put(
                            "/" + index.table(),
                            Json.write(Map.of("settings", settings, "mappings", Map.of("properties", fields))))
                    .require();
        }
        rest.awaitGreen(PATIENCE);
        for (Index index : Index.values()) {
            var next = new AtomicInteger();
            Threads.runAll(Collections.nCopies(3 * router.nodes().size(), () -> fill(index, next)));
            var count = Map.of("query", "SELECT count(*) FROM " + index.table(), "freshness", "latest");
            router.nodes().forEach(node -> {
                long found = node.rest()
                        .post("/_sql", Json.write(count))
                        .require()
                        .at("/rows/0/0")
                        .asLong();
                if (found != data.size(index)) {
                    throw new IllegalStateException(index.table() + " has " + found + " documents after the load");
                }
            });
        }
    }

    private void fill(Index index, AtomicInteger next) {
        for (int from = next.getAndAdd(LOAD_BULK); from < data.size(index); from = next.getAndAdd(LOAD_BULK)) {
            int to = Math.min(from + LOAD_BULK, data.size(index));
            var random = new SplittableRandom(~from);
            var body = new StringBuilder();
            for (int number = from; number < to; number++) {
                put(body, index, number, random);
            }
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            for (var error = send(body, to - from); error.isPresent(); error = send(body, to - from)) {
                if (System.nanoTime() > deadline) {
                    throw new IllegalStateException("cannot load " + index.table() + ": " + error.get());
                }
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }

    /** Sends one bulk, once, and says why if any of it failed. Late trips change most, and drivers come and go. */
    Optional<String> write(int writes, RandomGenerator random) {
        var body = new StringBuilder();
        for (int i = 0; i < writes; i++) {
            int dice = random.nextInt(100);
            Index index =
                    dice < 70 ? Index.TRIPS : dice < 80 ? Index.DRIVERS : dice < 85 ? Index.RIDERS : Index.REVIEWS;
            int number = data.size(index) - 1 - Rides.skewed(data.size(index), index == Index.TRIPS ? 3 : 1, random);
            if (dice == 99) {
                action(body, "delete", index, number);
            } else {
                put(body, index, number, random);
            }
        }
        return send(body, writes);
    }

    private Optional<String> send(StringBuilder body, int writes) {
        return bulks.send(body.toString(), writes).outcomes().stream()
                .filter(outcome -> outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)
                .findFirst()
                .map(Outcome::toString);
    }

    private static void action(StringBuilder body, String action, Index index, int number) {
        body.append("{\"" + action + "\":{\"_index\":\"" + index.table() + "\",\"_id\":\"" + Rides.id(index, number)
                + "\"}}\n");
    }

    /** No value needs escaping. */
    private void put(StringBuilder body, Index index, int number, RandomGenerator random) {
        action(body, "index", index, number);
        List<Object> row = data.row(index, number, random);
        for (int i = 0; i < row.size(); i++) {
            body.append(i == 0 ? "{\"" : ",\"").append(index.columns.get(2 * i)).append("\":");
            switch (row.get(i)) {
                case String text -> body.append('"').append(text).append('"');
                case LocalDateTime time ->
                    body.append('"').append(time.toInstant(ZoneOffset.UTC)).append('"');
                case null, default -> body.append(row.get(i));
            }
        }
        body.append("}\n");
    }
}
