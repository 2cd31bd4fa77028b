package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline restore}. */
@Command(
        name = "restore",
        description = {
            "Creates the indices of a backup, which must not exist, fills them, and reads them back to compare.",
            "Exits with 1 if they are whole, but an alias, a view, a template or a sub-field could not be restored."
        })
public final class RestoreCommand implements Callable<Integer> {
    private static final String BEFORE = "before-level-8";
    private static final String SINCE = "since-level-8";
    private static final String IN_USE = "that name is in use";

    @Parameters(index = "0", paramLabel = "DIR", description = "A folder that backup made.")
    Path dir;

    @Parameters(
            index = "1..*",
            paramLabel = "INDEX",
            description = "Only these indices.",
            showDefaultValue = Visibility.NEVER)
    Set<String> names = new HashSet<>();

    /** It has no default, since either could move dates. See journal/bugs/257-restore-moves-earlier-dates.md. */
    @Option(
            names = "--written",
            paramLabel = "WHEN",
            showDefaultValue = Visibility.NEVER,
            description = "before-level-8 or since-level-8: by which rules dates are read, if the backup does not say.")
    Optional<String> written = Optional.empty();

    @Mixin
    NodeOptions options;

    @Override
    public Integer call() throws IOException, SQLException {
        var folder = new BackupFolder(dir);
        Manifest manifest = folder.verify();
        List<Manifest.Index> indices = chosen(manifest);
        if (written.isPresent() && !List.of(BEFORE, SINCE).contains(written.get())) {
            throw new IllegalArgumentException("--written takes " + BEFORE + " or " + SINCE);
        } else if (written.isPresent() && indices.stream().noneMatch(manifest::leavesDatesOpen)) {
            throw new IllegalArgumentException(
                    "--written would have no effect: this backup says when its documents were written");
        }
        boolean isWhole = true;
        for (Manifest.Index index : indices) {
            var remote = new RemoteIndex(options.node().rest(), index.name());
            int wireLevel = remote.wireLevel();
            int needed = manifest.wireLevelFor(filesOf(index, manifest));
            if (wireLevel < needed) {
                throw new IllegalStateException(
                        "the backup needs wire level %d, and at level %d its documents could mean other values. Run finish-upgrade first"
                                .formatted(needed, wireLevel));
            } else if (remote.describe().isPresent()) {
                throw new IllegalStateException(index.name() + " exists, so nothing was restored");
            } else if (index.mappings() != null) {
                SavedMappings.spellOut(index.mappings(), manifest);
                for (String name : SavedMappings.dropExcessSubFields(index.mappings())) {
                    System.err.printf(
                            "%s does not get its sub-field %s back, since it has more than an index may%n",
                            index.name(), name);
                    isWhole = false;
                }
            }
            if (manifest.leavesDatesOpen(index) && written.isEmpty()) {
                new UnfiledDates(index, remote).requireUnambiguous(manifest, folder);
            }
        }
        try (CutReader reader = new CutReader(options.node());
                Router router = new Router(List.of(options.node()))) {
            for (Manifest.Index index : indices) {
                new IndexRestore(index, filesOf(index, manifest), folder, router, reader).run(manifest);
            }
        }
        isWhole &= restoreAliases(indices);
        if (manifest.views() != null) {
            isWhole &= Views.restore(
                    options.node().rest(),
                    names.isEmpty() ? manifest.views() : Views.over(names, _ -> false, manifest.views()),
                    indices.stream().map(Manifest.Index::name).toList());
        }
        if (names.isEmpty() && manifest.templates() != null) {
            isWhole &= Templates.restore(options.node().rest(), manifest.templates());
        }
        return isWhole ? 0 : 1;
    }

    private List<Manifest.File> filesOf(Manifest.Index index, Manifest manifest) {
        List<Manifest.File> files = manifest.filesOf(index);
        return written.equals(Optional.of(BEFORE))
                ? files.stream().map(Manifest.File::asEarlier).toList()
                : files;
    }

    /** Last, and each with all its indices at once, so that none ever shows a part. One that is refused costs no other. Gives whether none was. */
    private boolean restoreAliases(List<Manifest.Index> indices) {
        Map<String, ArrayNode> actions = new TreeMap<>();
        for (Manifest.Index index : indices) {
            if (index.aliases() != null) {
                index.aliases()
                        .forEachEntry(
                                (alias, settings) -> actions.computeIfAbsent(alias, _ -> Json.MAPPER.createArrayNode())
                                        .addObject()
                                        .putObject("add")
                                        .put("index", index.name())
                                        .put("alias", alias)
                                        .setAll((ObjectNode) settings));
            }
        }
        boolean hasAll = true;
        for (var alias : actions.entrySet()) {
            Optional<String> obstacle = add(alias.getKey(), alias.getValue());
            hasAll &= obstacle.isEmpty();
            obstacle.ifPresent(why -> alias.getValue()
                    .findValuesAsText("index")
                    .forEach(index -> System.err.printf(
                            "%s did not get its alias %s back, since %s%n", index, alias.getKey(), why)));
        }
        return hasAll;
    }

    /** Gives the reason for a refusal. A name that has come to stand for something else is left to that. */
    private Optional<String> add(String alias, ArrayNode additions) {
        RestClient rest = options.node().rest();
        if (rest.get("/" + RemoteIndex.escape(alias) + "/_alias").refusal().isEmpty()) {
            return Optional.of(IN_USE);
        }
        RestClient.Response reply = rest.post("/_aliases?if_unused=true", Json.write(Map.of("actions", additions)));
        return reply.status() == HttpURLConnection.HTTP_CONFLICT ? Optional.of(IN_USE) : reply.refusal();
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
}
