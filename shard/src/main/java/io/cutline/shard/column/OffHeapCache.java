package io.cutline.shard.column;

import io.cutline.core.memory.ChildPool;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Memory outside the heap, under a budget. A copy is freed once the collector finds its buffer unused, so a scan can never lose one
 * that it holds. Mapped files would need no budget, but nothing would check a page that came back from the disk. Thread-safe.
 */
final class OffHeapCache {
    private static final Cleaner CLEANER = Cleaner.create();

    private final ChildPool pool;
    private volatile boolean givingWay;
    private volatile long leftBytes;

    OffHeapCache(ChildPool pool) {
        this.pool = pool;
    }

    /** Includes what waits for the collector. */
    long bytes() {
        return pool.usedBytes();
    }

    /** While it does, it has no room. */
    void giveWay(boolean does) {
        givingWay = does;
    }

    void leave(long bytes) {
        leftBytes = bytes;
    }

    long guaranteedBytes() {
        return pool.guaranteedBytes();
    }

    boolean exceedsGuarantee() {
        return bytes() > pool.guaranteedBytes();
    }

    boolean hasRoomFor(long moreBytes) {
        return !givingWay && bytes() + moreBytes <= Math.max(pool.guaranteedBytes(), pool.allowanceBytes() - leftBytes);
    }

    /** The buffer is little-endian. */
    ByteBuffer put(byte[] bytes) {
        int size = bytes.length;
        ByteBuffer buffer =
                ByteBuffer.allocateDirect(size).order(ByteOrder.LITTLE_ENDIAN).put(0, bytes);
        pool.record(size);
        CLEANER.register(buffer, () -> pool.release(size));
        return buffer;
    }
}
