package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.RestClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Makes a snapshot of the probe indices, deletes its last one, whose files that may share, and restores the new one under other names.
 * Each request goes through a node drawn by lot.
 */
final class Snapshots implements Runnable {
    private static final String REPOSITORY = "/_snapshot/check";
    private static final int READS_OF_A_COPY = 6;
    private static final int NOT_FOUND = 404;
    private static final Duration GAP = Duration.ofMillis(700);

    /** As long as the cluster gets to recover from a fault. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** A restore may fail for that, and the disks of a run that fills one are small. */
    private static final String SHORT_OF_DISK = "MB free";

    /** The run is over, or a request has been noted as never answered. */
    private static final class GivenUp extends RuntimeException {}

    private final Probes probes;
    private final List<Node> nodes;
    private final Reads reads;
    private final Notebook notebook;
    private final RandomGenerator random;
    private Optional<String> last = Optional.empty();

    Snapshots(Probes probes, List<Node> nodes, Reads reads, Notebook notebook, RandomGenerator random) {
        this.probes = probes;
        this.nodes = nodes;
        this.reads = reads;
        this.notebook = notebook;
        this.random = random;
    }

    static void createRepository(RestClient rest) {
        rest.put(REPOSITORY, Json.write(Map.of("type", "fs", "settings", Map.of("location", "check-snapshots"))))
                .require();
    }

    @Override
    public void run() {
        try {
            while (!notebook.isOver()) {
                make(Probes.NEW + probes.uniqueNumber());
                notebook.sleep(GAP);
            }
        } catch (GivenUp _) {
            // What it has seen until now is judged.
        }
    }

    private void make(String name) {
        String path = REPOSITORY + "/" + name;
        long askedFor = notebook.now();
        Response made = send("PUT", path + "?wait_for_completion", Json.write(Map.of("indices", Reads.BOTH.indices())));
        JsonNode listed = ended(path);
        note("requests for one", !made.ok() || isSuccess(listed), name + " was acknowledged, and is " + listed);
        if (isSuccess(listed)) {
            last.ifPresent(this::purge);
            last = Optional.of(path);
            until(() -> restore(name), reply -> reply.ok() || reply.body().contains("already_exists"));
            for (int i = 0; i < READS_OF_A_COPY; i++) {
                read(
                        name,
                        askedFor,
                        Position.parse(listed.requiredAt("/cut/seq_no").toString()));
                notebook.sleep(GAP);
            }
        } else {
            // Its maker may only have been paused, and have finished since.
            note("restores of one that failed", !restore(name).ok() || isSuccess(ended(path)), name + " was restored");
        }
        Reads.BOTH.indices().forEach(index -> delete("/" + name + "_" + index));
        if (!isSuccess(listed)) {
            purge(path);
        }
    }

    /** Missing if there is no such snapshot. */
    private JsonNode ended(String path) {
        return until(
                        () -> send("GET", path + "?explain_cut&ignore_unavailable", ""),
                        reply -> reply.ok() && !reply.body().contains("IN_PROGRESS"))
                .json()
                .at("/snapshots/0");
    }

    private static boolean isSuccess(JsonNode snapshot) {
        return snapshot.path("state").asText().equals("SUCCESS");
    }

    private Response restore(String name) {
        String body = Json.write(Map.of("rename_pattern", "(.+)", "rename_replacement", name + "_$1"));
        notebook.creations().readLock().lock();
        try {
            return send("POST", REPOSITORY + "/" + name + "/_restore?wait_for_completion", body);
        } finally {
            notebook.creations().readLock().unlock();
        }
    }

    private void read(String name, long askedFor, Position cut) {
        String query = Reads.BOTH.sql().replaceAll(String.join("|", Reads.BOTH.indices()), name + "_$0");
        int node = random.nextInt(nodes.size());
        long sent = notebook.now();
        // An answer that fails after it began lacks its end.
        Response response = until(
                () -> send(node, "POST", "/_sql", reads.json(query, "refresh")),
                reply -> reply.body().contains(reply.ok() ? "\"stats\"" : SHORT_OF_DISK));
        if (response.ok()) {
            JsonNode answer = response.json();
            var reply = new Reads.Reply(
                    new Span(node, sent, notebook.now()),
                    Cut.of(answer.required("cut")),
                    answer.required("rows").valueStream().map(HttpReader::texts).toList());
            notebook.add(new Event.NamedRead(
                    Promise.SNAPSHOTS, reply.span(), name, askedFor, cut, reads.versionsIn(reply, Reads.BOTH)));
        }
    }

    private void purge(String snapshot) {
        delete(snapshot + "?purge");
    }

    private void delete(String path) {
        until(() -> send("DELETE", path, ""), reply -> reply.ok() || reply.status() == NOT_FOUND);
    }

    private Response until(Supplier<Response> request, Predicate<Response> isFinal) {
        for (long began = notebook.now(); !notebook.isOver(); notebook.sleep(GAP)) {
            Response reply = request.get();
            if (isFinal.test(reply)) {
                return reply;
            } else if (notebook.now() - began > PATIENCE.toNanos()) {
                note("steps that never ended", false, "after " + PATIENCE + " the reply is still " + reply);
                break;
            }
        }
        throw new GivenUp();
    }

    private void note(String unit, boolean kept, String violation) {
        notebook.add(new Event.Trial(Promise.SNAPSHOTS, unit, 1, kept ? List.of() : List.of(violation)));
    }

    private Response send(String method, String path, String body) {
        return send(random.nextInt(nodes.size()), method, path, body);
    }

    private Response send(int node, String method, String path, String body) {
        return nodes.get(node).rest().withTimeout(Reads.TIMEOUT).attempt(method, path, body);
    }
}
