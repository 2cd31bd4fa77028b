package io.cutline.shard.store;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryUse;
import java.util.concurrent.atomic.AtomicInteger;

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

    MemtableMemory(Limits limits) {
        this.limits = limits;
        pool = limits.pool().child(MemoryUse.MEMTABLES);
    }

    /** Notes that one shard's memtables changed in size. */
    void resize(long oldBytes, long newBytes) {
        pool.record(newBytes - oldBytes);
        shards.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
    }

    Pressure pressureOn(long shardBytes) {
        long total = pool.usedBytes();
        long allowance = pool.allowanceBytes();
        // Flushing the small ones would make many tiny segments and free little.
        long blamed = shardBytes * shards.get() >= total ? total : 0;
        // But many writers that each stay below the average could outrun the flushes of the rest.
        boolean overrun = shardBytes > 0 && total > pool.limitBytes() / 4 * 5;
        if (shardBytes > 2 * limits.oneMemtableBytes() || blamed > allowance || overrun) {
            return Pressure.FLUSH_NOW;
        }
        return shardBytes > limits.oneMemtableBytes() || blamed > allowance / 2 ? Pressure.FLUSH_SOON : Pressure.NONE;
    }
}
