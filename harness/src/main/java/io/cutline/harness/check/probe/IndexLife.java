package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One index, from its creation through new fields to its deletion. Each request goes to a node drawn by lot, so whatever
 * one node has acknowledged the others must honour at once.
 */
final class IndexLife {
    private static final int FIELDS = 3;

    /** Only this field has earlier values that do not fit, and so ignores those. The others are mapped as users do by default. */
    private static final int LENIENT_FIELD = 2;

    private static final int WRITES_PER_FIELD = 6;
    private static final int BAD_REQUEST = 400;
    private static final int NOT_FOUND = 404;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final String NULL = "NULL";
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration GAP = Duration.ofMillis(200);

    private final String index;
    private final List<Node> nodes;
    private final Reads reads;
    private final Notebook notebook;
    private final RandomGenerator random;

    /** Rows as {@link #query} gives them once all fields are mapped: the id, then each field. */
    private final Set<List<String>> saved = new HashSet<>();

    private final Set<List<String>> inDoubt = new HashSet<>();
    private int fields;

    /** Whether some request got no clear answer, and so may yet take effect. */
    private boolean unsettled;

    private record Reply(Span span, RestClient.Response response) {
        boolean isUnclear() {
            return response.status() == TOO_MANY_REQUESTS || response.status() / 100 == 5;
        }
    }

    IndexLife(String index, List<Node> nodes, Reads reads, Notebook notebook, RandomGenerator random) {
        this.index = index;
        this.nodes = nodes;
        this.reads = reads;
        this.notebook = notebook;
        this.random = random;
    }

    /** Gives whether the name is free again, with no request still on its way to it. */
    boolean live() {
        notebook.creations().readLock().lock();
        try {
            if (!createDuringTransaction()) {
                return false;
            }
        } finally {
            notebook.creations().readLock().unlock();
        }
        while (fields < FIELDS && !notebook.isOver()) {
            String options = fields == LENIENT_FIELD ? ", \"ignore_malformed\": true" : "";
            String mapping = "{\"properties\": {\"f%d\": {\"type\": \"long\"%s}}}".formatted(fields, options);
            if (expect("new fields", untilClear("PUT", "/_mapping", mapping), RestClient.Response::ok)) {
                fields++;
                IntStream.range(0, WRITES_PER_FIELD).forEach(_ -> write());
                expect(
                        "values of the wrong type",
                        untilClear("PUT", "/_doc/wrong", "{\"f%d\": [1]}".formatted(fields - 1)),
                        response -> response.status() == BAD_REQUEST);
                query();
            }
        }
        // A deletion that is sent again may find its own work done.
        expect("deletions", untilClear("DELETE", "", ""), r -> r.ok() || (unsettled && r.status() == NOT_FOUND));
        expect("writes to a deleted index", untilClear("PUT", "/_doc/late", "{}"), r -> r.status() == NOT_FOUND);
        return !unsettled;
    }

    /** A cut from before the index was made cannot cover it, so the transaction must fail and not find it empty. */
    private boolean createDuringTransaction() {
        int node = random.nextInt(nodes.size());
        long began = notebook.now();
        boolean created = false;
        try (Connection connection = reads.connect(nodes.get(node));
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM " + Probes.IDLE);
            created = create();
            if (created) {
                statement.execute("SELECT count(*) FROM " + index);
                noteUncovered(List.of("%s was read in a transaction that is older (%s)"
                        .formatted(index, new Span(node, began, notebook.now()))));
            }
        } catch (SQLException e) {
            if (created && Reads.NOT_COVERED.equals(e.getSQLState())) {
                noteUncovered(List.of());
            } else {
                reads.failed(new Span(node, began, notebook.now()), Event.Mode.REPEAT, e);
                notebook.sleep(GAP);
            }
        }
        return created;
    }

    private void noteUncovered(List<String> violations) {
        notebook.add(new Event.Trial(Promise.REPEATABLE_READ, "reads of a newer index", 1, violations));
    }

    private boolean create() {
        Reply reply = send("PUT", "/" + index, "{\"settings\": {\"number_of_shards\": 2}}");
        return expect("new indices", reply, RestClient.Response::ok);
    }

    private void write() {
        List<String> row = new ArrayList<>(List.of(String.valueOf(random.nextLong(Long.MAX_VALUE))));
        Map<String, Object> source = new HashMap<>();
        for (int field = 0; field < FIELDS; field++) {
            // A field that is not mapped yet may also be missing, or have a value that will not fit.
            if (field < fields || random.nextBoolean()) {
                source.put("f" + field, random.nextLong());
                row.add(source.get("f" + field).toString());
            } else {
                if (random.nextBoolean() && field == LENIENT_FIELD) {
                    source.put("f" + field, "no number");
                }
                row.add(NULL);
            }
        }
        Reply reply = send("PUT", "/" + index + "/_doc/" + row.getFirst(), Json.write(source));
        if (expect("writes", reply, RestClient.Response::ok)) {
            saved.add(row);
        } else if (reply.response().status() / 100 == 5) {
            inDoubt.add(row);
        }
    }

    private void query() {
        String columns =
                IntStream.range(0, fields).mapToObj(field -> ", f" + field).collect(Collectors.joining());
        String request = reads.json("SELECT _id" + columns + " FROM " + index, "latest");
        while (!notebook.isOver()) {
            Reply reply = send("POST", "/_sql", request);
            if (reply.response().ok()) {
                expect("answers", reply, response -> isRight(response.json().required("rows")));
                return;
            }
            notebook.add(new Event.FailedRead(
                    reply.span(), Event.Mode.LATEST, reply.response().toString()));
        }
    }

    /** A field shows in the documents that were written before it was mapped, too. */
    private boolean isRight(JsonNode answer) {
        Set<List<String>> optional = mapped(inDoubt);
        List<List<String>> rows = answer.valueStream()
                .map(row -> row.valueStream().map(cell -> cell.asText(NULL)).toList())
                .filter(row -> !optional.contains(row))
                .toList();
        return rows.size() == saved.size() && rows.containsAll(mapped(saved));
    }

    private Set<List<String>> mapped(Set<List<String>> rows) {
        return rows.stream().map(row -> row.subList(0, 1 + fields)).collect(Collectors.toSet());
    }

    /** Gives whether the reply is clear and right. */
    private boolean expect(String unit, Reply reply, Predicate<RestClient.Response> test) {
        if (reply.isUnclear()) {
            return false;
        }
        boolean right = test.test(reply.response());
        String violation = "%s of %s (%s): %s".formatted(unit, index, reply.span(), reply.response());
        notebook.add(new Event.Trial(Promise.SCHEMA, unit, 1, right ? List.of() : List.of(violation)));
        return right;
    }

    private Reply untilClear(String method, String path, String body) {
        Reply reply;
        do {
            reply = send(method, "/" + index + path, body);
        } while (reply.isUnclear() && !notebook.isOver());
        return reply;
    }

    private Reply send(String method, String path, String body) {
        notebook.sleep(Duration.ofMillis(random.nextLong(GAP.toMillis())));
        int node = random.nextInt(nodes.size());
        long sent = notebook.now();
        RestClient.Response response =
                nodes.get(node).rest().withTimeout(TIMEOUT).attempt(method, path, body);
        var reply = new Reply(new Span(node, sent, notebook.now()), response);
        unsettled |= reply.isUnclear();
        return reply;
    }
}
