package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cutline backup}. */
@Command(
        name = "backup",
        description =
                "Copies indices to a new folder, all at one cut, which holds every write acknowledged before it began.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "The folder to make.")
    Path dir;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "INDEX", description = "The indices to copy.")
    Set<String> names;

    @Mixin
    NodeOptions options;

    @Override
    public Integer call() throws IOException, SQLException {
        Map<String, RemoteIndex.Description> described = new HashMap<>();
        Map<String, List<String>> columns = new LinkedHashMap<>();
        try (BackupWriter writer = new BackupWriter(dir);
                CutReader reader = new CutReader(options.node())) {
            // Before the mappings, so that these have every field that a view knows.
            List<Views.View> views =
                    Views.over(names, true, Views.read(options.node().rest()));
            for (String name : names) {
                described.put(name, describe(name));
                if (described.get(name).aliases().has(name)) {
                    throw new IllegalStateException(name + " is an alias; name its indices, which keep their aliases");
                }
                reader.requireSameOverHttp(name);
                columns.put(
                        name,
                        reader.columns(name).stream()
                                .filter(described.get(name).types()::containsKey)
                                .toList());
            }
            List<Templates.Template> templates = Templates.read(options.node().rest());
            String taken = Instant.now().toString();
            Map<String, Fingerprint> contents = copy(described, columns, reader, writer);
            List<Manifest.Index> indices = names.stream()
                    .map(name -> entry(name, described.get(name), columns.get(name), writer, contents.get(name)))
                    .toList();
            writer.finish(new Manifest(Manifest.FORMAT, taken, reader.cut(), indices, templates, views));
            indices.forEach(index -> System.out.printf(
                    "%s: %,d documents%n", index.name(), index.contents().documents()));
        }
        System.out.println("Backed up to " + dir);
        return 0;
    }

    /** Tombstones are listed before the cut, and again as soon as a row shows that it has been taken. Later they might have expired. */
    private Map<String, Fingerprint> copy(
            Map<String, RemoteIndex.Description> described,
            Map<String, List<String>> columns,
            CutReader reader,
            BackupWriter writer)
            throws IOException, SQLException {
        Queue<Tombstones> unfinished = new ArrayDeque<>();
        for (String name : names) {
            var tombstones = new Tombstones(
                    new RemoteIndex(options.node().rest(), name),
                    described.get(name).settings().required("number_of_shards").asInt());
            tombstones.copyTo(writer);
            unfinished.add(tombstones);
        }
        Map<String, Fingerprint> contents = reader.read(columns, document -> {
            finish(unfinished, writer);
            writer.add(document);
        });
        finish(unfinished, writer);
        return contents;
    }

    private static void finish(Queue<Tombstones> unfinished, BackupWriter writer) throws IOException {
        while (!unfinished.isEmpty()) {
            unfinished.remove().copyTo(writer);
        }
    }

    private Manifest.Index entry(
            String name,
            RemoteIndex.Description before,
            List<String> columns,
            BackupWriter writer,
            Fingerprint contents) {
        if (!describe(name).settings().path("uuid").equals(before.settings().path("uuid"))) {
            throw new IllegalStateException(name + " was replaced during the backup");
        }
        Map<String, String> fields = new LinkedHashMap<>();
        columns.forEach(column -> fields.put(column, before.types().get(column)));
        ObjectNode settings = before.settings().deepCopy();
        return new Manifest.Index(
                name,
                settings.without(List.of("uuid", "current_groups")),
                fields,
                before.mappings(),
                before.aliases(),
                writer.widthsOf(name),
                contents,
                writer.hasTombstones(name));
    }

    private RemoteIndex.Description describe(String name) {
        return new RemoteIndex(options.node().rest(), name)
                .describe()
                .orElseThrow(() -> new IllegalStateException("there is no index " + name));
    }
}
