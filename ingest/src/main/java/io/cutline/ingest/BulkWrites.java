package io.cutline.ingest;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.cutline.cluster.write.Portion;
import io.cutline.core.CutlineException;
import io.cutline.core.access.Right;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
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
import java.util.stream.IntStream;

/** Sends one bulk's writes, all at once or a slice at a time. Each index gets a slice's writes in one call, and the calls run side by side. */
public final class BulkWrites {
    /** A document that shares its bit with another only shares that one's refusal. */
    private static final int ID_BITS = 1 << 18;

    private final ReroutingSender documents;
    private final WriteTargets targets;
    private final WriteRequest request;
    private final BulkRoom room;
    private final Predicate<String> mayCreate;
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

    BulkWrites(
            ReroutingSender documents,
            WriteTargets targets,
            WriteRequest request,
            BulkRoom room,
            Set<String> creating) {
        this.documents = documents;
        this.targets = targets;
        this.request = request;
        this.room = room;
        mayCreate = WriteTargets.creationsOf(creating);
    }

    /** From now on, a write that would keep later slices waiting for its new field is {@link WriteOutcome.PutOff}. */
    public void putOffSlowWrites(long memoryBytes) {
        int bytesEach = 4;
        putOff = Optional.of(Suppliers.memoize(
                () -> BloomFilter.create(Funnels.unencodedCharsFunnel(), memoryBytes / bytesEach, 1e-6)));
    }

    /** Says whether any may have been. Only those are to be sent from now on. */
    public boolean stopPuttingOff() {
        putOff = Optional.empty();
        return byIndex.values().stream().anyMatch(part -> part.hasPutOff);
    }

    /** Returns once each has its outcome. Those are given in order, and must be read before the next slice is sent. */
    public Iterator<WriteOutcome> send(List<NamedWrite> items) {
        Set<Part> used = new LinkedHashSet<>();
        items.forEach(item -> used.add(parts.computeIfAbsent(item.name(), this::partFor)));
        deal(items);
        try (room) {
            if (!begun) {
                room.awaitTurn();
                begun = true;
            }
            used.forEach(Part::send);
        }
        used.forEach(Part::await);
        return Iterators.transform(
                items.iterator(), item -> parts.get(item.name()).nextOutcome());
    }

    /** One name of an index may fail while another works. No write may pass such a failed one, whose second try would undo it. */
    private void deal(List<NamedWrite> items) {
        Map<String, WriteResult> failures = new HashMap<>();
        unresolvedNames.forEach(
                (name, failure) -> failures.put(targets.documents().likelyTarget(name), failure));
        for (NamedWrite item : items) {
            Write write = item.write();
            Part part = parts.get(item.name());
            if (unresolvedNames.containsKey(item.name())) {
                unresolvedIds.set(bitOf(write));
            } else if (!failures.isEmpty() && unresolvedIds.get(bitOf(write))) {
                part.index
                        .map(index -> failures.get(index.name()))
                        .ifPresent(failure -> part.unsent.put(part.writes.size(), failure));
            }
            part.add(request.inItsRound(write));
        }
    }

    private static int bitOf(Write write) {
        return Math.floorMod(write.id().hashCode(), ID_BITS);
    }

    public boolean hasErrors() {
        return errors;
    }

    /** How many writes are worth sending again. */
    public long refused() {
        return refused;
    }

    public List<IndexInfo> indices() {
        return byIndex.values().stream()
                .flatMap(part -> part.index.stream())
                .map(targets.documents().rerouting()::holderFor)
                .toList();
    }

    /** An index and its aliases share a part, so that the writes to one document stay in order. */
    private Part partFor(String name) {
        Part part = new Part(name);
        try {
            part.index = Optional.of(targets.resolve(request, name, mayCreate));
            return byIndex.computeIfAbsent(part.index.get().line(), _ -> part);
        } catch (CutlineException | CompletionException e) {
            part.unresolved = e;
            WriteResult failure = PendingWrites.failed(1, e).getFirst();
            if (failure.invitesResend()) {
                unresolvedNames.put(name, failure);
            }
            return part;
        }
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
                Portion portion = room.portionOf(name);
                var pending = new PendingWrites(resolved, sent, (to, some) -> documents.write(to, some, portion));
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

        WriteOutcome nextOutcome() {
            WriteResult result = unreported.remove();
            if (putOff.isPresent() && PendingWrites.PUT_OFF.equals(result)) {
                return new WriteOutcome.PutOff();
            }
            return index.isPresent()
                    ? documents.outcomeOf(result, index.get())
                    : new WriteOutcome.NoIndex((WriteResult.Failed) result);
        }
    }
}
