package io.cutline.shard.store;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.part.Memtable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of all a node's memtables, and how urgently each should be flushed. They are flushed sooner while the pool is short.
 *
 * <p>Memtables may overrun their limit by a quarter, and that quarter is the share of wide documents. Those take long to flush, so
 * only their own writers wait for it.
 */
final class MemtableMemory {
    enum Pressure {
        NONE,
        FLUSH_SOON,
        FLUSH_NOW
    }

    /** What one shard's memtables take, and how much of that is wide documents. */
    record Held(long bytes, long wideBytes) {
        static final Held NOTHING = new Held(0, 0);
    }

    private final Limits limits;
    private final ChildPool pool;
    private final AtomicInteger shards = new AtomicInteger();
    private final AtomicLong flushedBytes = new AtomicLong();
    private final long wideShareBytes;
    private final WideShare wide;

    MemtableMemory(Limits limits) {
        this.limits = limits;
        pool = limits.pool().child(MemoryUse.MEMTABLES);
        wideShareBytes = pool.limitBytes() / 4;
        wide = new WideShare(wideShareBytes, limits.oneMemtableBytes());
    }

    /** Notes that one shard's memtables changed in size. */
    void resize(Held before, Held now) {
        // Whichever way they change, wide documents are never taken for ordinary ones in between.
        long mostWide = Math.max(before.wideBytes(), now.wideBytes());
        wide.resize(before.wideBytes(), mostWide);
        pool.record(now.bytes() - before.bytes());
        wide.resize(mostWide, now.wideBytes());
        shards.addAndGet(Long.signum(now.bytes()) - Long.signum(before.bytes()));
    }

    WideShare wide() {
        return wide;
    }

    /**
     * Notes that a memtable has been flushed. It is charged no longer, though scans may still hold it. They may do so until half the
     * limit has been flushed after it, which bounds all such memtables together.
     */
    void retire(Memtable memtable) {
        memtable.columns().release();
        long dueAtBytes = flushedBytes.addAndGet(memtable.bytes()) + pool.limitBytes() / 2;
        memtable.fallDueWhen(() -> flushedBytes.get() > dueAtBytes);
    }

    /** @param addedWideBytes of wide documents, by the entry that the shard has just applied, unless that was given room */
    Pressure pressureOn(Held shard, long addedWideBytes) {
        double fill = fill(shard);
        long allWide = wide.heldBytes();
        boolean tookShare = addedWideBytes > 0 && !wide.isInReserve(shard.wideBytes());
        // One entry may pass the share, or a document that is wider than that would never fit.
        long excess = tookShare ? wide.excessBytes() : 0;
        // Many writers that each stay below the average could outrun the flushes of the rest.
        long counted = pool.usedBytes() - Math.max(0, allWide - wideShareBytes) + excess;
        boolean overrun = shard.bytes() > 0 && counted > pool.limitBytes() + wideShareBytes;
        if (fill > 1 || overrun || excess > addedWideBytes) {
            return Pressure.FLUSH_NOW;
        }
        return fill > 0.5 || (shard.wideBytes() > 0 && allWide > wideShareBytes / 2)
                ? Pressure.FLUSH_SOON
                : Pressure.NONE;
    }

    /** Whether no memtable is flushed for the sake of the others. */
    boolean hasRoom() {
        return 2 * pool.usedBytes() <= pool.allowanceBytes();
    }

    /** How near a shard is to having its writer wait for a flush, which it does above 1. */
    double fill(Held shard) {
        long ordinary = pool.usedBytes() - wide.heldBytes();
        // Flushing the small ones would make many tiny segments and free little.
        long blamed = (shard.bytes() - shard.wideBytes()) * shards.get() >= ordinary ? ordinary : 0;
        return Math.max(shard.bytes() / (2.0 * limits.oneMemtableBytes()), (double) blamed / pool.allowanceBytes());
    }
}
