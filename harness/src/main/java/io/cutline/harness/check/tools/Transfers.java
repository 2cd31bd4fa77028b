package io.cutline.harness.check.tools;

import io.cutline.harness.check.tools.Tools.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fills a new index by load, restore or import, does after each failure what the docs say, and compares the index with its source. */
final class Transfers {
    private static final int DOCUMENTS = 12_000;
    private static final int DELETED = 20;
    private static final int NOT_FOUND = 404;

    private interface Attempt {
        boolean succeeds() throws IOException;
    }

    private final Tools tools;

    Transfers(Tools tools) {
        this.tools = tools;
    }

    void loadAndRestore() throws IOException {
        Path file = tools.newPath("check_load_");
        String index = file.getFileName().toString();
        Files.write(file, IntStream.range(0, DOCUMENTS).mapToObj(Tools::source).toList());
        if (persist(
                "load",
                () -> tools.run("load", tools.someNodes(), "--shards=3", index, file.toString())
                        == Outcome.COMPLETED)) {
            compare("loads", index, 0);
            Optional<Path> backup = tools.backUp(index);
            if (backup.isPresent()) {
                restore(index, backup.get());
                Folders.delete(backup.get().getParent());
            }
        }
        delete(index);
        Files.delete(file);
    }

    /** It gives up after a deletion whose outcome is unknown, since that may yet strike the next index of the name. */
    private void restore(String index, Path backup) throws IOException {
        while (!tools.notebook().isOver() && delete(index)) {
            Node node = tools.anyNode();
            if (tools.run("restore", "--http=" + node.http(), "--sql=" + node.sql(), backup.toString())
                    == Outcome.COMPLETED) {
                compare("restores", index, 0);
                return;
            }
        }
    }

    /** The first few documents are deleted in the copy before they arrive, as by a live writer, and must not come back. */
    void importIndex() throws IOException {
        Path progress = tools.newPath("check_import_");
        String index = progress.getFileName().toString();
        String deletes = IntStream.range(0, DELETED)
                .mapToObj(id -> "{\"delete\": {\"_index\": \"%s\", \"_id\": \"%d\"}}\n".formatted(index, id))
                .collect(Collectors.joining());
        try (var source = new StandInSource(DOCUMENTS, DELETED)) {
            if (persist(
                            "import",
                            () -> tools.run("import", tools.someNodes(), source.url(), index, "--prepare")
                                    == Outcome.COMPLETED)
                    && persist("deleting", () -> {
                        RestClient.Response reply = send("POST", "/_bulk", deletes);
                        return reply.ok()
                                && reply.json().findValues("status").stream()
                                        .allMatch(status -> status.asInt() == NOT_FOUND);
                    })
                    && persist(
                            "import",
                            () -> tools.run(
                                            "import",
                                            tools.someNodes(),
                                            source.url(),
                                            index,
                                            "--page-size=200",
                                            "--progress-file=" + progress)
                                    == Outcome.COMPLETED)) {
                compare("imports", index, DELETED);
            }
        }
        delete(index);
    }

    private void compare(String unit, String index, int first) throws IOException {
        String request = Json.write(Map.of("query", "SELECT _source FROM " + index, "freshness", "latest"));
        persist("reading " + index, () -> {
            RestClient.Response reply = send("POST", "/_sql", request);
            // An answer that breaks off has begun with status 200.
            if (!reply.ok() || reply.json().has("error")) {
                return false;
            }
            List<String> sources = reply.json()
                    .required("rows")
                    .valueStream()
                    .map(row -> row.get(0).asText())
                    .toList();
            tools.note(unit, Tools.differences(sources, first, DOCUMENTS).map(text -> index + ": " + text));
            return true;
        });
    }

    /** Whether it is known to be gone. */
    private boolean delete(String index) {
        RestClient.Response reply = send("DELETE", "/" + index, "");
        return reply.ok() || reply.status() == NOT_FOUND;
    }

    private RestClient.Response send(String method, String path, String body) {
        return tools.anyNode().rest().withTimeout(Tools.PATIENCE).attempt(method, path, body);
    }

    /** What never succeeds, however often it is run again, is a violation too. */
    private boolean persist(String what, Attempt attempt) throws IOException {
        long deadline = System.nanoTime() + Tools.PATIENCE.toNanos();
        while (!attempt.succeeds()) {
            if (System.nanoTime() - deadline > 0) {
                tools.note("steps that never succeeded", Optional.of(what));
                return false;
            }
            tools.notebook().sleep(Tools.BACK_OFF);
        }
        return true;
    }
}
