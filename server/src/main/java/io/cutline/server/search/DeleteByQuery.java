package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.cluster.data.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.net.state.IndexInfo;
import io.cutline.server.http.Json;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Deletes what a query finds at one cut. Each delete expects the sequence number that was read, so a document that has changed since is
 * left alone. One batch is under way at a time, with pauses while other work keeps the shards busy.
 */
final class DeleteByQuery {
    /** The keys of the body that the query string may give too. */
    static final ImmutableList<String> PARAMS = ImmutableList.of(
            "conflicts", "max_docs", "scroll_size", "requests_per_second", "wait_for_completion", "slices", "scroll");

    private static final int MOST_FAILURES_SHOWN = 100;
    private static final int BYTES_PER_DELETE = 1500;
    private static final Duration FIRST_RETRY = Duration.ofMillis(100);
    private static final int MOST_RETRIES_OF_A_BATCH = 10;
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    private final Reading reading;
    private final Targets targets;
    private final Documents documents;
    private final Caller caller;
    private final Sql matches;
    private final boolean proceeds;
    private final long mostDocuments;
    private final long batchSize;

    /** -1 for no limit. */
    private final double perSecond;

    private final long startNanos = System.nanoTime();
    private final List<Write> batch = new ArrayList<>();
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private IndexInfo index;
    private Optional<CutlineException> stoppedBy = Optional.empty();
    private Duration quickestBatch = ChronoUnit.FOREVER.getDuration();
    private Duration nextPause = Duration.ZERO;
    private Duration paused = Duration.ZERO;
    private long total;
    private long deleted;
    private long conflicts;
    private long batches;
    private long retries;

    /** Ends the statement once {@code max_docs} have been deleted. */
    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    DeleteByQuery(Reading reading, Targets targets, JsonNode request, Documents documents, Caller caller) {
        Options body =
                Options.of(request, "a _delete_by_query", ObjectArrays.concat("query", PARAMS.toArray(String[]::new)));
        targets.require(Right.WRITE);
        if (!body.has("query")) {
            throw ErrorCode.BAD_REQUEST.error("a _delete_by_query needs a [query]");
        }
        body.oneOf("wait_for_completion", "true");
        this.reading = reading;
        this.targets = targets;
        this.documents = documents;
        this.caller = caller;
        proceeds = body.oneOf("conflicts", "abort", "proceed").equals("proceed");
        mostDocuments = body.whole("max_docs", Long.MAX_VALUE, 1, Long.MAX_VALUE);
        batchSize = body.whole("scroll_size", 1000, 1, 10_000);
        perSecond = Objects.requireNonNullElse(
                Doubles.tryParse(body.text("requests_per_second").orElse("-1")), 0.0);
        if (perSecond != -1 && !(perSecond >= 0.001 && perSecond <= 1e12)) {
            throw ErrorCode.BAD_REQUEST.error("[requests_per_second] must be above zero, or -1");
        }
        List<QueryDsl.Condition> conditions = QueryDsl.compile(body.get("query"), targets, reading);
        matches = targets.union(scope -> Sql.of(
                "SELECT ?, d._id, d._seq_no FROM ? WHERE ?",
                Sql.number(scope.place()),
                scope.from(),
                conditions.get(scope.place()).sql()));
        reading.charge(BYTES_PER_DELETE * batchSize);
    }

    /** Throws only if nothing has been sent. */
    void run() {
        Iterator<Step> once =
                (targets.indices().isEmpty() ? List.<Step>of() : List.of(new Step(matches, this::add))).iterator();
        try {
            reading.run(() -> ImmutableList.copyOf(once));
            send();
        } catch (Enough _) {
            // The rest stay.
        } catch (CutlineException | CompletionException e) {
            if (batches == 0) {
                throw e;
            }
            stoppedBy = Optional.of(CutlineException.of(e));
        }
    }

    private void add(List<Object> row) {
        IndexInfo own = targets.indices().get(((Long) row.getFirst()).intValue());
        if (index != null && !index.name().equals(own.name())) {
            send();
        }
        if (batch.isEmpty()) {
            // Here, and not before the batch is sent, since the statement may have ended by then and could not be
            // cancelled.
            pause(nextPause);
        }
        index = own;
        batch.add(new Write.Delete(
                (String) row.get(1), Optional.of(new Write.Expected((Long) row.get(2), Write.Expected.ANY_TERM))));
        if (batch.size() == Math.min(batchSize, mostDocuments - deleted)) {
            send();
        }
    }

