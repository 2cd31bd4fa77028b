package io.cutline.shard.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of all a node's memtables, and how urgently each should be flushed. */
final class MemtableMemory {
    enum Pressure {
        NONE,
        FLUSH_SOON,
        FLUSH_NOW
    }

    private final Limits limits;
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicInteger shards = new AtomicInteger();

    MemtableMemory(Limits limits) {
        this.limits = limits;
    }

    /** Notes that one shard's memtables changed in size. */
    void resize(long oldBytes, long newBytes) {
        bytes.addAndGet(newBytes - oldBytes);
        shards.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
    }

    Pressure pressureOn(long shardBytes) {
        long total = bytes.get();
        // Flushing the small ones would make many tiny segments and free little.
        long blamed = shardBytes * shards.get() >= total ? total : 0;
        if (shardBytes > 2 * limits.oneMemtableBytes() || blamed > 2 * limits.allMemtablesBytes()) {
            return Pressure.FLUSH_NOW;
        }
        return shardBytes > limits.oneMemtableBytes() || blamed > limits.allMemtablesBytes()
                ? Pressure.FLUSH_SOON
                : Pressure.NONE;
    }
}
