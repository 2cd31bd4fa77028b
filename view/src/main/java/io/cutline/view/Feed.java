package io.cutline.view;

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
 * <p>It is a set of stretches, each from one cut to another. Any chain of them between two cuts adds up to the same, so a gap or an
 * overlap costs only another fetch. Stretches are fetched side by side, or it would fall behind for good whenever a fetch took
 * longer than the time between cuts.
 */
final class Feed {
    /** A column is fetched, and a query counts as sharing the cost, until it has not been asked for in this long. */
    private static final long WANTED_NANOS = Duration.ofSeconds(15).toNanos();

    interface Source {
        /** Gives the rows of a scan of changes. */
        List<Batch> fetch(Numbers from, Numbers to, List<Column> columns);
    }

    private static final class Stretch {
        final Numbers from;
        final Numbers to;
        final List<Column> columns;
        final CompletableFuture<Changes> changes = new CompletableFuture<>();
        long bytes;

        Stretch(Numbers from, Numbers to, List<Column> columns) {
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
    private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

    private final Map<Column, Long> wantedNanos = new HashMap<>();
    private final Map<Entry, Long> askedNanos = new HashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    Feed(Scheduler clock, BooleanSupplier hasRoom) {
        this.clock = clock;
        this.hasRoom = hasRoom;
    }

    synchronized void noteAsker(Entry entry) {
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
        List<Stretch> missing = new ArrayList<>();
        List<Stretch> chain = chain(from, to, columns, missing);
        missing.forEach(stretch -> fetch(stretch, source));
        return chain.stream()
                .map(stretch -> stretch.changes
                        .join()
                        .columns(columns.stream().map(stretch.columns::indexOf).toList()))
                .toList();
    }

    /** Others will wait for the stretches that this adds to {@code missing}, so the caller must fetch them. */
    private synchronized List<Stretch> chain(Numbers from, Numbers to, List<Column> columns, List<Stretch> missing) {
        columns.forEach(column -> wantedNanos.put(column, clock.nanoTime()));
        List<Stretch> chain = new ArrayList<>();
        for (Numbers at = from; !at.isSame(to); at = chain.getLast().to) {
            Stretch known = stretches.get(at.writes());
            if (known == null || !known.serves(at, to, columns)) {
                missing.add(begin(at, to));
            }
            chain.add(stretches.get(at.writes()));
        }
        return chain;
    }

    /** It ends where the next known stretch begins, if that is not too far. */
    private Stretch begin(Numbers from, Numbers limit) {
        Numbers to = Optional.ofNullable(stretches.higherEntry(from.writes()))
                .map(next -> next.getValue().from)
                .filter(next -> next.contains(from) && limit.contains(next))
                .orElse(limit);
        Stretch stretch = new Stretch(from, to, List.copyOf(wantedNanos.keySet()));
        drop(from.writes());
        stretches.put(from.writes(), stretch);
        return stretch;
    }

    private void fetch(Stretch stretch, Source source) {
        try {
            List<Type> types = Stream.concat(stretch.columns.stream().map(Column::type), Stream.of(Type.BIGINT))
                    .toList();
            Batch rows = Batch.concat(types, source.fetch(stretch.from, stretch.to, stretch.columns));
            charge(stretch, 16L * stretch.to.seqNos().length + rows.sizeInBytes());
            stretch.changes.complete(Changes.ofWeighted(rows));
        } catch (RuntimeException | Error e) {
            stretch.changes.completeExceptionally(e);
        }
    }

    private synchronized void charge(Stretch stretch, long size) {
        if (stretch.equals(stretches.get(stretch.from.writes()))) {
            stretch.bytes = size;
            bytes.addAndGet(size);
        }
        while (!stretches.isEmpty() && !hasRoom.getAsBoolean()) {
            drop(stretches.firstKey());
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
        List.copyOf(stretches.headMap(oldest).keySet()).forEach(this::drop);
        return Stream.concat(followers.stream(), stretches.values().stream().map(stretch -> stretch.to))
                .filter(numbers -> !stretches.containsKey(numbers.writes()))
                .min(Comparator.comparingLong(Numbers::writes));
    }

    private void drop(long writesBefore) {
        Stretch dropped = stretches.remove(writesBefore);
        bytes.addAndGet(dropped == null ? 0 : -dropped.bytes);
    }
}