    private void send() {
        if (batch.isEmpty()) {
            return;
        }
        long sentNanos = System.nanoTime();

        requireSameIndex();
        total += batch.size();
        batches++;
        List<Write> left = attempt(List.copyOf(batch), true);
        for (int retry = 0; !left.isEmpty(); retry++) {
            retries++;
            pause(FIRST_RETRY.multipliedBy(1L << retry));
            requireSameIndex();
            left = attempt(left, retry + 1 < MOST_RETRIES_OF_A_BATCH);
        }
        Duration took = Duration.ofNanos(System.nanoTime() - sentNanos);
        if (batch.size() == batchSize) {
            quickestBatch = Comparators.min(quickestBatch, took);
        }
        // What a batch takes beyond the quickest, it has waited behind other work, which then gets as long to itself.
        Duration forOthers = took.minus(Comparators.min(quickestBatch, took));
        nextPause = Comparators.max(
                forOthers,
                Duration.ofNanos((long) (1e9 * batch.size() / perSecond)).minus(took));
        batch.clear();
        if (deleted == mostDocuments) {
            throw new Enough();
        }
    }

    /** After an accepted loss, a number may be another write's. */
    private void requireSameIndex() {
        caller.require(Right.WRITE, index.name());
        IndexInfo now = documents.resolve(index.name()).join();
        if (!now.uuid().equals(index.uuid()) || now.epoch() != index.epoch()) {
            throw ErrorCode.CUT_UNAVAILABLE.error(
                    "index [", index.name(), "] has been replaced, or has lost writes, since it was read");
        }
        index = now;
    }

    /** Gives those that the shards had no room for. */
    private List<Write> attempt(List<Write> deletes, boolean mayRetry) {
        List<WriteResult> results = documents.write(index, deletes).join();
        List<Write> refused = new ArrayList<>();
        Optional<WriteResult.Failed> worst = Optional.empty();
        for (int i = 0; i < results.size(); i++) {
            if (!(results.get(i) instanceof WriteResult.Failed failed)) {
                deleted++;
            } else if (failed.code() == ErrorCode.OVERLOADED && mayRetry) {
                refused.add(deletes.get(i));
            } else {
                boolean isConflict = failed.code() == ErrorCode.VERSION_CONFLICT;
                conflicts += isConflict ? 1 : 0;
                if (!isConflict || !proceeds) {
                    show(deletes.get(i).id(), failed);
                    worst = isConflict && worst.isPresent() ? worst : Optional.of(failed);
                }
            }
        }
        if (worst.isPresent()) {
            throw worst.get().code().error(worst.get().reason());
        }
        return refused;
    }

    private void show(String id, WriteResult.Failed failed) {
        if (failures.size() < MOST_FAILURES_SHOWN) {
            failures.addObject()
                    .put("index", index.name())
                    .put("id", id)
                    .put("status", failed.code().httpStatus())
                    .putObject("cause")
                    .put("type", failed.code().restType())
                    .put("reason", failed.reason());
        }
    }

    private void pause(Duration time) {
        reading.checkpoint();
        for (Duration left = time; left.isPositive(); left = left.minus(LOOK_EVERY)) {
            Duration nap = Comparators.min(left, LOOK_EVERY);
            Uninterruptibles.sleepUninterruptibly(nap);
            paused = paused.plus(nap);
            reading.checkpoint();
        }
    }

    /** A conflict gets OpenSearch's 409. Any other 4xx would say that nothing was deleted. */
    int status() {
        return stoppedBy
                .map(failure -> failure.code() == ErrorCode.VERSION_CONFLICT ? 409 : 503)
                .orElse(200);
    }

    ObjectNode report() {
        ObjectNode report = Json.object()
                .put("took", Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
                .put(
                        "timed_out",
                        stoppedBy
                                .filter(failure -> failure.code() == ErrorCode.CANCELLED)
                                .isPresent())
                .put("total", total)
                .put("deleted", deleted)
                .put("batches", batches)
                .put("version_conflicts", conflicts)
                .put("noops", 0)
                .put("throttled_millis", paused.toMillis())
                .put("requests_per_second", perSecond)
                .put("throttled_until_millis", 0);
        report.putObject("retries").put("bulk", retries).put("search", 0);
        report.set("failures", failures);
        reading.cut().ifPresent(cut -> report.putRawValue("cut", new RawValue(cut.toJson(false))));
        stoppedBy.ifPresent(failure -> report.put("status", status())
                .putObject("error")
                .put("type", failure.code().restType())
                .put("reason", "stopped after deleting " + deleted + " documents: " + failure.getMessage()));
        return report;
    }
}
