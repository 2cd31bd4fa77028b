package io.cutline.shard.column;

import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory outside the heap, under a budget. A copy is freed once the collector finds its buffer unused, so a scan can never lose one
 * that it holds. Mapped files would need no budget, but nothing would check a page that came back from the disk. Thread-safe.
 */
final class OffHeapCache {
    private static final Cleaner CLEANER = Cleaner.create();

    private final long budgetBytes;
    private final AtomicLong bytes = new AtomicLong();

    OffHeapCache(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Includes what waits for the collector. */
    long bytes() {
        return bytes.get();
    }

    boolean hasRoomFor(long moreBytes) {
        return bytes() + moreBytes <= budgetBytes;
    }

    IntBuffer put(int[] values) {
        return allocate(Integer.BYTES * values.length).asIntBuffer().put(0, values);
    }

    LongBuffer put(long[] values) {
        return allocate(Long.BYTES * values.length).asLongBuffer().put(0, values);
    }

    private ByteBuffer allocate(int size) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
        bytes.addAndGet(size);
        CLEANER.register(buffer, () -> bytes.addAndGet(-size));
        return buffer;
    }
}
