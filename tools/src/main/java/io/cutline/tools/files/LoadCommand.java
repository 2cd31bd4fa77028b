package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline load}. */
@Command(
        name = "load",
        description = {
            "Loads CSV, NDJSON, a JSON array or Parquet into an index, which is created if need be, or applies a bulk.",
            "Running it again adds only what is missing. Exits with 1 if any line was rejected.",
            "A file that can be read in two ways is not loaded, and the message names the option that settles it."
        })
public final class LoadCommand implements Callable<Integer> {
    private static final int HASH_DIGITS = 16;
    private static final int USUAL_SHARDS = 6;

    @Parameters(index = "0", paramLabel = "INDEX", description = "The index to add to.")
    String name;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description =
                    "Or - for standard input. CSV with a header if named .csv or .tsv, else known by its content. Text may be gzipped.")
    Path source;

    @Option(names = "--http", split = ",", paramLabel = "HOST:PORT", description = "One or more nodes.")
    List<String> http = List.of(NodeOptions.USUAL_HTTP);

    @Option(names = "--id", paramLabel = "FIELD", description = "Takes each document's id from this field.")
    String idField;

    /**
     * Lets a file correct the rows of an earlier one. It is off because it overwrites documents. Turn it on when the
     * file is the newer truth. See journal/loading-files.md.
     */
    @Option(names = "--replace", description = "A row replaces the document that has its id.")
    boolean replace;

    /**
     * Skips the query that looks for other rows in the index. It is off because the rows of an edited file would count
     * twice. Turn it on for a file of new rows, or if the user may not query.
     * See journal/bugs/130-load-doubles-drops-or-changes-rows.md.
     */
    @Option(names = "--append", description = "Adds the rows although the index has others, which they might repeat.")
    boolean append;

    @Option(
            names = "--rerun",
            negatable = true,
            showDefaultValue = Visibility.NEVER,
            description = "Whether an earlier run of this file stored the documents that its upserts find.")
    Optional<Boolean> rerun = Optional.empty();

    @Option(
            names = "--shards",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "For a new index, which has " + USUAL_SHARDS + " otherwise.")
    Optional<Integer> shards = Optional.empty();

    /**
     * Gains a chance to correct guessed types before any row is loaded, which is nothing to measure. It is off because
     * it loads nothing. Use it for an unknown file. See journal/loading-files.md.
     */
    @Option(names = "--propose", description = "Prints the mapping that a new index would get, and changes nothing.")
    boolean propose;

    @Mixin
    FileOptions options;

    /** The file, or a copy of what was piped in. */
    private Path file;

    @Override
    public Integer call() throws IOException {
        if (Files.isRegularFile(source) && !isStandardInput()) {
            file = source;
            return loadFile();
        } else if (!isStandardInput() && (Files.isDirectory(source) || !Files.exists(source))) {
            throw new IOException(source + " is not a file");
        }
        // The rows are read more than once, and their ids need the hash of them all.
        file = Files.createTempFile("cutline-load", null);
        file.toFile().deleteOnExit();
        try (InputStream in = isStandardInput() ? System.in : Files.newInputStream(source);
                OutputStream copy = Files.newOutputStream(file)) {
            in.transferTo(copy);
        }
        return loadFile();
    }

    private boolean isStandardInput() {
        return source.toString().equals("-");
    }

    private int loadFile() throws IOException {
        Ids ids =
                idField == null ? new Ids.ByLine(Sha256.of(file).substring(0, HASH_DIGITS)) : new Ids.ByField(idField);
        if (propose) {
            DataFile data = reading(() -> open(Optional.empty()));
            Proposal proposal = reading(data::propose);
            rehearse(data, ids, reading(proposal::types), Json.MAPPER.createObjectNode());
            System.out.println(reading(() -> definition(proposal)).toPrettyString());
            return 0;
        }
        Gateways nodes = Gateways.ofOneCluster(http, name);
        try (var turn = new FirstLoadTurn(nodes, ids)) {
            return loadThrough(nodes, ids, turn);
        }
    }

    private int loadThrough(Gateways nodes, Ids ids, FirstLoadTurn turn) throws IOException {
        Optional<RemoteIndex.Description> existing = nodes.throughAny(RemoteIndex::describe);
        DataFile data = reading(() -> open(existing));
        Rehearsal rehearsal;
        Set<Long> done = Set.of();
        if (existing.isEmpty()) {
            Proposal proposal = reading(data::propose);
            rehearsal = rehearse(data, ids, reading(proposal::types), Json.MAPPER.createObjectNode());
            if (!create(nodes, reading(() -> definition(proposal)))) {
                // The file must be read by the types of the index that is there.
                return loadThrough(nodes, ids, turn);
            }
            if (!append && rehearsal.makesIds() && !turn.takeOfNewIndex()) {
                requireNoOtherRows(nodes, Json.MAPPER.createObjectNode(), ids, turn);
            }
        } else {
            existing.get().requireShards(shards);
            Map<String, String> added = reading(() -> columnsToAdd(existing.get(), data));
            rehearsal = rehearse(data, ids, added, existing.get().mappings());
            if (rehearsal.hasUpserts()) {
                var upserts = new Upserts(nodes, rerun, rehearsal.repeated()::has);
                done = reading(() -> upserts.findDone(data, ids));
            }
            if (!append && rehearsal.makesIds()) {
                requireNoOtherRows(nodes, existing.get().mappings(), ids, turn);
            }
            if (!added.isEmpty()) {
                nodes.throughAny(index -> {
                    index.putMapping(RemoteIndex.mapping(added));
                    return index;
                });
            }
        }
        Importer.Tally tally = load(nodes, data, ids, rehearsal, done);
        System.out.printf(
                "%,d %s, %,d there already, %,d rejected%n",
                tally.saved(),
                rehearsal.hasActions() ? "actions applied" : "rows loaded",
                tally.present(),
                tally.rejected());
        return tally.rejected() == 0 ? 0 : 1;
    }

    /** False if it has come to exist meanwhile. */
    private boolean create(Gateways nodes, ObjectNode definition) {
        return nodes.throughAny(index -> {
            try {
                index.create(definition);
            } catch (RestClient.Failure refused) {
                if (index.describe().isPresent()) {
                    return false;
                }
                throw refused;
            }
            System.out.println("Created " + name + " as " + definition);
            return true;
        });
    }

    private Map<String, String> columnsToAdd(RemoteIndex.Description existing, DataFile data) throws IOException {
        if (!existing.isDynamic()) {
            return Map.of();
        }
        var newFields = new NewFields(existing.mappings());
        Map<String, String> added =
                new LinkedHashMap<>(data.columnTypes(field -> existing.types().containsKey(field)
                        || options.types.containsKey(field)
                        || newFields.hasTemplateForStrings(field)
                        || newFields.isInObjectWithOwnRule(field)));
        added.putAll(options.types);
        added.keySet().removeAll(existing.types().keySet());
        added.keySet().removeIf(field -> !options.types.containsKey(field) && newFields.isInObjectWithOwnRule(field));
        return added;
    }

    /** @param added the types of the fields that the index will get, beside its mappings */
    private Rehearsal rehearse(DataFile data, Ids ids, Map<String, String> added, JsonNode mappings)
            throws IOException {
        Map<String, ObjectNode> fields = RemoteIndex.fieldsOf(mappings);
        fields.putAll(RemoteIndex.fieldsOf(RemoteIndex.mapping(added)));
        var newFields = new NewFields(mappings);
        return reading(() -> Rehearsal.of(
                data,
                ids,
                replace && idField != null,
                new Digits(fields, newFields, options::mayRound),
                new MissingColumns(fields, field -> propose || newFields.areMapped() || options.mayLackColumn(field))));
    }

    private void requireNoOtherRows(Gateways nodes, JsonNode mappings, Ids ids, FirstLoadTurn turn) {
        turn.takeUnless(() -> nodes.throughAny(index -> OtherRows.hasAnyRow(new Table(index))));
        Optional<String> other = nodes.throughAny(index -> OtherRows.findIn(new Table(index), mappings, ids));
        if (other.isPresent()) {
            String which = idField == null ? "that are not from this very file" : "whose id is not their " + idField;
            throw new IllegalStateException(
                    "%s has rows %s, such as the one with the id %s. %s may be new rows or a copy of those, so nothing was loaded. "
                                    .formatted(name, which, other.get(), sourceName())
                            + "To add its rows beside them, give --append. "
                            + "If they are an earlier edition, delete the index and load it anew; with --id, later editions can --replace their rows");
        }
    }

    /** The same line of the same file is the same row, unless an option has it read in another way. */
    private Importer.OnClash onClash() {
        if (replace) {
            return Importer.OnClash.REPLACE;
        }
        return idField != null || options.anyIsGiven() ? Importer.OnClash.REJECT_IF_DIFFERENT : Importer.OnClash.SKIP;
    }

    private Importer.Tally load(Gateways nodes, DataFile data, Ids ids, Rehearsal rehearsal, Set<Long> done)
            throws IOException {
        var bar = new ProgressBar(rehearsal.lines());
        try (Router router = new Router(nodes.nodes());
                Rows rows = data.open(ids)) {
            var importer = new Importer(
                    router, name, onClash(), bad -> System.err.println("line " + bad.line() + ": " + bad.reason()));
            Importer.Tally tally =
                    rehearsal.hasActions() ? importer.runInOrder(rows, done, bar::show) : importer.run(rows, bar::show);
            bar.show(rehearsal.lines());
            nodes.upFirst(router).throughAny(RemoteIndex::refresh);
            return tally;
        }
    }

    private ObjectNode definition(Proposal proposal) throws IOException {
        Map<String, String> types = proposal.types();
        if (types.isEmpty()) {
            throw new IOException("found no field to map");
        }
        if (propose && !proposal.unmapped().isEmpty()) {
            System.err.println("Kept in each source, but no columns: " + String.join(", ", proposal.unmapped()));
        }
        return RemoteIndex.definition(Map.of("number_of_shards", shards.orElse(USUAL_SHARDS)), types);
    }

    private DataFile open(Optional<RemoteIndex.Description> index) throws IOException {
        return DataFile.of(file, source.toString(), options, index.map(this::typesToReadBy));
    }

    private DataFile.Index typesToReadBy(RemoteIndex.Description index) {
        Map<String, String> types = new LinkedHashMap<>(index.isDynamic() ? options.types : Map.of());
        types.putAll(index.types());
        RemoteIndex.fieldsOf(index.mappings())
                .forEach((field, definition) -> types.put(field, FieldSpec.describing(definition)));
        options.types.forEach((field, type) -> {
            FieldSpec given = FieldSpec.of(type);
            FieldSpec mapped = FieldSpec.of(types.getOrDefault(field, ""));
            if (!given.name().equals(mapped.name())
                    || (given.format().isPresent() && !given.format().equals(mapped.format()))) {
                throw new IllegalStateException("--type differs from the mapping of " + name + ", which exists");
            }
        });
        return new DataFile.Index(types, index.isDynamic());
    }

    private interface Reading<T> {
        T get() throws IOException;
    }

    /** For the steps that come before any change. */
    private <T> T reading(Reading<T> step) throws IOException {
        try {
            return step.get();
        } catch (IOException | UncheckedIOException e) {
            throw new IOException(
                    "cannot read %s, so nothing was loaded: %s"
                            .formatted(sourceName(), Objects.requireNonNullElse(e.getMessage(), "it ends too soon")),
                    e);
        }
    }

    private String sourceName() {
        return isStandardInput() ? "standard input" : source.toString();
    }
}
