package io.cutline.tools.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Sends bulks to the nodes in turn, each once, and sorts out what became of each write. Thread-safe. */
public final class BulkClient {
    private static final Pattern NO_ERRORS = Pattern.compile("\\{(\"took\":\\d+,)?\"errors\":false");

    private final Router router;
    private final Duration timeout;
    private final AtomicInteger turn = new AtomicInteger();

    /** What became of one write. */
    public sealed interface Outcome {
        record Applied(int shard, long seqNo) implements Outcome {}

        /** A delete that found nothing to delete. */
        record Absent() implements Outcome {}

        /** Certainly not applied. */
        record Refused(int status, String reason) implements Outcome {}

        record Unknown(String reason) implements Outcome {}
    }

    /** @param outcomes in the order of the writes */
    public record Reply(int node, List<Outcome> outcomes) {}

    public BulkClient(Router router, Duration timeout) {
        this.router = router;
        this.timeout = timeout;
    }

    /** @param writes how many actions the NDJSON holds */
    public Reply send(String body, int writes) {
        return send("/_bulk", body, writes);
    }

    public Reply send(String path, String body, int writes) {
        return send(rest -> rest.bulk(path, body), writes, response -> outcomes(response, writes));
    }

    /** Sends one document by itself. A bulk cannot carry a source that has line breaks. */
    public Reply put(String path, String source) {
        return send(
                rest -> rest.put(path, source),
                1,
                response -> List.of(
                        response.ok() ? applied(response.json()) : failure(response.status(), response.body())));
    }

    /** As {@link #send}, but gives no outcomes if none failed. Reading them costs about as much as making the bulk. */
    public List<Outcome> outcomesIfAnyFailed(String body, int writes) {
        return send(
                        rest -> rest.bulk(body),
                        writes,
                        response -> response.ok()
                                        && NO_ERRORS.matcher(response.body()).lookingAt()
                                ? List.of()
                                : outcomes(response, writes))
                .outcomes();
    }

    private Reply send(
            Function<RestClient, RestClient.Response> request,
            int writes,
            Function<RestClient.Response, List<Outcome>> reader) {
        int client = turn.getAndIncrement() & Integer.MAX_VALUE;
        for (int attempt = 1; ; attempt++) {
            int node = router.choose(client);
            try {
                return new Reply(
                        node,
                        reader.apply(request.apply(router.node(node).rest().withTimeout(timeout))));
            } catch (UncheckedIOException e) {
                router.suspect(node);
                // Only a bulk that never left may go to another node.
                if (!(e.getCause() instanceof ConnectException)) {
                    return new Reply(node, Collections.nCopies(writes, new Outcome.Unknown(e.getMessage())));
                }
                if (attempt == router.nodes().size()) {
                    return new Reply(node, Collections.nCopies(writes, new Outcome.Refused(0, "no node listens")));
                }
            }
        }
    }

    private static List<Outcome> outcomes(RestClient.Response response, int writes) {
        if (!response.ok()) {
            return Collections.nCopies(writes, failure(response.status(), response.body()));
        }
        JsonNode items = response.json().required("items");
        if (items.size() != writes) {
            throw new IllegalStateException("a bulk of %d got %d results".formatted(writes, items.size()));
        }
        return items.valueStream().map(item -> outcome(item.elements().next())).toList();
    }

    private static Outcome outcome(JsonNode item) {
        int status = item.required("status").asInt();
        if (status / 100 == 2) {
            return applied(item);
        }
        return item.path("result").asText().equals("not_found")
                ? new Outcome.Absent()
                : failure(status, item.path("error").toString());
    }

    private static Outcome applied(JsonNode result) {
        return new Outcome.Applied(
                result.required("_shard").asInt(), result.required("_seq_no").asLong());
    }

    private static Outcome failure(int status, String body) {
        String reason = "HTTP " + status + " " + body;
        return status / 100 == 4 ? new Outcome.Refused(status, reason) : new Outcome.Unknown(reason);
    }
}
