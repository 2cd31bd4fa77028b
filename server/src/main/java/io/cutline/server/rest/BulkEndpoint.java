package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.cluster.data.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.access.Right;
import io.cutline.cut.CutService;
import io.cutline.net.state.Admin;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.IndexInfo;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** {@code _bulk}. Each index gets its writes in one call, and the calls run side by side. */
public final class BulkEndpoint {
    private final Documents documents;
    private final WriteTargets targets;
    private final CutService cuts;
    private final Counter refusedItems;

    public BulkEndpoint(Catalog catalog, Documents documents, Admin admin, CutService cuts, MeterRegistry meters) {
        refusedItems = meters.counter("cutline.bulk.items.refused");
        this.targets = new WriteTargets(catalog, documents, admin);
        this.documents = documents;
        this.cuts = cuts;
    }

    public void addTo(Router router) {
        Router writers = router.forAnyUser().shedding();
        writers.add("POST PUT", "/_bulk", this::bulk, "refresh");
        writers.add("POST PUT", "/{index}/_bulk", this::bulk, "refresh");
    }

    Reply bulk(Request request) {
        long startNanos = System.nanoTime();
        boolean refresh = Refresh.isAskedFor(request);
        refuseUnparsed(request);
        BulkRoom room = new BulkRoom(documents);
        List<BulkItem> items =
                BulkParser.parse(request.body(), request.segment("index"), request.memory(), room::count);
        Map<String, Part> parts = new LinkedHashMap<>();
        Map<UUID, Part> byIndex = new HashMap<>();
        Predicate<String> mayCreate = WriteTargets.creationsOf(items);
        boolean anyInvalid = false;
        for (BulkItem item : items) {
            switch (item) {
                case BulkItem.Valid(var _, String index, Write write) ->
                    parts.computeIfAbsent(index, name -> partFor(request, name, mayCreate, byIndex))
                            .writes
                            .add(write);
                case BulkItem.Invalid _ -> anyInvalid = true;
            }
        }
        // Not sooner: on a busy node hundreds of bulks could find room at once, before any of them is under way.
        room.ask();
        parts.values().stream().distinct().forEach(part -> part.send(request, room));
        parts.values().forEach(part -> part.results.join());
        List<IndexInfo> written =
                parts.values().stream().flatMap(part -> part.index.stream()).toList();
        boolean unseen = refresh && !Refresh.await(cuts, written).isEmpty();
        boolean errors = anyInvalid || parts.values().stream().anyMatch(Part::hasFailures);
        if (errors) {
            refusedItems.increment((double) parts.values().stream()
                    .distinct()
                    .flatMap(part -> part.results.join().stream())
                    .filter(result -> result instanceof WriteResult.Failed failure && WriteJson.status(failure) >= 429)
                    .count());
        }
        long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            json.writeNumberField("took", tookMillis);
            json.writeBooleanField("errors", errors);
            Refresh.report(json, unseen);
            json.writeArrayFieldStart("items");
            for (BulkItem item : items) {
                writeItem(json, item, parts);
            }
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    /** Most bulks of a flood are refused, and parsing them would take much of the cores from those that are not. */
    private void refuseUnparsed(Request request) {
        BulkRoom room = new BulkRoom(documents);
        if (BulkParser.skim(request.body(), request.segment("index"), room::count)) {
            room.ask();
        }
    }

    /** An index and its aliases share a part, so that the writes to one document stay in order. */
    private Part partFor(Request request, String name, Predicate<String> mayCreate, Map<UUID, Part> byIndex) {
        Part part = new Part(name);
        try {
            part.index = Optional.of(targets.resolve(request, name, mayCreate));
            return byIndex.computeIfAbsent(part.index.get().uuid(), _ -> part);
        } catch (CutlineException | CompletionException e) {
            part.unresolved = e;
            return part;
        }
    }

    private static void writeItem(JsonGenerator json, BulkItem item, Map<String, Part> parts) throws IOException {
        json.writeStartObject();
        json.writeObjectFieldStart(item.action().label());
        switch (item) {
            case BulkItem.Invalid(var _, String index, String id, var failure) ->
                writeRefused(json, index, id, failure);
            case BulkItem.Valid(var _, String index, Write write) -> {
                Part part = parts.get(index);
                WriteResult result = part.nextResult();
                if (result instanceof WriteResult.Failed failure && part.index.isEmpty()) {
                    writeRefused(json, index, write.id(), failure);
                } else {
                    WriteJson.fields(json, part.index.orElseThrow(), write.id(), result);
                    json.writeNumberField("status", WriteJson.status(result));
                }
            }
        }
        json.writeEndObject();
        json.writeEndObject();
    }

    private static void writeRefused(JsonGenerator json, String index, String id, WriteResult.Failed failure)
            throws IOException {
        json.writeStringField("_index", index == null ? "" : index);
        json.writeStringField("_id", id);
        json.writeNumberField("status", WriteJson.status(failure));
        WriteJson.error(json, failure);
    }

    /** The writes of one request to one index. A failure here is each write's own, and never the request's. */
    private final class Part {
        /** The first by which the request called the index. */
        private final String name;

        private final List<Write> writes = new ArrayList<>();
        private Optional<IndexInfo> index = Optional.empty();
        private CompletableFuture<List<WriteResult>> results;
        /** Why there is no index, or null. */
        private RuntimeException unresolved;

        private int reported;

        Part(String name) {
            this.name = name;
        }

        void send(Request request, BulkRoom room) {
            try {
                if (request.caller().may(Right.WRITE, name)) {
                    room.require(name);
                }
                IndexInfo resolved = index.orElseThrow(() -> unresolved);
                index = Optional.of(targets.withNewFields(request, resolved, writes));
                results =
                        documents.write(index.get(), writes, room.shareOf(name)).exceptionally(this::allFailed);
            } catch (CutlineException | CompletionException e) {
                results = CompletableFuture.completedFuture(allFailed(e));
            }
        }

        boolean hasFailures() {
            return results.join().stream().anyMatch(WriteResult.Failed.class::isInstance);
        }

        WriteResult nextResult() {
            return results.join().get(reported++);
        }

        private List<WriteResult> allFailed(Throwable thrown) {
            CutlineException failure = CutlineException.of(thrown);
            return Collections.nCopies(writes.size(), new WriteResult.Failed(failure.code(), failure.getMessage()));
        }
    }
}
