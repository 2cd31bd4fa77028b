package io.cutline.shard.column;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The cached columns that lie in native memory, which they share with join indices. What is dropped is free once the collector has run. Thread-safe. */
public final class OffHeapColumns {
    private static final int TICKS_VACATED = 60;

    private final OffHeapCache memory;
    private final Collection<CachedColumn> all;
    private final LongSupplier tick;
    private volatile long vacatedAtTick = -TICKS_VACATED;

    /** @param all a live view, of those on the heap too */
    OffHeapColumns(OffHeapCache memory, Collection<CachedColumn> all, LongSupplier tick) {
        this.memory = memory;
        this.all = all;
        this.tick = tick;
    }

    /** With what waits for the collector. */
    long bytes() {
        return memory.bytes();
    }

    boolean hasRoomFor(long bytes) {
        return memory.hasRoomFor(bytes);
    }

    /** Moves a column here, if it fits. */
    void take(CachedColumn column) {
        column.moveOffHeap(memory);
    }

    /** Columns leave so much free. */
    public void leave(long bytes) {
        memory.leave(bytes);
    }

    /** Whether they take native memory that a join index could have. */
    public boolean exceedGuarantee() {
        return memory.exceedsGuarantee();
    }

    /**
     * Drops about so many bytes, the least wanted first, if they take more than their guarantee. It takes none in for a while, since a
     * join index needs the room more. False if it dropped none.
     */
    public boolean vacate(long bytes) {
        List<CachedColumn> outside = leastWantedFirst(_ -> true);
        if (outside.isEmpty() || !exceedGuarantee()) {
            return false;
        }
        vacatedAtTick = tick.getAsLong();
        memory.giveWay(true);
        long freed = 0;
        for (var next = outside.iterator(); freed < bytes && next.hasNext(); ) {
            CachedColumn column = next.next();
            freed += column.offHeapBytes();
            column.evict();
        }
        return true;
    }

    /** Says that the build for which it {@linkplain #vacate vacated} has ended. */
    public void endVacancy() {
        vacatedAtTick = -TICKS_VACATED;
    }

    /** About once a second. */
    void advance() {
        memory.giveWay(tick.getAsLong() - vacatedAtTick < TICKS_VACATED);
    }

    /** Drops those that are not in use. False if there were none. */
    public boolean dropIdle() {
        List<CachedColumn> idle = leastWantedFirst(column -> column.use.isIdle());
        idle.forEach(CachedColumn::evict);
        return !idle.isEmpty();
    }

    /** What the columns in use would take beyond their guarantee, if a join index drove them all from the heap. */
    public long bytesInUse() {
        long bytes = all.stream()
                .filter(column -> !column.use.isIdle())
                .mapToLong(column -> column.offHeapBytes() + column.bytes())
                .sum();
        return Math.max(0, bytes - memory.guaranteedBytes());
    }

    /** Has postings give way to so many bytes of codes that scans will build again. What waits for the collector counts as free. */
    void makeRoomForCodes(long bytes) {
        long lacking = bytes
                - bytes()
                + all.stream().mapToLong(CachedColumn::offHeapBytes).sum();
        for (var next = leastWantedFirst(CachedColumn::hasPostings).iterator(); lacking > 0 && next.hasNext(); ) {
            CachedColumn column = next.next();
            long before = column.offHeapBytes();
            column.unlessBuilding(column::losePostings);
            lacking -= before - column.offHeapBytes();
        }
    }

    private List<CachedColumn> leastWantedFirst(Predicate<CachedColumn> among) {
        record Use(CachedColumn column, long idleness, boolean isDispensable) {}
        return all.stream()
                .filter(column -> column.isOffHeap() && among.test(column))
                .map(column -> new Use(column, column.idleness(), column.isDispensable()))
                .sorted(Comparator.comparing(Use::isDispensable)
                        .thenComparingLong(Use::idleness)
                        .reversed())
                .map(Use::column)
                .toList();
    }
}
