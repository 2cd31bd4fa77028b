package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cutline restore}. */
@Command(
        name = "restore",
        description =
                "Creates the indices of a backup, which must not exist, fills them, and reads them back to compare.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "A folder that backup made.")
    Path dir;

    @Parameters(
            index = "1..*",
            paramLabel = "INDEX",
            description = "Only these indices.",
            showDefaultValue = Visibility.NEVER)
    Set<String> names = new HashSet<>();

    @Mixin
    NodeOptions options;

    @Override
    public Integer call() throws IOException, SQLException {
        var folder = new BackupFolder(dir);
        Manifest manifest = folder.verify();
        List<Manifest.Index> indices = chosen(manifest);
        for (Manifest.Index index : indices) {
            if (remote(index).describe().isPresent()) {
                throw new IllegalStateException(index.name() + " exists, so nothing was restored");
            } else if (index.mappings() != null) {
                SavedMappings.spellOut(index.mappings(), manifest.format());
            }
        }
        try (CutReader reader = new CutReader(options.node());
                Router router = new Router(List.of(options.node()))) {
            for (Manifest.Index index : indices) {
                restore(index, folder, router, reader);
                if (index.hasTombstones()) {
                    try (var saved = folder.open(BackupFolder.tombstonesName(index.name()))) {
                        var cut = manifest.cut().required("seq_no").required(index.name());
                        Tombstones.restore(index.name(), saved, cut, reader, importer(index, router));
                    }
                }
            }
        }
        restoreAliases(indices);
        if (manifest.views() != null) {
            Views.restore(
                    options.node().rest(),
                    names.isEmpty() ? manifest.views() : Views.over(names, false, manifest.views()));
        }
        if (names.isEmpty() && manifest.templates() != null) {
            Templates.restore(options.node().rest(), manifest.templates());
        }
        return 0;
    }

    /** Last and all at once, so that no alias ever shows a part. A name that has come to stand for something else is left to that. */
    private void restoreAliases(List<Manifest.Index> indices) {
        ArrayNode actions = Json.MAPPER.createArrayNode();
        for (Manifest.Index index : indices) {
            if (index.aliases() != null) {
                index.aliases().forEachEntry((alias, settings) -> {
                    if (new RemoteIndex(options.node().rest(), alias).describe().isPresent()) {
                        System.out.printf(
                                "%s did not get its alias %s back, since that name is in use%n", index.name(), alias);
                    } else {
                        actions.addObject()
                                .putObject("add")
                                .put("index", index.name())
                                .put("alias", alias)
                                .setAll((ObjectNode) settings);
                    }
                });
            }
        }
        if (!actions.isEmpty()) {
            options.node()
                    .rest()
                    .post("/_aliases", Json.write(Map.of("actions", actions)))
                    .require();
        }
    }

    private List<Manifest.Index> chosen(Manifest manifest) {
        List<String> held =
                manifest.indices().stream().map(Manifest.Index::name).toList();
        if (!held.containsAll(names)) {
            throw new IllegalStateException("the backup holds only " + String.join(", ", held));
        }
        return manifest.indices().stream()
                .filter(index -> names.isEmpty() || names.contains(index.name()))
                .toList();
    }

    private void restore(Manifest.Index index, BackupFolder folder, Router router, CutReader reader)
            throws IOException, SQLException {
        ObjectNode definition = RemoteIndex.definition(index.settings(), Map.of());
        remote(index).createCopy(definition);
        System.out.println("Restoring " + index.name() + ". If this stops, delete the index before you try again.");
        reader.requireSameOverHttp(index.name());
        Optional<ObjectNode> nested = nestedFields(index);
        Sent sent;
        try {
            sent = fill(index, folder, router, nested);
        } catch (RuntimeException refused) {
            if (nested.isEmpty()
                    || Stream.<Throwable>iterate(refused, Objects::nonNull, Throwable::getCause)
                            .noneMatch(Refused.class::isInstance)) {
                throw refused;
            }
            System.out.println(
                    "Starting again, with the nested fields mapped last, since some documents are older than those.");
            remote(index).delete();
            remote(index).createCopy(definition);
            sent = fill(index, folder, router, Optional.empty());
        }
        // Columns follow from sources and the mapping, so none is read, and every width is 0.
        Fingerprint found =
                reader.read(Map.of(index.name(), List.of()), _ -> {}).get(index.name());
        if (!sent.asFiled.equals(index.contents()) || !found.equals(sent.withoutWidths)) {
            throw new IllegalStateException("%s differs from the backup: it has %,d documents, and the backup %,d"
                    .formatted(index.name(), found.documents(), index.contents().documents()));
        }
        System.out.printf("%s: %,d documents, equal to the backup%n", index.name(), found.documents());
    }

    /**
     * The mapping grows between files, so that no document meets a field that it does not fit.
     *
     * @param nested to map at once, or their values would stay in the sources. A backup does not say which documents fit these
     */
    private Sent fill(Manifest.Index index, BackupFolder folder, Router router, Optional<ObjectNode> nested)
            throws IOException {
        nested.ifPresent(remote(index)::putMapping);
        Sent sent = new Sent();
        var bar = new ProgressBar(index.contents().documents());
        long done = 0;
        int mapped = 0;
        for (int width : index.widths()) {
            map(index, mapped, width);
            mapped = width;
            long before = done;
            try (Rows rows = folder.documents(index.name(), width, sent::add)) {
                done += importer(index, router)
                        .run(rows, count -> bar.show(before + count))
                        .saved();
            }
        }
        map(index, mapped, index.fields().size());
        if (index.mappings() != null) {
            // Only now, since a document may be older than the rule for unmapped fields.
            remote(index).putMapping(index.mappings());
        }
        return sent;
    }

    /** A mapping of only the nested fields and those in them, if there are any. */
    private static Optional<ObjectNode> nestedFields(Manifest.Index index) {
        ObjectNode mappings = Json.MAPPER.createObjectNode();
        ObjectNode properties = mappings.putObject("properties");
        List<String> prefixes = new ArrayList<>();
        RemoteIndex.fieldsOf(Objects.requireNonNullElse(index.mappings(), mappings))
                .forEach((name, definition) -> {
                    if (definition.path("type").asText().equals("nested")) {
                        prefixes.add(name + ".");
                    }
                    if (prefixes.stream().anyMatch((name + ".")::startsWith)) {
                        properties.set(
                                name,
                                definition.deepCopy().without(List.of("properties", "dynamic", "always_dynamic")));
                    }
                });
        return Optional.of(mappings).filter(_ -> !prefixes.isEmpty());
    }

    private static final class Refused extends IllegalStateException {
        Refused(String message) {
            super(message);
        }
    }

    private static Importer importer(Manifest.Index index, Router router) {
        return new Importer(router, index.name(), Importer.OnClash.SKIP, bad -> {
            throw new Refused("a document of " + index.name() + " was refused: " + bad.reason());
        });
    }

    /** Adds these of the fields, in the order that their columns had. */
    private void map(Manifest.Index index, int from, int to) {
        Map<String, ObjectNode> definitions =
                index.mappings() == null ? Map.of() : RemoteIndex.fieldsOf(index.mappings());
        ObjectNode mappings = Json.MAPPER.createObjectNode();
        ObjectNode properties = mappings.putObject("properties");
        index.fields().entrySet().stream().limit(to).skip(from).forEach(field -> {
            String name = field.getKey();
            if (index.mappings() == null) {
                properties.putObject(name).put("type", field.getValue()).put("coerce", false);
            } else if (definitions.containsKey(name)) {
                properties.set(name, definitions.get(name).deepCopy().without("fields"));
            } else {
                String parent = name.substring(0, name.lastIndexOf('.'));
                String sub = name.substring(parent.length() + 1);
                if (properties.has(parent)
                        && !List.copyOf(properties.properties())
                                .getLast()
                                .getKey()
                                .equals(parent)) {
                    // In one request it would come straight after its parent.
                    remote(index).putMapping(mappings);
                    properties.removeAll();
                }
                properties.putIfAbsent(
                        parent, definitions.get(parent).deepCopy().without("fields"));
                properties
                        .withObjectProperty(parent)
                        .withObjectProperty("fields")
                        .set(sub, definitions.get(parent).path("fields").get(sub));
            }
        });
        remote(index).putMapping(mappings);
    }

    /** The documents of one index that have been read from the backup. */
    private static final class Sent {
        Fingerprint asFiled = Fingerprint.EMPTY;
        Fingerprint withoutWidths = Fingerprint.EMPTY;

        void add(CutReader.Document document) {
            asFiled = asFiled.with(document);
            withoutWidths = withoutWidths.with(new CutReader.Document(
                    document.index(),
                    0,
                    document.id(),
                    document.source(),
                    OptionalLong.of(document.version().orElse(1))));
        }
    }

    private RemoteIndex remote(Manifest.Index index) {
        return new RemoteIndex(options.node().rest(), index.name());
    }
}
