package io.cutline.shard.slab;

import io.cutline.core.memory.ChildPool;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Memory outside the heap that is charged to a pool, and freed all together once its maker and all who {@linkplain #tryRetain
 * retained} it have closed it. It does not wait for the collector, which has no reason to run for it. A read after that throws.
 * Thread-safe.
 */
final class NativeMemory implements AutoCloseable {
    private static final int LINE_BYTES = 64;
    private static final long LARGEST_PAGE_BYTES = 2 << 20;

    private final ChildPool pool;
    private final boolean inPages;
    private final Arena arena = Arena.ofShared();
    private final AtomicInteger users = new AtomicInteger(1);
    private MemorySegment spare = MemorySegment.NULL;
    private long bytes;

    private NativeMemory(ChildPool pool, boolean inPages) {
        this.pool = pool;
        this.inPages = inPages;
    }

    static NativeMemory forFewPieces(ChildPool pool) {
        return new NativeMemory(pool, false);
    }

    /** It cuts them from pages that go back to the system, which the C library's small blocks need not. */
    static NativeMemory forManyPieces(ChildPool pool) {
        return new NativeMemory(pool, true);
    }

    /** Filled with zeros, and aligned to a line of the CPU's cache. */
    synchronized MemorySegment allocate(long size) {
        long padded = Math.ceilDiv(Math.max(1, size), LINE_BYTES) * LINE_BYTES;
        if (padded > spare.byteSize()) {
            spare = take(inPages ? Math.max(padded, Math.min(bytes / 2, LARGEST_PAGE_BYTES)) : padded);
        }
        MemorySegment piece = spare.asSlice(0, size);
        spare = spare.asSlice(padded);
        return piece;
    }

    private MemorySegment take(long size) {
        if (!pool.tryCharge(size)) {
            throw new NoRoomException();
        }
        bytes += size;
        try {
            return HugePages.allocate(arena, size, LINE_BYTES);
        } catch (OutOfMemoryError _) {
            throw new NoRoomException();
        }
    }

    synchronized long bytes() {
        return bytes;
    }

    /** False if it has been freed. */
    boolean tryRetain() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    @Override
    public void close() {
        int left = users.decrementAndGet();
        assert left >= 0;
        if (left == 0) {
            arena.close();
            pool.release(bytes());
        }
    }
}
