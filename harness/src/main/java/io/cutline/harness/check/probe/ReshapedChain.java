package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Writes a chain of steps to the two indices of {@link Reshapes}, each once the last is acknowledged. What the documents are after any step
 * follows from its number, so a read can be judged without the shards' numbers, which a reshape changes.
 */
final class ReshapedChain {
    private static final int SLOTS = 16;
    private static final int STEPS_PER_DELETE = 7;
    private static final int BYSTANDERS = 6;
    private static final int NOT_FOUND = 404;
    private static final int LAST_ATTEMPTS = 30;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration GAP = Duration.ofMillis(20);
    private static final Duration BACK_OFF = Duration.ofMillis(200);

    /** @param doubts how many writes may have raised it since */
    private record Known(long version, int doubts) {}

    private record Item(String id, String lines) {}

    private final int writer;
    private final List<Node> nodes;
    private final Notebook notebook;
    private final Map<String, Known> versions = new HashMap<>();
    private volatile long acknowledged;

    ReshapedChain(int writer, List<Node> nodes, Notebook notebook) {
        this.writer = writer;
        this.nodes = nodes;
        this.notebook = notebook;
    }

    void keepWriting(RandomGenerator random) {
        int attemptsAfterTheEnd = 0;
        boolean isLast = false;
        while (!isLast && attemptsAfterTheEnd < LAST_ATTEMPTS) {
            boolean isOver = notebook.isOver();
            long step = acknowledged + 1;
            if (write(step, random)) {
                acknowledged = step;
                get(acknowledged - random.nextInt((int) Math.min(SLOTS, acknowledged)), random);
                isLast = isOver;
                notebook.sleep(GAP);
            } else {
                attemptsAfterTheEnd += isOver ? 1 : 0;
                notebook.sleep(BACK_OFF);
            }
        }
        note("last writes", isLast, "writer " + writer + " is refused for good");
    }

    private static String indexOf(long step) {
        return Reshapes.INDICES.get((int) (step % 2));
    }

    private String idOf(long step) {
        return writer + "-" + step % SLOTS;
    }

    private static boolean deletes(long step) {
        return step % STEPS_PER_DELETE == 0;
    }

    /** Its bulk has bystanders in other groups, and may write the step's document twice, in an order that only a GET shows. */
    private List<Item> itemsOf(long step) {
        String id = idOf(step);
        String source =
                "{\"writer\": %d, \"pair\": %d, \"step\": %d, \"last\": %%s}".formatted(writer, step % SLOTS / 2, step);
        List<Item> items = new ArrayList<>();
        if (deletes(step)) {
            items.add(item("delete", id, ""));
        } else if (step % 3 == 0) {
            items.add(item(
                    "update",
                    id,
                    "{\"doc_as_upsert\": true, \"detect_noop\": false, \"doc\": " + source.formatted(true) + "}\n"));
        } else {
            items.add(item("index", id, source.formatted(false) + "\n"));
            items.add(item("index", id, source.formatted(true) + "\n"));
        }
        for (int i = 0; i < BYSTANDERS; i++) {
            items.add(item("index", "%d-%d-by-%d".formatted(writer, step % 2, i), "{\"step\": " + step + "}\n"));
        }
        return items;
    }

    private static Item item(String action, String id, String rest) {
        return new Item(id, "{\"%s\": {\"_id\": \"%s\"}}\n%s".formatted(action, id, rest));
    }

    /** Says whether all of it was saved. */
    private boolean write(long step, RandomGenerator random) {
        List<Item> items = itemsOf(step);
        int node = random.nextInt(nodes.size());
        long sent = notebook.now();
        RestClient.Response response = nodes.get(node)
                .rest()
                .withTimeout(TIMEOUT)
                .attempt(
                        "POST",
                        "/" + indexOf(step) + "/_bulk",
                        items.stream().map(Item::lines).collect(Collectors.joining()));
        var span = new Span(node, sent, notebook.now());
        if (response.body().contains("sealed for a reshape")) {
            notebook.add(new Event.FailedRead(span, Event.Mode.REFRESH, "a write has waited in vain at a seal"));
        }
        boolean isSaved = response.ok();
        JsonNode answers = response.ok() ? response.json().required("items") : MissingNode.getInstance();
        for (int place = 0; place < items.size(); place++) {
            JsonNode answer = answers.path(place).valueStream().findFirst().orElse(answers);
            isSaved &= noteOutcome(
                    items.get(place).id(), answer, answer.path("status").asInt(response.status()), span);
        }
        return isSaved;
    }

