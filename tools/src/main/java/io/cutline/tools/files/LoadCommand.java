package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import java.io.IOException;
<<<<<<< HEAD
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.io.InputStream;
import java.io.OutputStream;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline load}. */
@Command(
        name = "load",
        description = {
            "Loads CSV, NDJSON, a JSON array or Parquet into an index, which is created from a sample if need be.",
            "Running it again adds only what is missing. Exits with 1 if any line was rejected."
        })
public final class LoadCommand implements Callable<Integer> {
    private static final int SAMPLE_LINES = 10_000;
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

    @Option(names = "--delimiter", paramLabel = "CHAR", description = "Reads CSV with this between cells.")
    Character delimiter;

    @Option(names = "--shards", paramLabel = "N", description = "For a new index.")
    int shards = 6;

    /**
     * Gains a chance to correct guessed types before any row is loaded, which is nothing to measure. It is off because
     * it loads nothing. Use it for an unknown file: a guessed double rounds a long number. See
     * journal/bug-06-load-changes-rows.md.
     */
    @Option(names = "--propose", description = "Prints the mapping that a new index would get, and changes nothing.")
    boolean propose;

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
            System.out.println(definition().toPrettyString());
            return 0;
        }
<<<<<<< HEAD
        List<Node> nodes = nodesOfOneCluster();
        Optional<RemoteIndex.Description> existing = throughAny(nodes, RemoteIndex::describe);
        Importer.Tally tally = load(nodes, (existing.isPresent() ? existing.get() : create(nodes)).types());
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        List<Node> nodes = http.stream()
                .map(address -> new Node(address, 0, null, address, null))
                .toList();
        var index = new RemoteIndex(nodes.getFirst().rest(), name);
        if (index.describe().isEmpty()) {
            ObjectNode definition = definition();
            index.create(definition);
            System.out.println("Created " + name + " as " + definition);
        }
        Importer.Tally tally = load(nodes, index.describe().orElseThrow().types());
=======
        List<Node> nodes = http.stream()
                .map(address -> new Node(address, 0, null, address, null))
                .toList();
        var index = new RemoteIndex(nodes.getFirst().rest(), name);
        Optional<RemoteIndex.Description> existing = index.describe();
        Ids ids =
                idField == null ? new Ids.ByLine(Sha256.of(file).substring(0, HASH_DIGITS)) : new Ids.ByField(idField);
        long lines = readThrough(existing.map(RemoteIndex.Description::types).orElse(Map.of()), ids);
        if (existing.isEmpty()) {
            ObjectNode definition = definition();
            index.create(definition);
            System.out.println("Created " + name + " as " + definition);
        }
        Importer.Tally tally = load(nodes, index.describe().orElseThrow().types(), ids, lines);
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        System.out.printf(
                "%,d rows loaded, %,d there already, %,d rejected%n", tally.saved(), tally.present(), tally.rejected());
        return tally.rejected() == 0 ? 0 : 1;
    }

<<<<<<< HEAD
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

    private RemoteIndex.Description create(List<Node> nodes) throws IOException {
        ObjectNode definition = definition();
        return throughAny(nodes, index -> {
            if (index.describe().isEmpty()) {
                index.create(definition);
                System.out.println("Created " + name + " as " + definition);
            }
            return index.describe().orElseThrow();
        });
    }

    private Importer.Tally load(List<Node> nodes, Map<String, String> types) throws IOException {
        Ids ids =
                idField == null ? new Ids.ByLine(Sha256.of(file).substring(0, HASH_DIGITS)) : new Ids.ByField(idField);
        long lines = TextFile.countLines(file);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    private Importer.Tally load(List<Node> nodes, Map<String, String> types) throws IOException {
        Ids ids =
                idField == null ? new Ids.ByLine(Sha256.of(file).substring(0, HASH_DIGITS)) : new Ids.ByField(idField);
        long lines = TextFile.countLines(file);
=======
    /** Finds out whether the file can be read to its end before anything is changed. Returns its last row's line. */
    private long readThrough(Map<String, String> types, Ids ids) throws IOException {
        long last = 0;
        long good = 0;
        long bad = 0;
        String firstFault = null;
        try (Rows rows = open(types, ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                last = row.get().line();
                if (!(row.get() instanceof Row.Rejected(long line, String reason))) {
                    good++;
                } else if (bad++ == 0) {
                    firstFault = "line " + line + ": " + reason;
                }
            }
            if (bad > good) {
                throw new IOException("%,d of its %,d rows are bad, from %s".formatted(bad, bad + good, firstFault));
            }
        } catch (IOException | UncheckedIOException e) {
            throw new IOException(
                    "cannot read %s, so nothing was loaded: %s"
                            .formatted(sourceName(), Objects.requireNonNullElse(e.getMessage(), "it ends too soon")),
                    e);
        }
        return last;
    }

    private String sourceName() {
        return isStandardInput() ? "standard input" : source.toString();
    }

    private Importer.Tally load(List<Node> nodes, Map<String, String> types, Ids ids, long lines) throws IOException {
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        var bar = new ProgressBar(lines);
        try (Router router = new Router(nodes);
                Rows rows = open(types, ids)) {
            Importer.Tally tally = new Importer(
                            router,
                            name,
                            idField != null ? Importer.OnClash.REJECT_IF_DIFFERENT : Importer.OnClash.SKIP,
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

    private ObjectNode definition() throws IOException {
        var proposal = new Proposal(csvDelimiter().isPresent());
        try (Rows rows = open(Map.of(), new Ids.ByLine(""))) {
            proposal.declare(rows.declaredTypes());
            for (var row = rows.next(); row.isPresent() && row.get().line() <= SAMPLE_LINES; row = rows.next()) {
                if (row.get() instanceof Row.Document document) {
                    proposal.show(Json.parse(document.source()));
                }
            }
        }
        if (proposal.types().isEmpty()) {
            throw new IOException("found no field to map in " + sourceName() + "; if it is CSV, give --delimiter");
        }
        if (!proposal.unmapped().isEmpty()) {
            System.err.println("Kept in each source, but no columns: " + String.join(", ", proposal.unmapped()));
        }
        return RemoteIndex.definition(Map.of("number_of_shards", shards), proposal.types());
    }

    private Rows open(Map<String, String> types, Ids ids) throws IOException {
        Optional<Character> between = csvDelimiter();
        if (between.isPresent()) {
            return new CsvRows(file, between.get(), types, ids);
        } else if (TextFile.startsWith(file, ParquetRows.MAGIC)) {
            return new ParquetRows(file, ids);
        }
        return TextFile.firstMark(file) == '[' ? new JsonArrayRows(file, ids) : new JsonRows(file, ids);
    }

    private Optional<Character> csvDelimiter() {
        String ending = source.toString()
                .toLowerCase(Locale.ROOT)
                .replaceFirst("\\.gz$", "")
                .replaceFirst(".*\\.", "");
        return Optional.ofNullable(delimiter)
                .or(() -> Optional.ofNullable(Map.of("csv", ',', "tsv", '\t').get(ending)));
    }
}
