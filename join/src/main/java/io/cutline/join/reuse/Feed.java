package io.cutline.join.reuse;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.rpc.Scheduler;
import io.cutline.join.view.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The recent changes to one index, fetched once for all the answers on this node. Thread-safe.
 *
 * <p>It is a set of stretches, each from one cut to another. Any chain of them between two cuts adds up to the same, so a gap or an
 * overlap costs only another fetch.
 */
final class Feed {
    /** A column is fetched, and a query counts as sharing the cost, until it has not been asked for in this long. */
    private static final long WANTED_NANOS = Duration.ofSeconds(15).toNanos();

    interface Source {
        /** Gives the rows of a scan of changes. */
        List<Batch> fetch(Numbers from, Numbers to, List<Column> columns);
    }

    private record Stretch(Numbers from, Numbers to, List<Column> columns, List<Changes> pieces, long bytes) {
        boolean serves(Numbers start, Numbers limit, List<Column> needed) {
            return from.isSame(start) && limit.contains(to) && columns.containsAll(needed);
        }
    }

    private final Scheduler clock;
    private final BooleanSupplier hasRoom;

    /** By the writes before each. */
    private final ConcurrentSkipListMap<Long, Stretch> stretches = new ConcurrentSkipListMap<>();

    private final Map<Column, Long> wantedNanos = new ConcurrentHashMap<>();
    private final Map<Entry, Long> askedNanos = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    Feed(Scheduler clock, BooleanSupplier hasRoom) {
        this.clock = clock;
        this.hasRoom = hasRoom;
    }

    void noteAsker(Entry entry) {
        askedNanos.put(entry, clock.nanoTime());
    }

    int askers() {
        return askedNanos.size();
    }

    long sizeInBytes() {
        return bytes.get();
    }

    /** @param to contains {@code from} */
    List<Changes> between(Numbers from, Numbers to, List<Column> columns, Source source) {
        columns.forEach(column -> wantedNanos.put(column, clock.nanoTime()));
        List<Changes> pieces = new ArrayList<>();
        for (Numbers at = from; !at.isSame(to); ) {
            Stretch stretch = stretches.get(at.writes());
            if (stretch == null || !stretch.serves(at, to, columns)) {
                stretch = fetch(at, to, columns, source);
            }
            List<Integer> positions =
                    columns.stream().map(stretch.columns()::indexOf).toList();
            stretch.pieces().forEach(piece -> pieces.add(piece.columns(positions)));
            at = stretch.to();
        }
        return pieces;
    }

    /** One at a time, since those who wait mostly want the same. It stops where a known stretch begins. */
    private synchronized Stretch fetch(Numbers from, Numbers limit, List<Column> needed, Source source) {
        Stretch known = stretches.get(from.writes());
        if (known != null && known.serves(from, limit, needed)) {
            return known;
        }
        Numbers to = Optional.ofNullable(stretches.higherEntry(from.writes()))
                .map(next -> next.getValue().from())
                .filter(next -> next.contains(from) && limit.contains(next))
                .orElse(limit);
        List<Column> columns = Stream.concat(needed.stream(), wantedNanos.keySet().stream())
                .distinct()
                .toList();
        List<Batch> rows = source.fetch(from, to, columns);
        Stretch stretch = new Stretch(
                from,
                to,
                columns,
                rows.stream().map(Changes::ofWeighted).toList(),
                16L * to.seqNos().length
                        + rows.stream().mapToLong(Batch::sizeInBytes).sum());
        bytes.addAndGet(stretch.bytes());
        drop(from.writes());
        stretches.put(from.writes(), stretch);
        stretches.keySet().stream().takeWhile(_ -> !hasRoom.getAsBoolean()).forEach(this::drop);
        return stretch;
    }

    /**
     * Drops what answers at these numbers cannot need.
     *
     * @return the oldest numbers from which one of them would have to fetch, if there are any
     */
    Optional<Numbers> trimFor(List<Numbers> followers) {
        long now = clock.nanoTime();
        wantedNanos.values().removeIf(nanos -> now - nanos > WANTED_NANOS);
        askedNanos.values().removeIf(nanos -> now - nanos > WANTED_NANOS);
        long oldest = followers.stream().mapToLong(Numbers::writes).min().orElse(Long.MAX_VALUE);
        stretches.headMap(oldest).keySet().forEach(this::drop);
        return Stream.concat(followers.stream(), stretches.values().stream().map(Stretch::to))
                .filter(numbers -> !stretches.containsKey(numbers.writes()))
                .min(Comparator.comparingLong(Numbers::writes));
    }

    private void drop(long writesBefore) {
        Stretch dropped = stretches.remove(writesBefore);
        bytes.addAndGet(dropped == null ? 0 : -dropped.bytes());
    }
}
