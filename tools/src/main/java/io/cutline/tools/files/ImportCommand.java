package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Router;
import io.cutline.tools.files.ImportProgress.Range;
import io.cutline.tools.util.ProgressBar;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline import}. */
@Command(
        name = "import",
        description = {
            "Copies an index from a running OpenSearch, while writers write to both. See docs/guides/migrating.md.",
            "If it stops, run it again. Exits with 1 if any document was rejected, or differs,",
            "and with 3 if the only doubt is about documents that changed too fast to be compared."
        })
public final class ImportCommand implements Callable<Integer> {
    /** Deletes are remembered this long while an import is unfinished. Nodes know this value, and then answer no update with a noop. */
    private static final String UNTIL_IT_ENDS = "3650d";

    /** About half a million documents, which are in memory while they are checked. */
    private static final long MOST_UNCHECKED_BYTES = Long.getLong("cutline.import.uncheckedBytes", 32 << 20);

    /** The exit code if nothing was seen to differ, but some document was never seen the same. */
    private static final int UNPROVEN = 3;

    private static final int MOST_PAGE_SIZE = 10_000;

    @Parameters(
            index = "0",
            paramLabel = "URL",
            description = "Of OpenSearch. OPENSEARCH_LOGIN may hold USER:PASSWORD.")
    URI url;

    @Parameters(index = "1", paramLabel = "INDEX", description = "The index to copy.")
    String name;

    @Option(names = "--http", split = ",", paramLabel = "HOST:PORT", description = "One or more nodes.")
    List<String> http = List.of(NodeOptions.USUAL_HTTP);

    @Option(names = "--as", paramLabel = "INDEX", description = "Another name for the copy.")
    String copyName;

    /**
     * Lets writers begin before the copy, so that it misses none of their writes. It is off because it copies nothing.
     * Use it first for an index that is being written to. See journal/opensearch-indices.md.
     */
    @Option(names = "--prepare", description = "Only makes the index, so that writers can begin to write to both.")
    boolean prepareOnly;

    /**
     * Lets the copy correct an old write that only this side took. It is off because versions that each side counts
     * for itself do not compare, and an old page could undo a live write. Turn it on only if every writer sends
     * external versions. See journal/opensearch-indices.md.
     */
    @Option(
            names = "--external-versions",
            description = "All writers send external versions, so a document may replace one of a lower version.")
    boolean externalVersions;

    /** It is off because it copies nothing. Use it for the documents that a run has named, once their writers rest. */
    @Option(
            names = "--compare",
            paramLabel = "ID",
            description = "Only compares this document on both sides, and changes nothing. Give it once for each.",
            showDefaultValue = Visibility.NEVER)
    Set<String> compared = new HashSet<>();

    @Option(
            names = "--array",
            split = ",",
            paramLabel = "FIELD",
            description = "Maps these as arrays, although no document has one there yet.",
            showDefaultValue = Visibility.NEVER)
    List<String> arrays = List.of();

    @Option(
            names = "--round",
            split = ",",
            paramLabel = "FIELD",
            description = "Lets the columns of these date_nanos fields drop nanoseconds. _source keeps them.",
            showDefaultValue = Visibility.NEVER)
    List<String> rounded = List.of();

    @Option(names = "--shards", paramLabel = "N", description = "For a new index, if not as many as in OpenSearch.")
    Integer shards;

    @Option(names = "--parallel", paramLabel = "N", description = "Pages under way at once.")
    int parallel = 4;

    @Option(names = "--page-size", paramLabel = "N", description = "Documents in a page. Lower it for large ones.")
    int pageSize = 1000;

    @Option(names = "--progress-file", paramLabel = "FILE", description = "If not INDEX.import.json.")
    Path progressFile;

    @Option(names = "--source-ca", paramLabel = "FILE", description = "The certificate that signed OpenSearch's own.")
    Path authority;

    private OpenSearchIndex source;
    private Gateways copy;
    private ImportRound round;

