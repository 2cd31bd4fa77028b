package io.cutline.shard.column;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** How scans have used one {@link CachedColumn}, and what it has cost them to do without its arrays. Thread-safe, and only a guide. */
final class ColumnUse {
    /** A column that a scan has used within so many ticks is in use. */
    private static final int TICKS_IN_USE = 60;

    /** Sorting a column costs about as much as scanning it so many times. */
    private static final int SCANS_PER_SORT = 8;

    /** Reading one scattered row from its file costs about as much as building the codes of this many, since its block must be decoded. */
    private static final int ROWS_BUILT_PER_READ = 32;

    /** Keywords that are read one by one get their codes once that would have paid within so many ticks. */
    private static final int TICKS_TO_REPAY = 3600;

    private final ColumnCache cache;
    private final AtomicInteger pins = new AtomicInteger();
    private volatile long usedAtTick;
    private volatile long postingsUsedAtTick;

    /** When a scan last used it that would not have done as well by its file. */
    private volatile long neededAtTick = -TICKS_IN_USE - 1;

    /** Unlike a use, building it ahead of need does not count. */
    private volatile long scannedAtTick = Long.MIN_VALUE;

    private final AtomicLong singleReads = new AtomicLong();
    private volatile long countedSinceTick;
    private final AtomicLong readsInTick = new AtomicLong();
    private volatile long readAtTick;
    private final AtomicLong avoidableRows = new AtomicLong();

    ColumnUse(ColumnCache cache) {
        this.cache = cache;
    }

    void pin() {
        pins.incrementAndGet();
    }

    void unpin() {
        pins.decrementAndGet();
    }

    boolean isPinned() {
        return pins.get() > 0;
    }

    void noteUse() {
        if (usedAtTick != cache.tick()) {
            usedAtTick = cache.tick();
        }
    }

    void noteNeed() {
        noteUse();
        if (neededAtTick != cache.tick()) {
            neededAtTick = cache.tick();
        }
    }

    void noteScan() {
        if (scannedAtTick != cache.tick()) {
            scannedAtTick = cache.tick();
        }
    }

    void noteLookUp() {
        noteNeed();
        if (postingsUsedAtTick != cache.tick()) {
            postingsUsedAtTick = cache.tick();
        }
    }

    long usedAtTick() {
        return usedAtTick;
    }

    long postingsUsedAtTick() {
        return postingsUsedAtTick;
    }

    long scannedAtTick() {
        return scannedAtTick;
    }

    boolean isIdle() {
        return cache.tick() - usedAtTick > TICKS_IN_USE;
    }

    boolean isNeeded() {
        return cache.tick() - neededAtTick <= TICKS_IN_USE;
    }

    /** Counts reads of scattered rows, and says whether they have come to what a build costs. The count then starts again. */
    boolean hasPaid(int reads, int rows) {
        if (cache.tick() - countedSinceTick > TICKS_TO_REPAY) {
            countedSinceTick = cache.tick();
            singleReads.set(0);
        }
        long paid = singleReads.addAndGet(reads);
        return ROWS_BUILT_PER_READ * paid >= rows && singleReads.compareAndSet(paid, 0);
    }

    /** For rows that were read from the file for lack of room. */
    void noteFileReads(int reads) {
        if (readAtTick != cache.tick()) {
            readAtTick = cache.tick();
            readsInTick.set(0);
        }
        readsInTick.addAndGet(reads);
    }

    /** Whether those of one tick have cost more than a build. The count then starts again. */
    boolean takeCostlyFileReads(int rows) {
        long reads = readsInTick.get();
        return ROWS_BUILT_PER_READ * reads >= rows && readsInTick.compareAndSet(reads, 0);
    }

    void noteAvoidable(long rows) {
        avoidableRows.addAndGet(rows);
    }

    void forgetAvoidable() {
        avoidableRows.set(0);
    }

    boolean wouldRepaySort(int rows) {
        return avoidableRows.get() >= (long) SCANS_PER_SORT * rows;
    }
}
