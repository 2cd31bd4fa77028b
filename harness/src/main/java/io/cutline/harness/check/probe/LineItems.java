package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Rewrites and deletes orders of its own, each of which says how many lines it has and what they add up to, and reads the orders of
 * all such clients. In every answer each order has exactly the lines of one write, and its own are no older than the last acknowledged.
 */
final class LineItems implements Runnable {
    private static final String INDEX = "check_lines";
    private static final int ORDERS = 30;
    private static final int MOST_LINES = 40;
    private static final int ONE_IN_DELETES = 6;
    private static final int WRITES_PER_READ = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration GAP = Duration.ofMillis(25);

    /** Each gives an id, the order's token, and whether its lines are those of that write. The second scans the two tables apart. */
    private static final List<String> QUERIES = List.of("""
            SELECT o._id, o.token, count(l._position) = o.count AND coalesce(sum(l.price), 0) = o.total
                     AND count(*) FILTER (WHERE l.token <> o.token) = 0
            FROM check_lines o LEFT JOIN "check_lines.lines" l ON l._id = o._id GROUP BY o._id""", """
            SELECT _id, o.token, o.count = coalesce(l.count, 0) AND o.total = coalesce(l.total, 0) AND o.token = coalesce(l.token, o.token)
            FROM check_lines o FULL JOIN (
              SELECT _id, token, count(*), sum(price) AS total FROM "check_lines.lines" GROUP BY 1, 2) l USING (_id)""");

    private final List<Node> nodes;
    private final Notebook notebook;
    private final RandomGenerator random;
    private final long name;

    /** By id, the token of the last acknowledged write or delete. It is also the external version, so no late write undoes it. */
    private final Map<String, Long> acknowledged = new HashMap<>();

    /** By id, the token of the last delete that was sent. */
    private final Map<String, Long> deleted = new HashMap<>();

    private long token;

    LineItems(Probes probes, List<Node> nodes, Notebook notebook, RandomGenerator random) {
        this.nodes = nodes;
        this.notebook = notebook;
        this.random = random;
        name = probes.uniqueNumber();
    }

    static void createIndex(RestClient rest, int shards) {
        rest.put("/" + INDEX, """
                {"settings": {"number_of_shards": %d, "number_of_replicas": 2, "gc_deletes": "7d"}, "mappings": {"properties": {
                  "token": {"type": "long"}, "count": {"type": "integer"}, "total": {"type": "scaled_float", "scaling_factor": 100},
                  "lines": {"type": "nested", "properties": {
                    "token": {"type": "long"}, "price": {"type": "scaled_float", "scaling_factor": 100}}}}}}
                """.formatted(shards)).require();
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            write(name + "-" + random.nextInt(ORDERS));
            notebook.sleep(GAP);
            if (token % WRITES_PER_READ == 0) {
                read();
            }
        }
    }

    private void write(String id) {
        String path = "/%s/_doc/%s?version_type=external&version=%d".formatted(INDEX, id, ++token);
        boolean deletes = random.nextInt(ONE_IN_DELETES) == 0;
        if (deletes) {
            deleted.put(id, token);
        }
        if ((deletes ? send("DELETE", path, "") : send("PUT", path, order())).ok()) {
            acknowledged.put(id, token);
        }
    }

    private String order() {
        List<BigDecimal> prices = random.ints(random.nextInt(MOST_LINES), 0, 100_000)
                .mapToObj(cents -> BigDecimal.valueOf(cents, 2))
                .toList();
        return Json.write(Map.of(
                "token", token,
                "count", prices.size(),
                "total", prices.stream().reduce(BigDecimal.ZERO, BigDecimal::add),
                "lines",
                        prices.stream()
                                .map(price -> Map.of("token", token, "price", price))
                                .toList()));
    }

    private void read() {
        String query = QUERIES.get(random.nextInt(QUERIES.size()));
        RestClient.Response reply = send(
                "POST",
                "/_sql",
                Json.write(Map.of("query", query, "freshness", "latest", "cache", random.nextBoolean())));
        // An answer that fails after it began lacks its end.
        if (!reply.ok() || !reply.body().contains("\"stats\"")) {
            return;
        }
        List<String> torn = new ArrayList<>();
        Map<String, Long> seen = new HashMap<>();
        for (JsonNode row : reply.json().required("rows")) {
            if (seen.put(row.get(0).asText(), row.get(1).asLong()) != null
                    || !row.get(2).asBoolean()) {
                torn.add("the lines of %s are not those of one write, in: %s".formatted(row, query));
            }
        }
        List<String> stale = new ArrayList<>();
        acknowledged.forEach((id, least) -> {
            if (seen.getOrDefault(id, deleted.getOrDefault(id, 0L)) < least) {
                stale.add("order %s has token %s after %d was acknowledged".formatted(id, seen.get(id), least));
            }
        });
        notebook.add(new Event.Trial(Promise.EXACT, "answers of line items", 1, torn));
        notebook.add(new Event.Trial(Promise.LATEST, "answers of line items", 1, stale));
    }

    private RestClient.Response send(String method, String path, String body) {
        return nodes.get(random.nextInt(nodes.size()))
                .rest()
                .withTimeout(TIMEOUT)
                .attempt(method, path, body);
    }
}