    @Override
    public Integer call() throws IOException {
        if (parallel < 1 || pageSize < 1 || pageSize > MOST_PAGE_SIZE) {
            throw new IllegalStateException(
                    "--parallel must be at least 1, and --page-size from 1 to " + MOST_PAGE_SIZE);
        }
        source = new OpenSearchIndex(url, name, System.getenv("OPENSEARCH_LOGIN"), authority);
        copy = Gateways.ofOneCluster(http, Objects.requireNonNullElse(copyName, name));
        if (!compared.isEmpty()) {
            return compareOnly();
        }
        copy.throughAny(RemoteIndex::describe)
                .ifPresentOrElse(existing -> existing.requireShards(Optional.ofNullable(shards)), this::create);
        // Before anything is read: from now on a delete stops whatever older state of its document is on the way.
        round = new ImportRound(
                source,
                () -> keepDeletes(copy, UNTIL_IT_ENDS).required("import_round").asInt());
        if (prepareOnly) {
            System.out.println("Let your writers write to OpenSearch and then to " + copy.name()
                    + ". Then run this again, without --prepare.");
            return 0;
        }
        RemoteIndex.Description description =
                copy.throughAny(RemoteIndex::describe).orElseThrow();
        Path file = progressFile != null ? progressFile : Path.of(copy.name() + ".import.json");
        var unchecked = new SentPages(file.resolveSibling(file.getFileName() + ".sent"));
        ImportProgress progress = begin(file, description, unchecked);
        try (Router router = new Router(copy.nodes())) {
            var comparison = new ImportComparison(source, () -> copy.upFirst(router), pageSize, parallel);
            var check =
                    new ImportCheck(source, () -> copy.upFirst(router), round, comparison, parallel, externalVersions);
            copyAll(
                    progress,
                    unchecked,
                    new PageWriter(() -> importer(router), round, unchecked, description.mappings(), rounded),
                    check);
            long rejected = progress.state().rejected();
            boolean agree = haveTheSameDocuments(router, comparison, description, rejected);
            if (agree) {
                keepDeletes(copy.upFirst(router), null);
            } else {
                System.err.println(
                        "The copy differs from its source. Write or delete those documents on both sides, and run this again. "
                                + "Until then " + copy.name() + " keeps its gc_deletes of " + UNTIL_IT_ENDS);
                System.err.println(
                        "An external version must be above both sides', and so must the document's later ones. "
                                + "If its writer cannot go on from there, import into a new index, with --as.");
            }
            progress.delete();
            return exitCode(agree && rejected == 0, comparison);
        }
    }

    private int compareOnly() {
        if (prepareOnly || copy.throughAny(RemoteIndex::describe).isEmpty()) {
            throw new IllegalStateException("--compare needs a copy that exists, and does not go with --prepare");
        }
        var comparison = new ImportComparison(source, () -> copy, pageSize, parallel);
        source.refresh();
        long differing = comparison.nameLasting(compared);
        System.out.printf(
                "%,d of %,d ids have the same document, or none, on both sides%n",
                compared.size() - differing - comparison.busy(), compared.size());
        return exitCode(differing == 0, comparison);
    }

    private static int exitCode(boolean agree, ImportComparison comparison) {
        if (!agree) {
            return 1;
        } else if (comparison.busy() > 0) {
            System.err.println(
                    "The busy documents were never seen the same on both sides. Pause their writers, and run this again with --compare ID for each.");
            return UNPROVEN;
        }
        return 0;
    }

    private Importer importer(Router router) {
        return new Importer(
                router,
                copy.name(),
                externalVersions ? Importer.OnClash.REPLACE_OLDER : Importer.OnClash.SKIP,
                bad -> System.err.println("rejected " + bad.reason()));
    }

    private static JsonNode keepDeletes(Gateways nodes, String time) {
        return nodes.throughAny(index -> index.putSettings(Collections.singletonMap("gc_deletes", time)));
    }

    /** But for those that were rejected. If the copy has each of the source's, equal counts at rest show that it has no others. */
    private boolean haveTheSameDocuments(
            Router router, ImportComparison comparison, RemoteIndex.Description description, long rejected) {
        System.out.println("Comparing each document");
        List<Long> before = source.position();
        long unmatched = comparison.nameUnmatched(each -> readAll(ranges(), each));
        copy.upFirst(router).throughAny(RemoteIndex::refresh);
        long there = source.count();
        long here = copy.upFirst(router).throughAny(RemoteIndex::count);
        System.out.printf("OpenSearch has %,d documents, and %s has %,d%n", there, copy.name(), here);
        if (unmatched == 0 && here == there && source.position().equals(before)) {
            return true;
        }
        return comparison.nameStrays(
                                description.settings().path("number_of_shards").asInt())
                        == 0
                && unmatched <= rejected;
    }

    private void readAll(List<Range> ranges, Consumer<OpenSearchIndex.Page> each) {
        for (Queue<Integer> waiting : closedThenOpen(ranges)) {
            source.refresh();
            read(ranges, waiting, () -> 0, (page, _, _) -> {
                each.accept(page);
                return true;
            });
        }
    }

    private List<Queue<Integer>> closedThenOpen(List<Range> ranges) {
        int firstOpen = ranges.size() - source.shards();
        return List.of(positions(0, firstOpen), positions(firstOpen, ranges.size()));
    }

