package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.BulkClient;
import io.cutline.tools.client.BulkClient.Outcome;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Sends rows to an index, several bulks at a time. Each row has a fixed id and is sent as a {@code create} or with its version, so a row
 * whose fate is unknown can be sent again: whichever copy comes second is refused, however late it is. Under {@link OnClash#REPLACE} both copies are taken, and say the same.
 * So are both copies of a {@link BulkAction}, which is sent as it is, unless it {@link BulkAction#differsIfRepeated}.
 */
final class Importer {
    private static final int SENDERS = 4;
    private static final int SINGLE_WRITES_AT_ONCE = 16;
    private static final int BULK_ROWS = 5_000;
    private static final int BULK_CHARACTERS = 2 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
    static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    private static final int NOT_FOUND = 404;
    private static final int CONFLICT = 409;
    static final Set<Integer> ROW_AT_FAULT = Set.of(400, 413);
    /** No node listens, or the cluster is busy. */
    private static final Set<Integer> PASSING = Set.of(0, 429);

    private final Router router;
    private final BulkClient bulks;
    private final String index;
    private final OnClash onClash;
    private final Consumer<Row.Rejected> onRejection;
    private final AtomicLong saved = new AtomicLong();
    private final AtomicLong present = new AtomicLong();
    private final AtomicLong rejected = new AtomicLong();
    private volatile boolean failed;
    private UnaryOperator<String> binding = UnaryOperator.identity();
    private ObjLongConsumer<Row.Document> onApplied = (_, _) -> {};
    private Consumer<String> onLate = _ -> {};

    /** @param present rows that were in the index before they were first sent */
    record Tally(long saved, long present, long rejected) {}

    /** What to do when a document has a row's id already. */
    enum OnClash {
        SKIP,
        REJECT_IF_DIFFERENT,
        REPLACE,
        /** Only for rows that have versions. */
        REPLACE_OLDER
    }

    Importer(Router router, String index, OnClash onClash, Consumer<Row.Rejected> onRejection) {
        this.router = router;
        this.bulks = new BulkClient(router, TIMEOUT);
        this.index = index;
        this.onClash = onClash;
        this.onRejection = onRejection;
    }

    /** @param binding rewrites the path of each write */
    Importer boundBy(UnaryOperator<String> binding) {
        this.binding = binding;
        return this;
    }

    /** @param onApplied is told each row that this has certainly written, with its sequence number */
    Importer telling(ObjLongConsumer<Row.Document> onApplied) {
        this.onApplied = onApplied;
        return this;
    }

    /** @param onLate is told the id of each row whose {@link ImportRound} had ended */
    Importer passingLate(Consumer<String> onLate) {
        this.onLate = onLate;
        return this;
    }

    /** @param progress is told, from many threads, the last line of each bulk that is done */
    Tally run(Rows rows, LongConsumer progress) {
        Threads.runAll(Collections.nCopies(SENDERS, () -> {
            try {
                for (var bulk = nextBulk(rows); !bulk.isEmpty(); bulk = nextBulk(rows)) {
                    save(bulk);
                    progress.accept(bulk.getLast().line());
                }
            } catch (RuntimeException e) {
                failed = true;
                throw e;
            }
        }));
        return new Tally(saved.get(), present.get(), rejected.get());
    }

    /**
     * As {@link #run}, but a row is sent only when each earlier one of its id has been settled, so that no retry overtakes it.
     *
     * @param done the lines that an earlier run has applied, and that must not be applied again
     */
    Tally runInOrder(Rows rows, Set<Long> done, LongConsumer progress) {
        for (var bulk = nextBulk(rows); !bulk.isEmpty(); bulk = nextBulk(rows)) {
            Map<String, Integer> times = new HashMap<>();
            Map<Integer, List<Row.Document>> byTime = new TreeMap<>();
            for (Row.Document row : bulk) {
                if (done.contains(row.line())) {
                    present.incrementAndGet();
                    continue;
                }
                byTime.computeIfAbsent(times.merge(row.id(), 1, Integer::sum), _ -> new ArrayList<>())
                        .add(row);
            }
            byTime.values().forEach(distinct -> save(madeRepeatable(distinct)));
            progress.accept(bulk.getLast().line());
        }
        return new Tally(saved.get(), present.get(), rejected.get());
    }

    /** Finds out which half of each upsert applies. Either half alone may then be sent any number of times. */
    private List<Row.Document> madeRepeatable(List<Row.Document> rows) {
        List<Row.Document> probes = rows.stream()
                .filter(Row.Document::differsIfRepeated)
                .map(row -> row.as(BulkAction::asProbe))
                .toList();
        Map<Long, Boolean> exists = new HashMap<>();
        repeat(probes, attempt -> {
            if (attempt.outcome() instanceof Outcome.Unknown
                    || (attempt.outcome() instanceof Outcome.Refused refused && PASSING.contains(refused.status()))) {
                return Optional.of(attempt.row());
            }
            // Any other refusal comes again, and is reported then.
            boolean isMissing = attempt.outcome() instanceof Outcome.Refused refused && refused.status() == NOT_FOUND;
            exists.put(attempt.row().line(), !isMissing);
            return Optional.empty();
        });
        return rows.stream()
                .map(row -> !exists.containsKey(row.line())
                        ? row
                        : row.as(exists.get(row.line()) ? BulkAction::asMerge : BulkAction::asCreation))
                .toList();
    }

    /** Sends rows that are at hand, on the caller's thread. */
    Tally send(List<Row.Document> documents) {
        var each = documents.iterator();
        Rows rows = new Rows() {
            @Override
            public Optional<Row> next() {
                return each.hasNext() ? Optional.of(each.next()) : Optional.empty();
            }

            @Override
            public void close() {}
        };
        for (var bulk = nextBulk(rows); !bulk.isEmpty(); bulk = nextBulk(rows)) {
            save(bulk);
        }
        return new Tally(saved.get(), present.get(), rejected.get());
    }

    private synchronized List<Row.Document> nextBulk(Rows rows) {
        List<Row.Document> bulk = new ArrayList<>();
        for (long size = 0; !failed && bulk.size() < BULK_ROWS && size < BULK_CHARACTERS; ) {
            switch (read(rows).orElse(null)) {
                case null -> {
                    return bulk;
                }
                case Row.Rejected bad -> reject(bad.line(), bad.reason());
                case Row.Document document -> {
                    bulk.add(document);
                    size += document.source().length();
                }
            }
        }
        return bulk;
    }

    private Optional<Row> read(Rows rows) {
        try {
            return rows.next();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void save(List<Row.Document> bulk) {
        Set<Row.Document> inDoubt = new HashSet<>();
        repeat(bulk, attempt -> {
            Row.Document row = attempt.row();
            Optional<BulkAction> merge = row.action().flatMap(BulkAction::otherwiseMerge);
            if (merge.isPresent()
                    && !inDoubt.contains(row)
                    && attempt.outcome() instanceof Outcome.Refused refused
                    && refused.status() == CONFLICT) {
                // Somebody else has made the document since the probe.
                return Optional.of(row.as(_ -> merge.get()));
            }
            return Optional.of(row).filter(_ -> !settle(row, attempt.outcome(), attempt.node(), inDoubt));
        });
    }

    /** @param next what must still be sent after an attempt */
    private void repeat(List<Row.Document> rows, Function<Attempt, Optional<Row.Document>> next) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        List<Row.Document> pending = rows;
        for (long pause = FIRST_PAUSE.toNanos(); ; pause = Math.min(2 * pause, LONGEST_PAUSE.toNanos())) {
            List<Row.Document> again = new ArrayList<>();
            for (Attempt attempt : attempt(pending)) {
                Optional<Row.Document> unsettled = next.apply(attempt);
                if (unsettled.isPresent()) {
                    again.add(unsettled.get());
                    if (System.nanoTime() - deadline > 0) {
                        throw stopped(attempt.row(), attempt.outcome().toString());
                    }
                }
            }
            if (again.isEmpty()) {
                return;
            }
            pending = again;
            LockSupport.parkNanos(pause);
        }
    }

    private record Attempt(Row.Document row, Outcome outcome, int node) {}

    /** Sends each row once. */
    private List<Attempt> attempt(List<Row.Document> rows) {
        Map<Boolean, List<Row.Document>> alone =
                rows.stream().collect(Collectors.partitioningBy(row -> hasLineBreak(row.source())));
        List<Attempt> attempts = new ArrayList<>(alone.get(true).stream()
                .gather(Gatherers.mapConcurrent(SINGLE_WRITES_AT_ONCE, this::attemptAlone))
                .toList());
        List<Row.Document> together = alone.get(false);
        if (!together.isEmpty()) {
            BulkClient.Reply reply = bulks.send(binding.apply("/_bulk"), body(together), together.size());
            for (int i = 0; i < together.size(); i++) {
                attempts.add(new Attempt(together.get(i), reply.outcomes().get(i), reply.node()));
            }
        }
        return attempts;
    }

    static boolean hasLineBreak(String source) {
        return source.indexOf('\n') >= 0 || source.indexOf('\r') >= 0;
    }

    private Attempt attemptAlone(Row.Document row) {
        String path =
                "/" + RemoteIndex.escape(index) + (replaces() ? "/_doc/" : "/_create/") + RemoteIndex.escape(row.id());
        String version = row.version().isPresent()
                ? "?version_type=external&version=" + row.version().getAsLong()
                : "";
        BulkClient.Reply reply = bulks.put(binding.apply(path + version), row.source());
        return new Attempt(row, reply.outcomes().getFirst(), reply.node());
    }

    private boolean replaces() {
        return onClash == OnClash.REPLACE || onClash == OnClash.REPLACE_OLDER;
    }

    /** False if the row has to be sent again. */
    private boolean settle(Row.Document row, Outcome outcome, int node, Set<Row.Document> inDoubt) {
        switch (outcome) {
            case Outcome.Applied applied -> {
                saved.incrementAndGet();
                onApplied.accept(row, applied.seqNo());
            }
            case Outcome.Absent _ when row.isDeleted() -> saved.incrementAndGet();
            case Outcome.Unknown _, Outcome.Absent _ -> {
                inDoubt.add(row);
                return false;
            }
            case Outcome.Refused(int status, String reason) -> {
                if (PASSING.contains(status)) {
                    return false;
                } else if (status == CONFLICT && ImportRound.hadEnded(reason)) {
                    onLate.accept(row.id());
                    return true;
                } else if (row.action().isPresent() && (status == CONFLICT || status == NOT_FOUND)) {
                    if (status == CONFLICT && isThere(row, node)) {
                        (inDoubt.contains(row) ? saved : present).incrementAndGet();
                        return true;
                    } else if (inDoubt.contains(row)) {
                        reject(
                                row.line(),
                                "an attempt whose reply was lost may have been applied. The next got " + reason);
                        return true;
                    }
                } else if (status == CONFLICT) {
                    return settleConflict(row, node, inDoubt.contains(row));
                } else if (!ROW_AT_FAULT.contains(status)) {
                    throw stopped(row, reason);
                }
                reject(row.line(), row.version().isPresent() ? row.id() + ": " + reason : reason);
            }
        }
        return true;
    }

    /** Whether the index has just the document that an action was refused for, as when a load is run again. */
    private boolean isThere(Row.Document row, int node) {
        return !row.isDeleted()
                && new RemoteIndex(router.node(node).rest(), index)
                        .source(row.id())
                        .equals(Optional.of(Json.parseExactly(row.source())));
    }

    private boolean settleConflict(Row.Document row, int node, boolean sentBefore) {
        if (onClash == OnClash.REJECT_IF_DIFFERENT) {
            Optional<JsonNode> found = new RemoteIndex(router.node(node).rest(), index).source(row.id());
            if (found.isEmpty()) {
                return false;
            }
            if (!found.get().equals(Json.parseExactly(row.source()))) {
                reject(row.line(), "another document has the id " + row.id() + "; --replace would replace it");
                return true;
            }
        }
        (sentBefore ? saved : present).incrementAndGet();
        return true;
    }

    private void reject(long line, String reason) {
        rejected.incrementAndGet();
        onRejection.accept(new Row.Rejected(line, reason));
    }

    private IllegalStateException stopped(Row.Document row, String reason) {
        String place = row.version().isPresent() ? "document " + row.id() : "line " + row.line();
        return new IllegalStateException("loading %s stopped at %s: %s".formatted(index, place, reason));
    }

    private String body(List<Row.Document> rows) {
        String verb = replaces() ? "index" : "create";
        String target = "\":{\"_index\":" + Json.write(index) + ",\"_id\":";
        StringBuilder body = new StringBuilder();
        for (Row.Document row : rows) {
            if (row.action().isPresent()) {
                body.append(row.action().get().lines(index, row.id()));
                continue;
            }
            body.append("{\"")
                    .append(row.isDeleted() ? "delete" : verb)
                    .append(target)
                    .append(Json.write(row.id()));
            row.version()
                    .ifPresent(version -> body.append(",\"version_type\":\"external\",\"version\":")
                            .append(version));
            body.append("}}\n");
            if (!row.isDeleted()) {
                body.append(row.source()).append('\n');
            }
        }
        return body.toString();
    }
}
