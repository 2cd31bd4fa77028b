package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.cut.CutService;
import io.cutline.ingest.BulkRoom;
import io.cutline.ingest.BulkWrites;
import io.cutline.ingest.Ingest;
import io.cutline.ingest.RestoreClaim;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.http.Spool;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.IOConsumer;

/** {@code _bulk}. One that would take much of the memory for requests is applied a slice at a time. */
public final class BulkEndpoint {
    private static final int SLICES_PER_PART = 4;

    /** For its part, and the failure that it keeps if there is no such index. */
    private static final int BYTES_PER_NAME = 2048;

    private final Ingest ingest;
    private final CutService cuts;
    private final Counter refusedItems;

    public BulkEndpoint(Ingest ingest, CutService cuts, MeterRegistry meters) {
        refusedItems = meters.counter("cutline.bulk.items.refused");
        this.ingest = ingest;
        this.cuts = cuts;
    }

    /** @param spillFolder for what memory has no room for */
    public void addTo(Router router, Path spillFolder) {
        Router writers = router.forAnyUser().shedding();
        var endpoint = new Router.Spooling(spillFolder, this::bulk);
        writers.add(
                "POST PUT",
                "/_bulk",
                endpoint,
                "refresh",
                WriteRequests.RESTORE_KEY,
                RestoreClaim.EARLIER_ZONES,
                WriteRequests.IMPORT_ROUND,
                WriteRequests.APPLICATION_NAME);
        writers.add(
                "POST PUT",
                "/{index}/_bulk",
                endpoint,
                "refresh",
                WriteRequests.RESTORE_KEY,
                RestoreClaim.EARLIER_ZONES,
                WriteRequests.IMPORT_ROUND,
                WriteRequests.APPLICATION_NAME);
    }

    /** @param items writes the result of each */
    private record Outcome(BulkItems writes, IOConsumer<JsonGenerator> items) {}

    Reply bulk(Request request) {
        long startNanos = System.nanoTime();
        boolean refresh = Refresh.isAskedFor(request);
        Outcome outcome;
        try (BulkRoom room = ingest.newRoom()) {
            Optional<IOConsumer<JsonGenerator>> refusals = refuseUnparsed(request, room);
            if (refusals.isPresent()) {
                return reply(startNanos, true, false, refusals.get());
            }
            room.recount();
            outcome = BulkSlices.exceeds(request.content(), request.memory().partBytes())
                    ? inSlices(request, room)
                    : atOnce(request, room);
        }
        boolean unseen = refresh
                && !Refresh.await(cuts, outcome.writes.valid().indices()).isEmpty();
        refusedItems.increment((double) outcome.writes.valid().refused());
        return reply(startNanos, outcome.writes.hasErrors(), unseen, outcome.items);
    }

