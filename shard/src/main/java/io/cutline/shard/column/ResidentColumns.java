package io.cutline.shard.column;

import io.cutline.core.memory.ChildPool;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The columns that a {@link ColumnCache} holds, and which of them go when the heap is short. Thread-safe.
 *
 * <p>They leave the heap if they can. Then go those that are idle or of which scans read few rows, then postings, and last the codes
 * that scans cannot do without. The first two kinds come back only into room that is spare, so a lasting shortage builds them no more.
 * A {@linkplain ColumnPins pinned} column stays, since to drop it would free nothing.
 */
final class ResidentColumns {
    /** A shortage lasts for so long after a large segment that scans were reading has lacked room. */
    private static final int TICKS_OF_SHORTAGE = 15;

    private static final int KEPT_SHARE = 8;

    /** A few columns of the largest segments. */
    private static final long USUAL_IN_USE_BYTES = 64 << 20;

    private final ColumnCache cache;
    private final ChildPool heap;
    private final Set<CachedColumn> columns;
    private final AtomicLong bytes = new AtomicLong();

    /** Columns that scans are in the middle of stay up to this size, or each page would build them again. */
    private final long inUseBytes;

    private final ReentrantLock trimming = new ReentrantLock();

    /** Dictionaries grow a word at a time, and the pool is told in {@link #trimFrom}, under {@link #trimming}. */
    private long recordedDictionaryBytes;

    /** Under {@link #trimming}. */
    private Stuck stuckMoving = Stuck.NEVER;

    private volatile Stuck stuckRevoking = Stuck.NEVER;
    private volatile boolean hasLargeJoinIndex;
    private volatile long shortAtTick = -TICKS_OF_SHORTAGE;
    private volatile long lostCodesAtTick = -TICKS_OF_SHORTAGE;

    /** When a pass over all columns last fell short of its goal, and at what size. */
    private record Stuck(long tick, long bytes) {
        static final Stuck NEVER = new Stuck(-1, 0);
    }

    /** @param nodeBudgetBytes that of the node's first cache */
    ResidentColumns(ColumnCache cache, ChildPool heap, Set<CachedColumn> columns, long nodeBudgetBytes) {
        this.cache = cache;
        this.heap = heap;
        this.columns = columns;
        inUseBytes =
                Math.clamp(USUAL_IN_USE_BYTES, nodeBudgetBytes / KEPT_SHARE, nodeBudgetBytes / ColumnCache.SPARE_SHARE);
    }

    Stream<CachedColumn> stream() {
        return columns.stream();
    }

    /** What they take of the heap. */
    long bytes() {
        return bytes.get();
    }

    void noteJoinIndices(boolean anyLarge) {
        hasLargeJoinIndex = anyLarge;
    }

    void recharge(CachedColumn column, long oldBytes, long newBytes) {
        bytes.addAndGet(newBytes - oldBytes);
        heap.record(newBytes - oldBytes);
        if (newBytes == 0) {
            columns.remove(column);
        } else if (oldBytes == 0) {
            columns.add(column);
        }
    }

    /** The arrays of a large segment leave the heap at once, if a large join index needs that. */
    void place(CachedColumn column) {
        if (hasLargeJoinIndex) {
            cache.offHeap().take(column);
        }
    }

    boolean isShort() {
        return cache.tick() - shortAtTick < TICKS_OF_SHORTAGE;
    }

    void noteShortage() {
        if (!cache.isAside() && shortAtTick != cache.tick()) {
            shortAtTick = cache.tick();
        }
    }

    /** Whether it could keep so much more with no column in use giving way, now or at the next small change. */
    boolean hasSpareRoom(long moreBytes) {
        return cache.tick() - lostCodesAtTick >= TICKS_OF_SHORTAGE
                && (cache.offHeap().hasRoomFor(moreBytes)
                        || cache.bytes() + moreBytes < heap.allowanceBytes() / 4 * 3
                        || bytes() + moreBytes < keptBytes() / 4 * 3);
    }

    /** What scans lack has the room of what they hardly need. About once a second. */
    void relieveShortage() {
        if (isShort()) {
            cache.offHeap().dropIdle();
            stream()
                    .filter(column -> column.isLarge() && column.isDispensable() && !column.use.isPinned())
                    .toList()
                    .forEach(column -> column.unlessBuilding(column::lose));
        }
    }

    /** Columns go to the off-heap cache, and are dropped only if that is not enough, since to build one again takes far longer. */
    void trimFrom(long mostBytes, long allowance) {
        if (!trimming.tryLock()) {
            return;
        }
        try {
            if (cache.isAside() && cache.bytes() > allowance) {
                spareColumns(allowance);
            }
            long dictionaryBytes = cache.dictionaryBytes();
            heap.record(dictionaryBytes - recordedDictionaryBytes);
            recordedDictionaryBytes = dictionaryBytes;
            if (cache.bytes() > mostBytes && bytes() > keptBytes() / 2 && !isStill(stuckMoving)) {
                shrinkTo(mostBytes - allowance / 16, cache.offHeap()::take);
                stuckMoving = stuckIfAbove(allowance);
            }
            if (cache.bytes() > allowance && !areFew()) {
                evictTo(allowance - allowance / 16);
            }
        } finally {
            trimming.unlock();
        }
        heap.makeRoom(0);
    }

