package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Suppliers;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.access.Right;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Request;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Sends one bulk's items, all at once or a slice at a time. Each index gets a slice's writes in one call, and the calls run side by side. */
final class BulkWrites {
    /** As {@link Documents#write(IndexInfo, List, double)}. */
    interface Sender {
        CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes, double share);
    }

    /** A document that shares its bit with another only shares that one's refusal. */
    private static final int ID_BITS = 1 << 18;

    private final Sender documents;
    private final WriteTargets targets;
    private final Request request;
    private final BulkRoom room;
    private final Predicate<String> mayCreate;
    private final UnaryOperator<Write> inItsRound;
    private final Map<String, Part> parts = new HashMap<>();
    private final Map<UUID, Part> byIndex = new LinkedHashMap<>();

    /** Of the writes whose name could not be resolved, and which their client will send again. */
    private final BitSet unresolvedIds = new BitSet();

    /** Why, by that name. */
    private final Map<String, WriteResult> unresolvedNames = new HashMap<>();

    /** Present while writes that wait for a new field are put off. */
    private Optional<Supplier<BloomFilter<CharSequence>>> putOff = Optional.empty();

    private boolean begun;
    private boolean errors;
    private long refused;

    /** @param room has counted all the bulk's items */
    BulkWrites(Sender documents, WriteTargets targets, Request request, BulkRoom room, Set<String> creating) {
        this.documents = documents;
        this.targets = targets;
        this.request = request;
        this.room = room;
        mayCreate = WriteTargets.creationsOf(creating);
        inItsRound = ImportRounds.of(request);
    }

    /** From now on, {@link #writeItem} gives null for a write that would keep later slices waiting for its new field. */
    void putOffSlowWrites(long memoryBytes) {
        int bytesEach = 4;
        putOff = Optional.of(Suppliers.memoize(
                () -> BloomFilter.create(Funnels.unencodedCharsFunnel(), memoryBytes / bytesEach, 1e-6)));
    }

    /** Says whether any may have been. Only those are to be sent from now on. */
    boolean stopPuttingOff() {
        putOff = Optional.empty();
        return byIndex.values().stream().anyMatch(part -> part.hasPutOff);
    }

    /** Returns once each has its result. */
    void send(List<BulkItem> items) {
        Set<Part> used = new LinkedHashSet<>();
        for (BulkItem item : items) {
            switch (item) {
                case BulkItem.Valid valid -> used.add(parts.computeIfAbsent(valid.index(), this::partFor));
                case BulkItem.Invalid _ -> errors = true;
            }
        }
        deal(items);
        if (!begun) {
            // Not sooner: on a busy node hundreds of bulks could find room at once, before any of them is under way.
            room.ask();
            begun = true;
        }
        used.forEach(Part::send);
        used.forEach(Part::await);
    }

    /** One name of an index may fail while another works. No write may pass such a failed one, whose second try would undo it. */
    private void deal(List<BulkItem> items) {
        Map<String, WriteResult> failures = new HashMap<>();
        unresolvedNames.forEach(
                (name, failure) -> failures.put(targets.documents().likelyTarget(name), failure));
        for (BulkItem item : items) {
            if (item instanceof BulkItem.Valid(var _, String name, Write write)) {
                Part part = parts.get(name);
                if (unresolvedNames.containsKey(name)) {
                    unresolvedIds.set(bitOf(write));
                } else if (!failures.isEmpty() && unresolvedIds.get(bitOf(write))) {
                    part.index
                            .map(index -> failures.get(index.name()))
                            .ifPresent(failure -> part.unsent.put(part.writes.size(), failure));
                }
                part.add(inItsRound.apply(write));
            }
        }
    }

    private static int bitOf(Write write) {
        return Math.floorMod(write.id().hashCode(), ID_BITS);
    }

    boolean hasErrors() {
        return errors;
    }

    /** How many items are worth sending again. */
    long refused() {
        return refused;
    }

    List<IndexInfo> indices() {
        return byIndex.values().stream().flatMap(part -> part.index.stream()).toList();
    }

    /** An index and its aliases share a part, so that the writes to one document stay in order. */
    private Part partFor(String name) {
        Part part = new Part(name);
        try {
            part.index = Optional.of(targets.resolve(request, name, mayCreate));
            return byIndex.computeIfAbsent(part.index.get().uuid(), _ -> part);
        } catch (CutlineException | CompletionException e) {
            part.unresolved = e;
            WriteResult failure = PendingWrites.failed(1, e).getFirst();
            if (failure.invitesResend()) {
                unresolvedNames.put(name, failure);
            }
            return part;
        }
    }

    /** For each of the items that were sent last, in their order. */
    void writeItem(JsonGenerator json, BulkItem item) throws IOException {
        if (putOff.isPresent()
                && item instanceof BulkItem.Valid valid
                && parts.get(valid.index()).skipPutOff()) {
            json.writeNull();
            return;
        }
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

    static void writeRefused(JsonGenerator json, String index, String id, WriteResult.Failed failure)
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

        private List<Write> writes = new ArrayList<>();
        private Optional<IndexInfo> index = Optional.empty();
        private CompletableFuture<IndexInfo> mapped = new CompletableFuture<>();
        private CompletableFuture<List<WriteResult>> results;
        /** Why there is no index, or null. */
        private RuntimeException unresolved;

        private boolean hasPutOff;
        private Queue<WriteResult> unreported = new ArrayDeque<>(0);

        /** By shard. A write that its client will send again must not be passed by those of later slices. */
        private final Map<Integer, WriteResult> stopped = new HashMap<>();

        /** The results of those that must not be sent, by their places in {@link #writes}. */
        private final Map<Integer, WriteResult> unsent = new HashMap<>();

        Part(String name) {
            this.name = name;
        }

        void add(Write write) {
            WriteResult stop = stopped.isEmpty() ? null : stopped.get(shardOf(write));
            if (stop != null) {
                unsent.put(writes.size(), stop);
            }
            writes.add(write);
        }

        void send() {
            try {
                if (request.caller().may(Right.WRITE, name)) {
                    room.require(name);
                }
                if (hasPutOff && putOff.isEmpty()) {
                    index = Optional.of(mapped.join());
                }
                IndexInfo resolved = index.orElseThrow(() -> unresolved);
                List<Write> sent = unsent.isEmpty()
                        ? writes
                        : IntStream.range(0, writes.size())
                                .filter(place -> !unsent.containsKey(place))
                                .mapToObj(writes::get)
                                .toList();
                double share = room.shareOf(name);
                var pending = new PendingWrites(resolved, sent, (to, some) -> documents.write(to, some, share));
                if (hasPutOff && putOff.isPresent()) {
                    targets.coverSearchForFields(request, sent);
                    results = pending.sendWhatNeedNotWait(putOff.get().get());
                    return;
                }
                mapped = targets.withNewFields(request, resolved, sent);
                results = putOff.isPresent()
                        ? pending.sendOrPutOff(mapped, PendingWrites.PATIENCE, putOff.get())
                        : pending.sendOnce(mapped, PendingWrites.PATIENCE);
            } catch (CutlineException | CompletionException e) {
                results = CompletableFuture.completedFuture(PendingWrites.failed(writes.size(), e));
            }
        }

        void await() {
            Iterator<WriteResult> answers = results.join().iterator();
            if (mapped.state() == Future.State.SUCCESS) {
                index = Optional.of(mapped.resultNow());
            }
            unreported = new ArrayDeque<>(writes.size());
            for (Write write : writes) {
                WriteResult stop = unsent.isEmpty() ? null : unsent.remove(unreported.size());
                WriteResult result = stop == null ? answers.next() : stop;
                unreported.add(result);
                if (PendingWrites.PUT_OFF.equals(result)) {
                    hasPutOff = true;
                    continue;
                }
                errors |= result instanceof WriteResult.Failed;
                if (result.invitesResend()) {
                    refused++;
                    // Whatever kept a write from being sent keeps back the later ones to its document too.
                    index.filter(_ -> stop == null).ifPresent(_ -> stopped.putIfAbsent(shardOf(write), result));
                }
            }
            writes = new ArrayList<>();
            results = null;
        }

        private int shardOf(Write write) {
            return index.orElseThrow().shardOf(write.id());
        }

        boolean skipPutOff() {
            return PendingWrites.PUT_OFF.equals(unreported.peek()) && unreported.poll() != null;
        }

        WriteResult nextResult() {
            return unreported.remove();
        }
    }
}