    private static Reply reply(long startNanos, boolean hasErrors, boolean unseen, IOConsumer<JsonGenerator> items) {
        long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            json.writeNumberField("took", tookMillis);
            json.writeBooleanField("errors", hasErrors);
            Refresh.report(json, unseen);
            json.writeArrayFieldStart("items");
            items.accept(json);
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    private Outcome atOnce(Request request, BulkRoom room) {
        List<BulkItem> items =
                BulkParser.parse(request.body(), request.segment("index"), request.memory(), room::count);
        // The items have copies of their documents, and take over the charge.
        request.content().discard();
        var writes = new BulkItems(ingest.beginBulk(WriteRequests.of(request), room, creatingAmong(items)));
        return new Outcome(writes, writes.send(items));
    }

    /** The body is read twice, so that what refuses the whole request, even a lack of memory, does so before anything is applied. */
    private Outcome inSlices(Request request, BulkRoom room) {
        long sliceBytes = request.memory().partBytes() / SLICES_PER_PART;
        request.memory().growAtMost(sliceBytes);
        long[] chargedBytes = {0};
        Supplier<BulkSlices> reading =
                () -> new BulkSlices(request.content().open(), request.segment("index"), sliceBytes, bytes -> {
                    if (bytes > chargedBytes[0]) {
                        request.memory().growAtMost(bytes - chargedBytes[0]);
                        chargedBytes[0] = bytes;
                    }
                });
        BulkItems writes = new BulkItems(survey(request, reading.get(), room));
        writes.valid().putOffSlowWrites(sliceBytes / 4);
        Spool results = request.content().companion(sliceBytes / 2);
        Spool lateResults = request.content().companion(sliceBytes / 4);
        try {
            sendAll(request, reading.get(), writes, () -> true, results);
            if (writes.valid().stopPuttingOff()) {
                try (JsonParser earlier = unpacked(results)) {
                    sendAll(request, reading.get(), writes, () -> nextWasPutOff(earlier), lateResults);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        request.content().discard();
        return new Outcome(writes, json -> {
            try (JsonParser items = unpacked(results);
                    JsonParser late = unpacked(lateResults)) {
                while (items.nextToken() != null) {
                    boolean isLate = items.hasToken(JsonToken.VALUE_NULL);
                    if (isLate) {
                        late.nextToken();
                    }
                    json.copyCurrentStructure(isLate ? late : items);
                }
            }
        });
    }

    private static JsonParser unpacked(Spool results) throws IOException {
        return Json.MAPPER.createParser(results.size() == 0 ? results.open() : new InflaterInputStream(results.open()));
    }

    private static boolean nextWasPutOff(JsonParser results) throws IOException {
        results.nextToken();
        return results.skipChildren().hasToken(JsonToken.VALUE_NULL);
    }

    /** @param takesNext is asked once for each item */
    private static void sendAll(
            Request request, BulkSlices slices, BulkItems writes, IOBooleanSupplier takesNext, Spool results)
            throws IOException {
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            var packed = new DeflaterOutputStream(results, deflater);
            try (JsonGenerator json =
                    Json.MAPPER.createGenerator(packed).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)) {
                while (sendNext(slices, writes, takesNext, json)) {
                    request.client().checkpoint();
                }
            }
            packed.finish();
        }
    }

    private BulkWrites survey(Request request, BulkSlices slices, BulkRoom room) {
        Set<String> names = new HashSet<>();
        ObjIntConsumer<String> tally = (name, bytes) -> {
            if (names.add(name)) {
                request.memory().grow(BYTES_PER_NAME + 4L * name.length());
            }
            room.count(name, bytes);
        };
        List<BulkItem> items = slices.next(tally);
        BulkParser.requireAny(items);
        Set<String> creating = new HashSet<>();
        while (!items.isEmpty()) {
            creating.addAll(creatingAmong(items));
            items.clear();
            request.client().checkpoint();
            items = slices.next(tally);
        }
        return ingest.beginBulk(WriteRequests.of(request), room, creating);
    }

    private static boolean sendNext(
            BulkSlices slices, BulkItems writes, IOBooleanSupplier takesNext, JsonGenerator results)
            throws IOException {
        List<BulkItem> slice = slices.next((_, _) -> {});
        List<BulkItem> items = new ArrayList<>();
        for (BulkItem item : slice) {
            if (takesNext.get()) {
                items.add(item);
            }
        }
        writes.send(items).accept(results);
        return !slice.isEmpty();
    }

    private static Set<String> creatingAmong(List<BulkItem> items) {
        Set<String> names = new HashSet<>();
        for (BulkItem item : items) {
            if (item instanceof BulkItem.Valid valid && valid.named().createsIndex()) {
                names.add(valid.index());
            }
        }
        return names;
    }

    /**
     * Most bulks of a flood are refused, and parsing them would take much of the cores from those that are not. Each item still gets its
     * own 429, since sinks send only those again, and end at a request's.
     */
    private Optional<IOConsumer<JsonGenerator>> refuseUnparsed(Request request, BulkRoom room) {
        return BulkSkimmer.skim(request.content(), request.segment("index"), room::count)
                .flatMap(skimmed -> room.ask().map(refusal -> json -> writeRefusals(json, skimmed, refusal)));
    }

    private void writeRefusals(JsonGenerator json, BulkSkimmer skimmed, CutlineException refusal) throws IOException {
        RefusedItems items = new RefusedItems(json, refusal);
        skimmed.forEachItem(items);
        refusedItems.increment(items.finish());
    }
}
