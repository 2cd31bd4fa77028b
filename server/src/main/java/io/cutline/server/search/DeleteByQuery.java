package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.IndexInfo;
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
import java.util.stream.Stream;

/**
 * Deletes what a query finds at one cut. Each delete expects the sequence number that was read, so a document that has changed since is
 * left alone. One batch is under way at a time, with pauses while other work keeps the shards busy.
 */
final class DeleteByQuery {
    /** The keys of the body that the query string may give too. */
    static final ImmutableList<String> PARAMS = ImmutableList.of(
            "conflicts", "max_docs", "scroll_size", "requests_per_second", "wait_for_completion", "slices", "scroll");

    private static final int BYTES_PER_DELETE = 1500;
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    private final Reading reading;
    private final Targets targets;
    private final Documents documents;
    private final Caller caller;
    private final ClientPresence asker = ClientPresence.current();
    private final Sql matches;
    private final Deleter deleter;
    private final long mostDocuments;
    private final long batchSize;

    /** -1 for no limit. */
    private final double perSecond;

    private final long startNanos = System.nanoTime();
    private final List<Write> batch = new ArrayList<>();
    private IndexInfo index;
    private Optional<CutlineException> stoppedBy = Optional.empty();
    private Duration quickestBatch = ChronoUnit.FOREVER.getDuration();
    private Duration nextPause = Duration.ZERO;
    private Duration paused = Duration.ZERO;

    /** Ends the statement once {@code max_docs} have been deleted. */
    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    DeleteByQuery(Reading reading, Targets targets, JsonNode request, Documents documents, Caller caller) {
        Options body = Options.of(
                request,
                "a _delete_by_query",
                Stream.concat(Stream.of("query", "size", "_source"), PARAMS.stream())
                        .toArray(String[]::new));
        targets.require(Right.WRITE);
        if (!body.has("query")) {
            throw ErrorCode.BAD_REQUEST.error("a _delete_by_query needs a [query]");
        }
        batchSize = body.whole("scroll_size", 1000, 1, 10_000);
        // OpenSearch's high-level client repeats the size of a batch like this. Any other may be meant as a limit.
        body.oneOf("_source", "false");
        if (body.has("size") && !(body.has("_source") && body.required("size").equals(Long.toString(batchSize)))) {
            throw Options.unsupported(
                    "[size]", "give [max_docs] for a limit, or [scroll_size] for the size of a batch");
        }
        body.oneOf("wait_for_completion", "true");
        this.reading = reading;
        this.targets = targets;
        this.documents = documents;
        this.caller = caller;
        boolean proceeds = body.oneOf("conflicts", "abort", "proceed").equals("proceed");
        deleter = new Deleter(this::write, this::pause, proceeds);
        mostDocuments = body.whole("max_docs", Long.MAX_VALUE, 1, Long.MAX_VALUE);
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
        Step step = new Step(matches, this::add, this::send);
        Iterator<Step> once = (targets.indices().isEmpty() ? List.<Step>of() : List.of(step)).iterator();
        try {
            reading.run(() -> ImmutableList.copyOf(once));
        } catch (Enough _) {
            // The rest stay.
        } catch (CutlineException | CompletionException e) {
            if (!deleter.hasSent()) {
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
        index = own;
        batch.add(new Write.Delete(
                (String) row.get(1), Optional.of(new Write.Expected((Long) row.get(2), Write.Expected.ANY_TERM))));
        if (batch.size() == Math.min(batchSize, mostDocuments - deleter.deleted())) {
            send();
        }
    }

    private void send() {
        if (batch.isEmpty()) {
            return;
        }
        pause(nextPause);
        long sentNanos = System.nanoTime();
        deleter.delete(index.name(), List.copyOf(batch));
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
        if (deleter.deleted() == mostDocuments) {
            throw new Enough();
        }
    }

    /** Throws, with nothing sent, unless the index is as it was read. After an accepted loss, a number may be another write's. */
    private List<WriteResult> write(List<Write> deletes) {
        caller.catchUp().get().join();
        targets.require(Right.WRITE);
        IndexInfo now = documents.resolve(index.name()).join();
        if (!now.uuid().equals(index.uuid()) || now.epoch() != index.epoch()) {
            throw ErrorCode.CUT_UNAVAILABLE.error(
                    "index [", index.name(), "] has been replaced, or has lost writes, since it was read");
        }
        asker.requirePresent().join();
        reading.commit();
        return documents.write(now, deletes).join();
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
                .put("noops", 0)
                .put("throttled_millis", paused.toMillis())
                .put("requests_per_second", perSecond)
                .put("throttled_until_millis", 0);
        deleter.addTo(report);
        reading.cut().ifPresent(cut -> report.putRawValue("cut", new RawValue(cut.toJson(false))));
        stoppedBy.ifPresent(failure -> report.put("status", status())
                .putObject("error")
                .put("type", failure.code().restType())
                .put("reason", "stopped after deleting " + deleter.deleted() + " documents: " + failure.getMessage()));
        return report;
    }
}
