package io.cutline.shard.store;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.part.Memtable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of all a node's memtables, and how urgently each should be flushed. They are flushed sooner while the pool is short. */
final class MemtableMemory {
    enum Pressure {
        NONE,
        FLUSH_SOON,
        FLUSH_NOW
    }

    private final Limits limits;
    private final ChildPool pool;
    private final AtomicInteger shards = new AtomicInteger();
    private final AtomicLong flushedBytes = new AtomicLong();

    MemtableMemory(Limits limits) {
        this.limits = limits;
        pool = limits.pool().child(MemoryUse.MEMTABLES);
    }

    /** Notes that one shard's memtables changed in size. */
    void resize(long oldBytes, long newBytes) {
        pool.record(newBytes - oldBytes);
        shards.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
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

    Pressure pressureOn(long shardBytes) {
        double fill = fill(shardBytes);
        // Many writers that each stay below the average could outrun the flushes of the rest.
        boolean overrun = shardBytes > 0 && pool.usedBytes() > pool.limitBytes() / 4 * 5;
        if (fill > 1 || overrun) {
            return Pressure.FLUSH_NOW;
        }
        return fill > 0.5 ? Pressure.FLUSH_SOON : Pressure.NONE;
    }

    /** How near a shard of this size is to having its writer wait for a flush, which it does above 1. */
    double fill(long shardBytes) {
        long total = pool.usedBytes();
        // Flushing the small ones would make many tiny segments and free little.
        long blamed = shardBytes * shards.get() >= total ? total : 0;
        return Math.max(shardBytes / (2.0 * limits.oneMemtableBytes()), (double) blamed / pool.allowanceBytes());
    }
}
