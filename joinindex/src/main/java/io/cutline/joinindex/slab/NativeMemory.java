package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.memory.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Memory outside the heap that is charged to a pool, and freed all together once its maker and all who {@linkplain #tryRetain
 * retained} it have closed it. It does not wait for the collector, which has no reason to run for it. A read of freed memory throws.
 * Thread-safe.
 */
final class NativeMemory implements AutoCloseable {
    private static final int LINE_BYTES = 64;
    private static final int LEAST_ARENA_BYTES = 4096;

    /** Pieces lie side by side in a stretch of addresses that is this many times what has been taken. It costs only what is used. */
    private static final int STRETCH_FACTOR = 8;

    private static final long MOST_SPARE_BYTES = 256 << 20;

    /**
     * Closing an arena waits until every running thread has been interrupted, which on full cores takes longer than filling a small
     * one. So those are closed aside, and so many bytes may outlive their charge.
     */
    private static final Semaphore BYTES_CLOSED_ASIDE = new Semaphore(32 << 20);

    private static final Executor CLOSER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("arena-closer").daemon().factory());

    private final ChildPool pool;
    private final long expectedBytes;
    private final boolean isExact;
    private final AtomicInteger users = new AtomicInteger(1);

    /** Null until it is needed, since to close one interrupts every thread. */
    private Arena arena;

    private MemorySegment stretch = MemorySegment.NULL;
    private long usedOfStretch;
    private long bytes;

    /** @param expectedBytes if these are few, its first pieces are not worth huge pages */
    NativeMemory(ChildPool pool, long expectedBytes) {
        this(pool, expectedBytes, false);
    }

    private NativeMemory(ChildPool pool, long expectedBytes, boolean isExact) {
        this.pool = pool;
        this.expectedBytes = expectedBytes;
        this.isExact = isExact;
    }

    /** For no more than pieces of these sizes. It then wastes less of its last huge page. */
    static NativeMemory forPieces(ChildPool pool, long... sizes) {
        return new NativeMemory(
                pool, Arrays.stream(sizes).map(NativeMemory::padded).sum(), true);
    }

    private static long padded(long size) {
        return Math.ceilDiv(size, LINE_BYTES) * LINE_BYTES;
    }

    /** Filled with zeros, and aligned to a line of the CPU's cache. */
    @SuppressWarnings("MustBeClosedChecker")
    synchronized MemorySegment allocate(long size) {
        arena = arena == null ? Arena.ofShared() : arena;
        long padded = padded(size);
        long all = Math.max(expectedBytes, bytes + padded);
        try {
            if (all < HugePages.PAGE_BYTES) {
                charge(padded);
                return arena.allocate(size, LINE_BYTES);
            }
            if (!isExact) {
                extend(padded, Math.min(STRETCH_FACTOR * all, MOST_SPARE_BYTES));
            } else if (bytes == 0) {
                charge(HugePages.takenExactly(expectedBytes));
                stretch = HugePages.reserveExactly(arena, expectedBytes, LINE_BYTES);
            }
            usedOfStretch += padded;
            return stretch.asSlice(usedOfStretch - padded, size);
        } catch (OutOfMemoryError _) {
            throw new NoRoomException();
        }
    }

    private void extend(long more, long spare) {
        if (more > stretch.byteSize() - usedOfStretch) {
            stretch = HugePages.reserve(arena, more, spare, LINE_BYTES);
            usedOfStretch = 0;
        }
        charge(HugePages.touched(usedOfStretch + more) - HugePages.touched(usedOfStretch));
    }

    private void charge(long more) {
        if (!pool.tryCharge(more)) {
            throw new NoRoomException();
        }
        bytes += more;
    }

    synchronized long bytes() {
        return bytes;
    }

    boolean isFreed() {
        return users.get() == 0;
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
            free();
        }
    }

    private synchronized void free() {
        if (arena != null) {
            close(arena, bytes);
        }
        pool.release(bytes);
    }

    private static void close(Arena arena, long bytes) {
        int weight = Math.clamp(bytes, LEAST_ARENA_BYTES, Integer.MAX_VALUE);
        if (bytes < HugePages.PAGE_BYTES && BYTES_CLOSED_ASIDE.tryAcquire(weight)) {
            CLOSER.execute(() -> {
                arena.close();
                BYTES_CLOSED_ASIDE.release(weight);
            });
        } else {
            arena.close();
        }
    }
}
