package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.cluster.data.Documents;
import io.cutline.cut.CutService;
import io.cutline.net.state.Admin;
import io.cutline.net.state.Catalog;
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

    private final Documents documents;
    private final BulkWrites.Sender sender;
    private final WriteTargets targets;
    private final CutService cuts;
    private final Counter refusedItems;

    public BulkEndpoint(Catalog catalog, Documents documents, Admin admin, CutService cuts, MeterRegistry meters) {
        this(catalog, documents, (index, writes, share) -> documents.write(index, writes, share), admin, cuts, meters);
    }

    BulkEndpoint(
            Catalog catalog,
            Documents documents,
            BulkWrites.Sender sender,
            Admin admin,
            CutService cuts,
            MeterRegistry meters) {
        this.sender = sender;
        refusedItems = meters.counter("cutline.bulk.items.refused");
        this.targets = new WriteTargets(catalog, documents, admin);
        this.documents = documents;
        this.cuts = cuts;
    }

    /** @param spillFolder for what memory has no room for */
    public void addTo(Router router, Path spillFolder) {
        Router writers = router.forAnyUser().shedding();
        var endpoint = new Router.Spooling(spillFolder, this::bulk);
        writers.add("POST PUT", "/_bulk", endpoint, "refresh", RestoreKey.NAME, ImportRounds.NAME);
        writers.add("POST PUT", "/{index}/_bulk", endpoint, "refresh", RestoreKey.NAME, ImportRounds.NAME);
    }

    /** @param items writes the result of each */
    private record Outcome(BulkWrites writes, IOConsumer<JsonGenerator> items) {}

    Reply bulk(Request request) {
        long startNanos = System.nanoTime();
        boolean refresh = Refresh.isAskedFor(request);
        refuseUnparsed(request);
        Outcome outcome = BulkSlices.exceeds(request.content(), request.memory().partBytes())
                ? inSlices(request)
                : atOnce(request);
        boolean unseen =
                refresh && !Refresh.await(cuts, outcome.writes.indices()).isEmpty();
        refusedItems.increment((double) outcome.writes.refused());
        long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            json.writeNumberField("took", tookMillis);
            json.writeBooleanField("errors", outcome.writes.hasErrors());
            Refresh.report(json, unseen);
            json.writeArrayFieldStart("items");
            outcome.items.accept(json);
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    private Outcome atOnce(Request request) {
        BulkRoom room = new BulkRoom(documents);
        List<BulkItem> items =
                BulkParser.parse(request.body(), request.segment("index"), request.memory(), room::count);
        // The items have copies of their documents, and take over the charge.
        request.content().discard();
        var writes = new BulkWrites(sender, targets, request, room, creatingAmong(items));
        writes.send(items);
        return new Outcome(writes, json -> {
            for (BulkItem item : items) {
                writes.writeItem(json, item);
            }
        });
    }

    /** The body is read twice, so that what refuses the whole request, even a lack of memory, does so before anything is applied. */
    private Outcome inSlices(Request request) {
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
        BulkWrites writes = survey(request, reading.get());
        writes.putOffSlowWrites(sliceBytes / 4);
        Spool results = request.content().companion(sliceBytes / 2);
        Spool lateResults = request.content().companion(sliceBytes / 4);
        try {
            sendAll(request, reading.get(), writes, () -> true, results);
            if (writes.stopPuttingOff()) {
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
            Request request, BulkSlices slices, BulkWrites writes, IOBooleanSupplier takesNext, Spool results)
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

    private BulkWrites survey(Request request, BulkSlices slices) {
        BulkRoom room = new BulkRoom(documents);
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
        return new BulkWrites(sender, targets, request, room, creating);
    }

    private static boolean sendNext(
            BulkSlices slices, BulkWrites writes, IOBooleanSupplier takesNext, JsonGenerator results)
            throws IOException {
        List<BulkItem> slice = slices.next((_, _) -> {});
        List<BulkItem> items = new ArrayList<>();
        for (BulkItem item : slice) {
            if (takesNext.get()) {
                items.add(item);
            }
        }
        writes.send(items);
        for (BulkItem item : items) {
            writes.writeItem(results, item);
        }
        return !slice.isEmpty();
    }

    private static Set<String> creatingAmong(List<BulkItem> items) {
        Set<String> names = new HashSet<>();
        for (BulkItem item : items) {
            if (item instanceof BulkItem.Valid valid && WriteTargets.createsIndex(valid.write())) {
                names.add(valid.index());
            }
        }
        return names;
    }

    /** Most bulks of a flood are refused, and parsing them would take much of the cores from those that are not. */
    private void refuseUnparsed(Request request) {
        BulkRoom room = new BulkRoom(documents);
        if (BulkSkimmer.skim(request.content(), request.segment("index"), room::count)) {
            room.ask();
        }
    }
}
