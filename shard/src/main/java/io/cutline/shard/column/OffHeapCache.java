package io.cutline.shard.column;

import io.cutline.core.memory.ChildPool;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;

/**
 * Memory outside the heap, under a budget. A copy is freed once the collector finds its buffer unused, so a scan can never lose one
 * that it holds. Mapped files would need no budget, but nothing would check a page that came back from the disk. Thread-safe.
 */
final class OffHeapCache {
    private static final Cleaner CLEANER = Cleaner.create();

    private final ChildPool pool;

    OffHeapCache(ChildPool pool) {
        this.pool = pool;
    }

    /** Includes what waits for the collector. */
    long bytes() {
        return pool.usedBytes();
    }

    boolean hasRoomFor(long moreBytes) {
        return bytes() + moreBytes <= pool.allowanceBytes();
    }

    IntBuffer put(int[] values) {
        return allocate(Integer.BYTES * values.length).asIntBuffer().put(0, values);
    }

    LongBuffer put(long[] values) {
        return allocate(Long.BYTES * values.length).asLongBuffer().put(0, values);
    }

    private ByteBuffer allocate(int size) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
        pool.record(size);
        CLEANER.register(buffer, () -> pool.release(size));
        return buffer;
    }
}
