package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Far too many joins. Each costs the nodes much and its client little, since they share a machine. */
final class QueryFlood {
    static final String INDEX = "check_query_flood";

    private static final int ROWS = 20_000;
    private static final int KEYS = 50;
    private static final int REMAINDERS = 7;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final String JOIN = "SELECT count(*) FROM %s a JOIN %s b ON a.k = b.k WHERE (a.n * b.n) %% %d = $1"
            .formatted(INDEX, INDEX, REMAINDERS);

    private final LocalCluster cluster;
    private final Notebook notebook;
    private final long[] pairsByRemainder = new long[REMAINDERS];

    /** Creates the index. */
    QueryFlood(LocalCluster cluster, Notebook notebook) {
        this.cluster = cluster;
        this.notebook = notebook;
        RestClient rest = cluster.rest(0);
        rest.put("/" + INDEX, """
                {"settings": {"number_of_shards": 6}, "mappings": {"properties": {"k": {"type": "long"}, "n": {"type": "long"}}}}
                """).require();
        rest.bulk(IntStream.range(0, ROWS)
                        .mapToObj(n -> "{\"index\": {\"_index\": \"%s\"}}\n{\"k\": %d, \"n\": %d}\n"
                                .formatted(INDEX, n % KEYS, n))
                        .collect(Collectors.joining()))
                .require();
        Recovery.await(cluster.nodes(), List.of(INDEX));
        for (int a = 0; a < ROWS; a++) {
            for (int b = a % KEYS; b < ROWS; b += KEYS) {
                pairsByRemainder[a * b % REMAINDERS]++;
            }
        }
    }

    Flood through(List<Integer> nodes) {
        return new Flood(notebook, number -> ask(nodes.get(number % nodes.size()), number % REMAINDERS));
    }

    private Event.Reply ask(int node, int remainder) {
        String body = Json.write(Map.of("query", JOIN, "params", List.of(remainder), "cache", false));
        long sent = notebook.now();
        RestClient.Response response =
                cluster.rest(node).withTimeout(Flood.PATIENCE).attempt("POST", "/_sql", body);
        var span = new Span(node, sent, notebook.now());
        if (!response.ok()) {
            return new Event.Reply(
                    span,
                    0,
                    Optional.of("HTTP " + response.status() + ": " + response.body())
                            .filter(_ -> response.status() != TOO_MANY_REQUESTS));
        }
        long count = response.json().requiredAt("/rows/0/0").asLong();
        long right = pairsByRemainder[remainder];
        notebook.add(new Event.Trial(
                Promise.EXACT,
                "joins of a flood",
                1,
                count == right ? List.of() : List.of("%s gave %d, not %d (%s)".formatted(body, count, right, span))));
        return new Event.Reply(span, 1, Optional.empty());
    }
}