    /** A large join index can hold it there for good. To sort all columns for each small build or charge would then free nothing. */
    private Stuck stuckIfAbove(long goalBytes) {
        return hasLargeJoinIndex && cache.bytes() > goalBytes ? new Stuck(cache.tick(), cache.bytes()) : Stuck.NEVER;
    }

    private boolean isStill(Stuck stuck) {
        return stuck.tick() == cache.tick() && cache.bytes() < stuck.bytes() + cache.budgetBytes() / 64;
    }

    private void evictTo(long goalBytes) {
        if (cache.isAside()) {
            shrinkTo(goalBytes, column -> {
                if (column.isInUse()) {
                    column.side().shedSpellings();
                } else {
                    column.evict();
                }
            });
        }
        shrinkInOrder(goalBytes, (_, change) -> change.run());
    }

    /** Dictionaries stay, and so do the small columns of memtables: every scan needs them, and a query can spill instead. */
    void revoke(long wantedBytes) {
        if (!isStill(stuckRevoking)) {
            long goalBytes = cache.bytes() - wantedBytes;
            long withSlack = goalBytes - cache.budgetBytes() / 64;
            shrinkTo(
                    withSlack,
                    column -> column.unlessBuilding(() -> cache.offHeap().take(column)));
            shrinkInOrder(withSlack, CachedColumn::unlessBuilding);
            stuckRevoking = stuckIfAbove(goalBytes);
        }
    }

    /** @param apply makes a change to a column, or leaves it out */
    private void shrinkInOrder(long goalBytes, BiConsumer<CachedColumn, Runnable> apply) {
        shrinkTo(goalBytes, column -> {
            if (mayEvict(column) && column.isDispensable()) {
                apply.accept(column, column::lose);
            }
        });
        // Scans do without postings at a tenth of what it costs to build codes again.
        shrinkTo(goalBytes, column -> {
            if (mayEvict(column) && column.isLarge() && column.hasPostings()) {
                noteLoss(column);
                apply.accept(column, column::losePostings);
            }
        });
        long before = cache.bytes();
        shrinkTo(goalBytes, column -> {
            if (mayEvict(column)) {
                noteLoss(column);
                lostCodesAtTick = column.isMidScan() ? cache.tick() : lostCodesAtTick;
                apply.accept(column, column::lose);
            }
        });
        if (isShort() && cache.bytes() < before) {
            cache.offHeap().makeRoomForCodes(before - cache.bytes());
        }
        if (cache.bytes() > heap.allowanceBytes() && pinnedBytes() > inUseBytes) {
            noteShortage();
        }
    }

    private long pinnedBytes() {
        return stream()
                .filter(column -> column.use.isPinned())
                .mapToLong(CachedColumn::bytes)
                .sum();
    }

    private void noteLoss(CachedColumn column) {
        if (column.isMidScan()) {
            noteShortage();
        }
    }

    private boolean mayEvict(CachedColumn column) {
        // Beside a large join index the heap is often short, and a column that has left it would free next to none.
        return !areFew()
                && !column.use.isPinned()
                && !(column.isMidScan() && bytes() <= inUseBytes)
                && !(hasLargeJoinIndex && column.offHeapBytes() / KEPT_SHARE > column.bytes());
    }

    /** Frees what does a small cache least good for its size. */
    private void spareColumns(long allowance) {
        stream()
                .filter(column -> !column.isInUse())
                .forEach(column -> column.side().shedSpellings());
        if (cache.bytes() > allowance && cache.dictionaryBytes() > allowance / KEPT_SHARE) {
            cache.hashLargestDictionary();
        }
    }

    /** Where a large join index fills the heap, dropping the last columns would free little, and every scan would build them again. */
    private boolean areFew() {
        return bytes() < keptBytes();
    }

    private long keptBytes() {
        return hasLargeJoinIndex ? cache.budgetBytes() / KEPT_SHARE : 0;
    }

    private void shrinkTo(long goalBytes, Consumer<CachedColumn> shrink) {
        if (cache.bytes() > goalBytes) {
            for (var next = leastWantedFirst().iterator(); cache.bytes() > goalBytes && next.hasNext(); ) {
                shrink.accept(next.next());
            }
        }
    }

    /** Those unused for longest, and of those the largest. */
    private List<CachedColumn> leastWantedFirst() {
        record Use(CachedColumn column, long idle, long bytes) {}
        return stream()
                .map(column -> new Use(column, column.idleness(), column.bytes()))
                .sorted(Comparator.comparingLong(Use::idle)
                        .thenComparingLong(Use::bytes)
                        .reversed())
                .map(Use::column)
                .toList();
    }
}
