package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Writes and deletes documents of its own with external versions that are now higher and now not, and reads them with
 * {@code _mget}. Each request goes to a node drawn by lot, under the index's name or its alias.
 */
final class ExternalVersions implements Runnable {
    private static final String ALIAS = Probes.VERSIONS + "_alias";
    private static final int DOCUMENTS = 30;
    private static final int WRITES_PER_READ = 10;
    private static final int ONE_IN_DELETES = 3;
    private static final int NOT_FOUND = 404;
    private static final int CONFLICT = 409;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration GAP = Duration.ofMillis(20);
    private static final Duration BACK_OFF = Duration.ofMillis(200);

    private final Probes probes;
    private final List<Node> nodes;
    private final Notebook notebook;
    private final RandomGenerator random;
    private final List<Document> documents = new ArrayList<>();

    /** @param version that of the last acknowledged write or delete, which a write also stores as its token; 0 for none */
    private record Document(String id, boolean exists, long version) {}

    ExternalVersions(Probes probes, List<Node> nodes, Notebook notebook, RandomGenerator random) {
        this.probes = probes;
        this.nodes = nodes;
        this.notebook = notebook;
        this.random = random;
        for (int i = 0; i < DOCUMENTS; i++) {
            documents.add(newDocument());
        }
    }

    /** Its tombstones outlast any run, so that an older write must always be refused. */
    static void createIndex(RestClient rest, int shards) {
        rest.put("/" + Probes.VERSIONS, """
                        {"settings": {"number_of_shards": %d, "number_of_replicas": 2, "gc_deletes": "7d"},
                         "mappings": {"properties": {"token": {"type": "long"}}}, "aliases": {"%s": {}}}
                        """.formatted(shards, ALIAS)).require();
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            for (int i = 0; i < WRITES_PER_READ; i++) {
                int chosen = random.nextInt(DOCUMENTS);
                documents.set(chosen, write(documents.get(chosen)));
                notebook.sleep(GAP);
            }
            readAll();
        }
    }

    /**
     * Gives the document to go on with. A write is sent until its answer is clear, which its version makes harmless. So the
     * same documents are known before and after an outage.
     */
    private Document write(Document document) {
        long version = Math.max(1, document.version() + random.nextInt(-2, 4));
        boolean delete = random.nextInt(ONE_IN_DELETES) == 0;
        String path = "/_doc/%s?version_type=external&version=%d".formatted(document.id(), version);
        Supplier<Reply> request =
                () -> delete ? send("DELETE", path, "") : send("PUT", path, "{\"token\": " + version + "}");
        Reply reply = request.get();
        boolean resent = false;
        while (reply.isUnclear()) {
            if (notebook.isOver()) {
                return newDocument();
            }
            notebook.sleep(BACK_OFF);
            reply = request.get();
            resent = true;
        }
        int status = reply.response().status();
        boolean higher = version > document.version();
        boolean accepted = (delete && !document.exists())
                ? status == NOT_FOUND
                : reply.response().ok();
        boolean right = higher ? (accepted || (resent && status == CONFLICT)) : status == CONFLICT;
        note(
                Promise.CONDITIONS,
                "external versions",
                right,
                "%s with version %d of %s got %s".formatted(delete ? "a delete" : "a write", version, document, reply));
        if (!right) {
            return newDocument();
        }
        return higher ? new Document(document.id(), !delete, version) : document;
    }

    private void readAll() {
        List<String> ids = documents.stream().map(Document::id).toList();
        Reply reply = send("POST", "/_mget", Json.write(Map.of("ids", ids)));
        if (!reply.response().ok()) {
            return;
        }
        JsonNode answers = reply.response().json().required("docs");
        for (int i = 0; i < DOCUMENTS; i++) {
            Document document = documents.get(i);
            JsonNode answer = answers.required(i);
            if (!answer.has("error")) {
                note(
                        Promise.REAL_TIME_GET,
                        "documents by _mget",
                        matches(answer, document),
                        "_mget gave %s for %s (%s)".formatted(answer, document, reply.span()));
            }
        }
    }

    private static boolean matches(JsonNode answer, Document document) {
        boolean found = answer.required("found").asBoolean();
        return document.exists()
                ? found
                        && answer.path("_version").asLong() == document.version()
                        && answer.at("/_source/token").asLong() == document.version()
                : !found;
    }

    private record Reply(Span span, RestClient.Response response) {
        boolean isUnclear() {
            return response.status() == TOO_MANY_REQUESTS || response.status() / 100 == 5;
        }
    }

    private Reply send(String method, String path, String body) {
        int node = random.nextInt(nodes.size());
        String name = random.nextBoolean() ? Probes.VERSIONS : ALIAS;
        long sent = notebook.now();
        RestClient.Response response =
                nodes.get(node).rest().withTimeout(TIMEOUT).attempt(method, "/" + name + path, body);
        return new Reply(new Span(node, sent, notebook.now()), response);
    }

    private void note(Promise promise, String unit, boolean kept, String evidence) {
        notebook.add(new Event.Trial(promise, unit, 1, kept ? List.of() : List.of(evidence)));
    }

    private Document newDocument() {
        return new Document(String.valueOf(probes.uniqueNumber()), false, 0);
    }
}
