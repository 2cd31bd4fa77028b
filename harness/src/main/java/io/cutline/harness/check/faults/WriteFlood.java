package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Router;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Far too many bulks. Most of each rewrites the same documents, so that the index stays small. Its first and last write
 * are markers: new documents, which show at the end whether they were applied.
 */
final class WriteFlood {
    static final String INDEX = "check_write_flood";

    private static final int REWRITES_PER_BULK = 500;
    private static final int DIFFERENT_BULKS = 100;
    private static final int TOO_MANY_REQUESTS = 429;

    private final LocalCluster cluster;
    private final Notebook notebook;
    private final Map<String, Outcome> markers = new ConcurrentHashMap<>();
    private final List<String> rewrites = IntStream.range(0, DIFFERENT_BULKS)
            .mapToObj(bulk -> IntStream.range(0, REWRITES_PER_BULK)
                    .mapToObj(item -> write("rewritten-" + bulk + "-" + item, false))
                    .collect(Collectors.joining()))
            .toList();

    /** Creates the index. */
    WriteFlood(LocalCluster cluster, Notebook notebook) {
        this.cluster = cluster;
        this.notebook = notebook;
        cluster.rest(0).put("/" + INDEX, """
                {"settings": {"number_of_shards": 12},
                 "mappings": {"properties": {"marker": {"type": "boolean"}, "note": {"type": "text"}}}}
                """).require();
        Recovery.await(cluster.nodes(), List.of(INDEX));
    }

    void during(Runnable spell, Consumer<Event.Flood> note) {
        try (var router = new Router(cluster.nodes())) {
            var bulks = new BulkClient(router, Flood.PATIENCE);
            new Flood(notebook, number -> send(bulks, number)).untilMeasuredRight(Event.Excess.WRITES, spell, note);
        }
    }

    /** Call it once the cluster has recovered. */
    void lookForMarkers() {
        Set<String> found = cluster.rest(0)
                .post(
                        "/_sql",
                        "{\"query\": \"SELECT _id FROM %s WHERE marker\", \"freshness\": \"latest\"}".formatted(INDEX))
                .require()
                .required("rows")
                .valueStream()
                .map(row -> row.required(0).asText())
                .collect(Collectors.toSet());
        markers.forEach((id, outcome) -> {
            if (outcome instanceof Outcome.Applied) {
                judge(Promise.DURABLE, found.contains(id), "%s is missing after %s".formatted(id, outcome));
            } else if (outcome instanceof Outcome.Refused) {
                judge(Promise.REFUSED_IS_NOT_APPLIED, !found.contains(id), "%s exists after %s".formatted(id, outcome));
            }
        });
    }

    private void judge(Promise promise, boolean kept, String violation) {
        notebook.add(new Event.Trial(promise, "writes of a flood", 1, kept ? List.of() : List.of(violation)));
    }

    private Event.Reply send(BulkClient bulks, int number) {
        String first = "first-" + number;
        String last = "last-" + number;
        String body = write(first, true) + rewrites.get(number % DIFFERENT_BULKS) + write(last, true);
        long sent = notebook.now();
        BulkClient.Reply reply = bulks.send(body, REWRITES_PER_BULK + 2);
        var span = new Span(reply.node(), sent, notebook.now());
        List<Outcome> outcomes = reply.outcomes();
        markers.put(first, outcomes.getFirst());
        markers.put(last, outcomes.getLast());
        long applied =
                outcomes.stream().filter(Outcome.Applied.class::isInstance).count();
        Optional<String> failure = outcomes.stream()
                .filter(outcome -> !(outcome instanceof Outcome.Applied) && !isShed(outcome))
                .findFirst()
                .map(Outcome::toString);
        return new Event.Reply(span, (double) applied / outcomes.size(), failure);
    }

    private static boolean isShed(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused && refused.status() == TOO_MANY_REQUESTS;
    }

    private static String write(String id, boolean marker) {
        return "{\"index\": {\"_index\": \"%s\", \"_id\": \"%s\"}}\n{\"marker\": %b, \"note\": \"steel pipes for %s\"}\n"
                .formatted(INDEX, id, marker, id);
    }
}
