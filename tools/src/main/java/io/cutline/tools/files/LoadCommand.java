package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline load}. */
@Command(
        name = "load",
        description = {
            "Loads CSV, NDJSON, a JSON array or Parquet into an index, which is created if need be.",
            "Running it again adds only what is missing. Exits with 1 if any line was rejected.",
            "A file that can be read in two ways is not loaded, and the message names the option that settles it."
        })
public final class LoadCommand implements Callable<Integer> {
    private static final int HASH_DIGITS = 16;
    private static final Duration GREETING = Duration.ofSeconds(10);
    private static final String NO_CLUSTER_YET = "_na_";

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
     * Skips the query that looks for an earlier edition of the file. It is off because the rows of an edited file
     * would count twice. Turn it on if they should, or if the user may not query. See journal/loading-files.md.
     */
    @Option(names = "--append", description = "Adds the rows even if another file has put most of them there.")
    boolean append;

    @Option(names = "--shards", paramLabel = "N", description = "For a new index.")
    int shards = 6;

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
        if (propose) {
            System.out.println(reading(() -> definition(open(Optional.empty()))).toPrettyString());
            return 0;
        }
        List<Node> nodes = nodesOfOneCluster();
        Optional<RemoteIndex.Description> existing = throughAny(nodes, RemoteIndex::describe);
        Ids ids =
                idField == null ? new Ids.ByLine(Sha256.of(file).substring(0, HASH_DIGITS)) : new Ids.ByField(idField);
        DataFile data = reading(() -> open(existing));
        Rehearsal rehearsal = reading(() -> data.rehearse(ids, replace && idField != null));
        if (existing.isEmpty()) {
            create(nodes, reading(() -> definition(data)));
        } else if (!append
                && ids instanceof Ids.ByLine byLine
                && throughAny(
                        nodes,
                        index -> EarlierEdition.isIn(index, existing.get().types(), byLine, rehearsal.sample()))) {
            throw new IllegalStateException(
                    "most rows of %s are in %s already, from another file or an earlier edition of this one, so nothing was loaded. "
                                    .formatted(sourceName(), name)
                            + "To correct them, delete the index and load it anew; with --id, later editions can --replace their rows. "
                            + "To have them twice, give --append");
        }
        if (existing.isPresent()) {
            addColumns(nodes, existing.get(), data);
        }
        Importer.Tally tally = load(nodes, data, ids, rehearsal.lines());
        System.out.printf(
                "%,d rows loaded, %,d there already, %,d rejected%n", tally.saved(), tally.present(), tally.rejected());
        return tally.rejected() == 0 ? 0 : 1;
    }

    /** Those that answer come first. */
    private List<Node> nodesOfOneCluster() {
        List<Node> answering = new ArrayList<>();
        List<Node> silent = new ArrayList<>();
        Set<String> clusters = new TreeSet<>();
        for (String address : http) {
            Node node = new Node(address, 0, null, address, null);
            RestClient.Response greeting = node.rest().withTimeout(GREETING).attempt("GET", "/", "");
            (greeting.ok() ? answering : silent).add(node);
            if (greeting.ok()) {
                clusters.add(greeting.json().path("cluster_uuid").asText());
            }
        }
        clusters.remove(NO_CLUSTER_YET);
        if (clusters.size() > 1) {
            throw new IllegalStateException("--http names nodes of different clusters, so nothing was loaded");
        }
        answering.addAll(silent);
        return answering;
    }

    /**
     * Takes a step through one node after another, until one can, and goes round again while some say that they cannot yet. The step
     * must be safe to repeat.
     */
    private <T> T throughAny(List<Node> nodes, Function<RemoteIndex, T> step) {
        long deadline = System.nanoTime() + Importer.PATIENCE.toNanos();
        while (true) {
            List<RuntimeException> failures = new ArrayList<>();
            for (Node node : nodes) {
                try {
                    return step.apply(new RemoteIndex(node.rest(), name));
                } catch (UncheckedIOException | IllegalStateException e) {
                    failures.add(e);
                }
            }
            RuntimeException passing = failures.stream()
                    .filter(e -> e instanceof RestClient.Failure failure && failure.mayPass())
                    .findFirst()
                    .orElseThrow(failures::getFirst);
            if (System.nanoTime() - deadline > 0) {
                throw passing;
            }
            System.err.println("Trying again after " + passing.getMessage());
            LockSupport.parkNanos(Importer.LONGEST_PAUSE.toNanos());
        }
    }

    private void create(List<Node> nodes, ObjectNode definition) {
        throughAny(nodes, index -> {
            if (index.describe().isEmpty()) {
                index.create(definition);
                System.out.println("Created " + name + " as " + definition);
            }
            return index.describe().orElseThrow();
        });
    }

    private void addColumns(List<Node> nodes, RemoteIndex.Description existing, DataFile data) throws IOException {
        Map<String, String> added = new LinkedHashMap<>(data.columnTypes());
        added.putAll(options.types);
        added.keySet().removeAll(existing.types().keySet());
        if (added.isEmpty()) {
            return;
        } else if (!existing.isDynamic()) {
            System.err.println("Not in the mapping, and so no columns: " + String.join(", ", added.keySet()));
            return;
        }
        // An object that is mapped may have its own rule for new fields.
        added.keySet().removeIf(field -> existing.mappings().path("properties").has(field.replaceFirst("\\..*", "")));
        throughAny(nodes, index -> {
            index.putMapping(RemoteIndex.mapping(added));
            return index;
        });
    }

    /** The same line of the same file is the same row, unless an option has it read in another way. */
    private Importer.OnClash onClash() {
        if (replace) {
            return Importer.OnClash.REPLACE;
        }
        return idField != null || options.anyIsGiven() ? Importer.OnClash.REJECT_IF_DIFFERENT : Importer.OnClash.SKIP;
    }

    private Importer.Tally load(List<Node> nodes, DataFile data, Ids ids, long lines) throws IOException {
        var bar = new ProgressBar(lines);
        try (Router router = new Router(nodes);
                Rows rows = data.open(ids)) {
            Importer.Tally tally = new Importer(
                            router,
                            name,
                            onClash(),
                            bad -> System.err.println("line " + bad.line() + ": " + bad.reason()))
                    .run(rows, bar::show);
            bar.show(lines);
            List<Node> upFirst = IntStream.range(0, nodes.size())
                    .map(router::choose)
                    .distinct()
                    .mapToObj(router::node)
                    .toList();
            throughAny(upFirst, RemoteIndex::refresh);
            return tally;
        }
    }

    private ObjectNode definition(DataFile data) throws IOException {
        Proposal proposal = data.propose();
        Map<String, String> types = proposal.types();
        if (types.isEmpty()) {
            throw new IOException("found no field to map");
        }
        if (!proposal.unmapped().isEmpty()) {
            System.err.println("Kept in each source, but no columns: " + String.join(", ", proposal.unmapped()));
        }
        return RemoteIndex.definition(Map.of("number_of_shards", shards), types);
    }

    private DataFile open(Optional<RemoteIndex.Description> index) throws IOException {
        return DataFile.of(file, source.toString(), options, index.map(this::typesToReadBy));
    }

    /** A field with a format of its own gets its cells as they are spelled. */
    private DataFile.Index typesToReadBy(RemoteIndex.Description index) {
        Map<String, String> types = new LinkedHashMap<>(index.isDynamic() ? options.types : Map.of());
        types.putAll(index.types());
        if (!options.types.keySet().stream()
                .allMatch(field -> RemoteIndex.inMapping(options.types.get(field))
                        .equals(RemoteIndex.inMapping(types.getOrDefault(field, ""))))) {
            throw new IllegalStateException("--type differs from the mapping of " + name + ", which exists");
        }
        RemoteIndex.fieldsOf(index.mappings()).forEach((field, definition) -> {
            if (definition.has("format")) {
                types.put(field, "keyword");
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
