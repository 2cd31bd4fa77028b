package io.cutline.tools.files;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.Router;
import io.cutline.tools.files.ImportProgress.Range;
import io.cutline.tools.util.ProgressBar;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cutline import}. */
@Command(
        name = "import",
        description = {
            "Copies an index from a running OpenSearch, while writers write to both. See docs/migrating.md.",
            "If it stops, run it again. Exits with 1 if any document was rejected, or the counts differ."
        })
public final class ImportCommand implements Callable<Integer> {
    /** Deletes are remembered this long while an import is unfinished. */
    private static final String UNTIL_IT_ENDS = "3650d";

    private static final Duration WRITES_UNDER_WAY = Duration.ofSeconds(5);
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

    @Option(
            names = "--array",
            split = ",",
            paramLabel = "FIELD",
            description = "Maps these as arrays, although no document has one there yet.",
            showDefaultValue = Visibility.NEVER)
    List<String> arrays = List.of();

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
    private RemoteIndex copy;

    @Override
    public Integer call() throws IOException {
        if (parallel < 1 || pageSize < 1 || pageSize > MOST_PAGE_SIZE) {
            throw new IllegalStateException(
                    "--parallel must be at least 1, and --page-size from 1 to " + MOST_PAGE_SIZE);
        }
        List<Node> nodes = http.stream()
                .map(address -> new Node(address, 0, null, address, null))
                .toList();
        source = new OpenSearchIndex(url, name, System.getenv("OPENSEARCH_LOGIN"), authority);
        copy = new RemoteIndex(nodes.getFirst().rest(), Objects.requireNonNullElse(copyName, name));
        if (copy.describe().isEmpty()) {
            create();
        }
        // Before anything is read: from now on a delete stops whatever older state of its document is on the way.
        copy.putSettings(Map.of("gc_deletes", UNTIL_IT_ENDS));
        if (prepareOnly) {
            System.out.println("Let your writers write to OpenSearch and then to " + copy.name()
                    + ". Then run this again, without --prepare.");
            return 0;
        }
        ImportProgress progress = begin();
        try (Router router = new Router(nodes)) {
            copyAll(progress, router);
        }
        copy.putSettings(Collections.singletonMap("gc_deletes", null));
        copy.refresh();
        boolean agree = countsAgree();
        progress.delete();
        return agree && progress.state().rejected() == 0 ? 0 : 1;
    }

    /** Writes that are under way are in one index and not yet in the other, so only a source at rest can show a difference. */
    private boolean countsAgree() {
        List<Long> before = source.position();
        long there = source.count();
        long here = copy.count();
        if (here != there) {
            LockSupport.parkNanos(WRITES_UNDER_WAY.toNanos());
            here = copy.count();
        }
        System.out.printf("OpenSearch has %,d documents, and %s has %,d%n", there, copy.name(), here);
        if (here != there && !source.position().equals(before)) {
            System.out.println("They are being written to. Compare them again while the writers pause.");
            return true;
        }
        return here == there;
    }

    private void create() {
        List<String> notes = new ArrayList<>();
        var mapping = new ImportedMapping(source, arrays, copy::wouldTake, notes::add);
        source.refresh();
        System.out.println("Looking for arrays in " + name);
        long total = source.count();
        var bar = new ProgressBar(total);
        AtomicLong read = new AtomicLong();
        List<Range> ranges = ranges();
        readAll(ranges, 0, ranges.size() - source.shards(), (page, _) -> {
            page.forEach(document -> mapping.observe(document.source()));
            bar.show(Math.min(total, read.addAndGet(page.size())));
        });
        ObjectNode definition = Json.MAPPER.createObjectNode().set("mappings", mapping.build());
        definition
                .putObject("settings")
                .put("number_of_shards", Objects.requireNonNullElseGet(shards, source::shards))
                .put("gc_deletes", UNTIL_IT_ENDS);
        copy.createCopy(definition);
        System.out.println("Created " + copy.name());
        notes.forEach(note -> System.out.println("  " + note));
    }

    private ImportProgress begin() {
        Path file = progressFile != null ? progressFile : Path.of(copy.name() + ".import.json");
        String between = "%s %s %s"
                .formatted(
                        source.settings().path("uuid").asText(),
                        copy.describe().orElseThrow().settings().path("uuid").asText(),
                        externalVersions ? "replace" : "create");
        source.refresh();
        var found = ImportProgress.find(file, between);
        System.out.println(found.map(state -> "Going on after %,d documents".formatted(state.read()))
                .orElse("Copying " + name));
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

    private void copyAll(ImportProgress progress, Router router) {
        long total = source.count();
        var bar = new ProgressBar(total);
        AtomicLong copied = new AtomicLong();
        AtomicLong passedOver = new AtomicLong();
        ObjIntConsumer<List<Row.Document>> save = (page, range) -> {
            var importer = new Importer(
                    router,
                    copy.name(),
                    externalVersions ? Importer.OnClash.REPLACE_OLDER : Importer.OnClash.SKIP,
                    bad -> System.err.println("rejected " + bad.reason()));
            Importer.Tally tally = importer.send(page);
            copied.addAndGet(tally.saved());
            passedOver.addAndGet(tally.present());
            progress.advance(range, page.getLast().line(), page.size(), tally.rejected());
            bar.show(Math.min(total, progress.state().read()));
        };
        List<Range> ranges = progress.state().ranges();
        int firstOpen = ranges.size() - source.shards();
        readAll(ranges, 0, firstOpen, save);
        // A document that changed before its range was read has moved to the end of its shard.
        source.refresh();
        readAll(ranges, firstOpen, ranges.size(), save);
        bar.show(total);
        System.out.printf(
                "%s: %,d documents copied, %,d already there or deleted, %,d rejected%n",
                copy.name(), copied.get(), passedOver.get(), progress.state().rejected());
    }

    /** Gives each page, which is never empty, with its range's position. One range's pages come in order. */
    private void readAll(List<Range> ranges, int from, int to, ObjIntConsumer<List<Row.Document>> pages) {
        Queue<Integer> waiting =
                new ConcurrentLinkedQueue<>(IntStream.range(from, to).boxed().toList());
        AtomicBoolean failed = new AtomicBoolean();
        Threads.runAll(Collections.nCopies(parallel, () -> {
            try {
                for (Integer next = waiting.poll(); next != null; next = waiting.poll()) {
                    Range range = ranges.get(next);
                    for (long after = range.after(); after < range.through() && !failed.get(); ) {
                        List<Row.Document> page = source.page(range.shard(), after, range.through(), pageSize);
                        if (!page.isEmpty()) {
                            pages.accept(page, next);
                        }
                        after = page.size() < pageSize
                                ? range.through()
                                : page.getLast().line();
                    }
                }
            } catch (RuntimeException e) {
                failed.set(true);
                throw e;
            }
        }));
    }
}
