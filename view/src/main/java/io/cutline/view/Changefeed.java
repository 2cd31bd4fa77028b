package io.cutline.view;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.rpc.Scheduler;
import io.cutline.view.operator.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The recent changes to one index, fetched once for all the answers on this node. Thread-safe.
 *
 * <p>It is a set of deltas, each from one cut to another. Any chain of them between two cuts adds up to the same, so a gap or an
 * overlap costs only another fetch. Deltas are fetched side by side, or it would fall behind for good whenever a fetch took
 * longer than the time between cuts.
 */
final class Changefeed {
    /** A column is fetched, and a query counts as sharing the cost, until it has not been asked for in this long. */
    private static final long WANTED_NANOS = Duration.ofSeconds(15).toNanos();

    interface Source {
        /** Gives the rows of a scan of changes. */
        List<Batch> fetch(Numbers from, Numbers to, List<Column> columns);
    }

    private static final class Delta {
        final Numbers from;
        final Numbers to;
        final List<Column> columns;
        final CompletableFuture<Changes> changes = new CompletableFuture<>();
        long bytes;

        Delta(Numbers from, Numbers to, List<Column> columns) {
            this.from = from;
            this.to = to;
            this.columns = columns;
        }

        boolean serves(Numbers start, Numbers limit, List<Column> needed) {
            return from.isSame(start)
                    && limit.contains(to)
                    && columns.containsAll(needed)
                    && !changes.isCompletedExceptionally();
        }
    }

    private final Scheduler clock;
    private final BooleanSupplier hasRoom;

    /** By the writes before each. */
    private final NavigableMap<Long, Delta> deltas = new TreeMap<>();

    private final Map<Column, Long> wantedNanos = new HashMap<>();
    private final Map<ViewEntry, Long> askedNanos = new HashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    Changefeed(Scheduler clock, BooleanSupplier hasRoom) {
        this.clock = clock;
        this.hasRoom = hasRoom;
    }

    synchronized void noteAsker(ViewEntry entry) {
        askedNanos.put(entry, clock.nanoTime());
    }

    synchronized int askers() {
        return askedNanos.size();
    }

    long sizeInBytes() {
        return bytes.get();
    }

    /** The changes that lead from one cut to the other, which may be the earlier. */
    List<Changes> between(Numbers from, Numbers to, List<Column> columns, Source source) {
        if (to.contains(from)) {
            return forwards(from, to, columns, source);
        }
        if (!from.contains(to)) {
            throw new IllegalArgumentException("neither cut contains the other");
        }
        return forwards(to, from, columns, source).stream().map(Changes::undone).toList();
    }

    private List<Changes> forwards(Numbers from, Numbers to, List<Column> columns, Source source) {
        List<Delta> missing = new ArrayList<>();
        List<Delta> chain = chain(from, to, columns, missing);
        missing.forEach(delta -> fetch(delta, source));
        return chain.stream()
                .map(delta -> CpuScheduler.await(delta.changes)
                        .columns(columns.stream().map(delta.columns::indexOf).toList()))
                .toList();
    }

    /** Others will wait for the deltas that this adds to {@code missing}, so the caller must fetch them. */
    private synchronized List<Delta> chain(Numbers from, Numbers to, List<Column> columns, List<Delta> missing) {
        columns.forEach(column -> wantedNanos.put(column, clock.nanoTime()));
        List<Delta> chain = new ArrayList<>();
        for (Numbers at = from; !at.isSame(to); at = chain.getLast().to) {
            Delta known = deltas.get(at.writes());
            if (known == null || !known.serves(at, to, columns)) {
                missing.add(begin(at, to));
            }
            chain.add(deltas.get(at.writes()));
        }
        return chain;
    }

    /** It ends where the next known delta begins, if that is not too far. */
    private Delta begin(Numbers from, Numbers limit) {
        Numbers to = Optional.ofNullable(deltas.higherEntry(from.writes()))
                .map(next -> next.getValue().from)
                .filter(next -> next.contains(from) && limit.contains(next))
                .orElse(limit);
        Delta delta = new Delta(from, to, List.copyOf(wantedNanos.keySet()));
        drop(from.writes());
        deltas.put(from.writes(), delta);
        return delta;
    }

    private void fetch(Delta delta, Source source) {
        try {
            List<Type> types = Stream.concat(delta.columns.stream().map(Column::type), Stream.of(Type.BIGINT))
                    .toList();
            Batch rows = Batch.concat(types, source.fetch(delta.from, delta.to, delta.columns));
            charge(delta, 16L * delta.to.seqNos().length + rows.sizeInBytes());
            delta.changes.complete(Changes.ofWeighted(rows));
        } catch (RuntimeException | Error e) {
            delta.changes.completeExceptionally(e);
        }
    }

    private synchronized void charge(Delta delta, long size) {
        if (delta.equals(deltas.get(delta.from.writes()))) {
            delta.bytes = size;
            bytes.addAndGet(size);
        }
        while (!deltas.isEmpty() && !hasRoom.getAsBoolean()) {
            drop(deltas.firstKey());
        }
    }

    /**
     * Drops what answers at these numbers cannot need.
     *
     * @return the oldest numbers from which one of them would have to fetch, if there are any
     */
    synchronized Optional<Numbers> trimFor(List<Numbers> followers) {
        long now = clock.nanoTime();
        wantedNanos.values().removeIf(nanos -> now - nanos > WANTED_NANOS);
        askedNanos.values().removeIf(nanos -> now - nanos > WANTED_NANOS);
        long oldest = followers.stream().mapToLong(Numbers::writes).min().orElse(Long.MAX_VALUE);
        List.copyOf(deltas.headMap(oldest).keySet()).forEach(this::drop);
        return Stream.concat(followers.stream(), deltas.values().stream().map(delta -> delta.to))
                .filter(numbers -> !deltas.containsKey(numbers.writes()))
                .min(Comparator.comparingLong(Numbers::writes));
    }

    private void drop(long writesBefore) {
        Delta dropped = deltas.remove(writesBefore);
        bytes.addAndGet(dropped == null ? 0 : -dropped.bytes);
    }
}