    private void create() {
        List<String> notes = new ArrayList<>();
        var mapping = new ImportedMapping(
                source, arrays, part -> copy.throughAny(index -> index.wouldTake(part)), notes::add);
        source.refresh();
        System.out.println("Looking for arrays in " + name);
        long total = source.count();
        var bar = new ProgressBar(total);
        AtomicLong read = new AtomicLong();
        List<Range> ranges = ranges();
        read(ranges, positions(0, ranges.size() - source.shards()), () -> 0, (page, _, _) -> {
            page.documents().forEach(document -> mapping.observe(document.source()));
            bar.show(Math.min(total, read.addAndGet(page.documents().size())));
            return true;
        });
        ObjectNode definition = Json.MAPPER.createObjectNode().set("mappings", mapping.build());
        definition
                .putObject("settings")
                .put("number_of_shards", Objects.requireNonNullElseGet(shards, source::shards))
                .put("gc_deletes", UNTIL_IT_ENDS);
        copy.throughAny(index -> {
            if (index.describe().isEmpty()) {
                index.createCopy(definition);
            }
            return index;
        });
        System.out.println("Created " + copy.name());
        notes.forEach(note -> System.out.println("  " + note));
    }

    private ImportProgress begin(Path file, RemoteIndex.Description description, SentPages unchecked)
            throws IOException {
        // What was written without rounds must not be taken back once there are some.
        String between = "%s %s %s%s"
                .formatted(
                        source.settings().path("uuid").asText(),
                        description.settings().path("uuid").asText(),
                        externalVersions ? "replace" : "create",
                        round.number() > 0 ? "" : " without rounds");
        source.refresh();
        var found = ImportProgress.find(file, between);
        System.out.println(found.filter(state -> state.read() > 0)
                .map(state -> "Going on after %,d documents".formatted(state.read()))
                .orElse("Copying " + name));
        if (found.isEmpty()) {
            unchecked.clear();
        }
        return new ImportProgress(file, found.orElseGet(() -> new ImportProgress.State(between, ranges(), 0, 0)));
    }

    /** Enough ranges to keep all threads busy. Last comes one for each shard, of whatever is written from now on. */
    private List<Range> ranges() {
        int pieces = Math.ceilDiv(2 * parallel, source.shards());
        List<Range> ranges = new ArrayList<>();
        List<Range> later = new ArrayList<>();
        for (int shard = 0; shard < source.shards(); shard++) {
            long numbers = source.lastSeqNo(shard) + 1;
            for (int piece = 0; piece < pieces; piece++) {
                ranges.add(new Range(shard, numbers * piece / pieces - 1, numbers * (piece + 1) / pieces - 1));
            }
            later.add(new Range(shard, numbers - 1, Long.MAX_VALUE));
        }
        ranges.addAll(later);
        return ranges;
    }

    private void copyAll(ImportProgress progress, SentPages unchecked, PageWriter writer, ImportCheck check)
            throws IOException {
        long total = source.count();
        var bar = new ProgressBar(total);
        PageTaker save = (page, range, readIn) -> {
            long rejected = writer.write(page, readIn);
            progress.advance(
                    range, page.documents().getLast().line(), page.documents().size(), rejected);
            bar.show(Math.min(total, progress.state().read()));
            return unchecked.bytes() < MOST_UNCHECKED_BYTES;
        };
        for (Queue<Integer> waiting : closedThenOpen(progress.state().ranges())) {
            while (!waiting.isEmpty()) {
                // A document that changed before its range was read has moved to the end of its shard.
                source.refresh();
                read(progress.state().ranges(), waiting, round::number, save);
                check.settle(unchecked.read());
                unchecked.clear();
            }
        }
        bar.show(total);
        System.out.printf(
                "%s: %,d documents copied, %,d already there or deleted, %,d rejected%n",
                copy.name(),
                writer.copied(),
                writer.passedOver(),
                progress.state().rejected());
    }

    private static Queue<Integer> positions(int from, int to) {
        return new ConcurrentLinkedQueue<>(IntStream.range(from, to).boxed().toList());
    }

    private interface PageTaker {
        /** False if it wants no more for now. */
        boolean take(OpenSearchIndex.Page page, int positionOfRange, int readInRound);
    }

    /** Gives each page that is not empty. One range's pages come in order. A range that was not read to its end is left waiting. */
    private void read(List<Range> ranges, Queue<Integer> waiting, IntSupplier roundNow, PageTaker taker) {
        AtomicBoolean stop = new AtomicBoolean();
        Threads.runAll(Collections.nCopies(parallel, () -> {
            try {
                for (Integer next = waiting.poll(); next != null; next = waiting.poll()) {
                    int position = next;
                    AtomicInteger readIn = new AtomicInteger(roundNow.getAsInt());
                    source.read(ranges.get(position), pageSize, page -> {
                        if (!page.documents().isEmpty() && !taker.take(page, position, readIn.get())) {
                            stop.set(true);
                        }
                        readIn.set(roundNow.getAsInt());
                        return !stop.get();
                    });
                    if (stop.get()) {
                        waiting.add(position);
                        return;
                    }
                }
            } catch (RuntimeException e) {
                stop.set(true);
                throw e;
            }
        }));
    }
}