    private boolean noteOutcome(String id, JsonNode answer, int status, Span span) {
        Known known = versions.getOrDefault(id, new Known(0, 0));
        if (!answer.has("_version")) {
            versions.put(id, new Known(known.version(), known.doubts() + (status / 100 == 5 ? 1 : 0)));
            return false;
        }
        long version = answer.required("_version").asLong();
        note(
                "versions",
                version > known.version() && version <= known.version() + known.doubts() + 1,
                "%s followed %s (%s)".formatted(answer, known, span));
        versions.put(id, new Known(version, 0));
        return true;
    }

    /** @param step the newest of its document */
    private void get(long step, RandomGenerator random) {
        RestClient.Response response = nodes.get(random.nextInt(nodes.size()))
                .rest()
                .withTimeout(TIMEOUT)
                .attempt("GET", "/" + indexOf(step) + "/_doc/" + idOf(step), "");
        if (response.ok() || response.status() == NOT_FOUND) {
            JsonNode answer = response.json();
            boolean isRight = deletes(step)
                    ? !response.ok()
                    : answer.at("/_source/step").asLong() == step
                            && answer.at("/_source/last").asBoolean();
            note(
                    "GETs",
                    isRight
                            && answer.path("_version").asLong()
                                    == versions.get(idOf(step)).version(),
                    "GET gave %s for step %d, %s".formatted(answer, step, versions.get(idOf(step))));
        }
    }

    void keepReading(RandomGenerator random) {
        String query = """
            SELECT a.step, b.step FROM (SELECT * FROM %s WHERE writer = %d) a
            FULL JOIN (SELECT * FROM %s WHERE writer = %2$d) b ON a.pair = b.pair""".formatted(Reshapes.INDICES.getFirst(), writer, Reshapes.INDICES.getLast());
        while (!notebook.isOver()) {
            notebook.sleep(GAP.multipliedBy(2));
            boolean isLatest = random.nextInt(8) == 0;
            long least = isLatest ? acknowledged : 0;
            int node = random.nextInt(nodes.size());
            long sent = notebook.now();
            RestClient.Response response = nodes.get(node)
                    .rest()
                    .withTimeout(TIMEOUT)
                    .attempt(
                            "POST",
                            "/_sql",
                            Json.write(Map.of("query", query, "freshness", isLatest ? "latest" : "refresh")));
            var span = new Span(node, sent, notebook.now());
            if (!response.ok()) {
                notebook.add(new Event.FailedRead(
                        span,
                        isLatest ? Event.Mode.LATEST : Event.Mode.REFRESH,
                        "of reshaped indices: " + response.body()));
                continue;
            }
            List<Long> steps = response.json()
                    .required("rows")
                    .valueStream()
                    .flatMap(JsonNode::valueStream)
                    .filter(cell -> !cell.isNull())
                    .map(JsonNode::asLong)
                    .sorted()
                    .toList();
            long newest = steps.isEmpty() ? 0 : steps.getLast();
            boolean isOneState =
                    LongStream.of(newest, newest + 1).anyMatch(last -> last >= least && steps.equals(liveAfter(last)));
            note(
                    "joins",
                    isOneState,
                    "writer %d had steps %s, after step %d (%s)".formatted(writer, steps, least, span));
        }
    }

    private static List<Long> liveAfter(long last) {
        return LongStream.rangeClosed(Math.max(1, last - SLOTS + 1), last)
                .filter(step -> !deletes(step))
                .boxed()
                .toList();
    }

    private void note(String unit, boolean kept, String evidence) {
        notebook.add(new Event.Trial(Promise.RESHAPES, unit, 1, kept ? List.of() : List.of(evidence)));
    }
}
