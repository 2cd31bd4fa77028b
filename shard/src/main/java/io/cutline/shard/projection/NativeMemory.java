package io.cutline.shard.projection;

import io.cutline.core.memory.ChildPool;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Memory outside the heap that is charged to a pool, and freed all together. It does not wait for the collector, which has no
 * reason to run for it. One thread allocates and any may read; a read after {@link #close} throws.
 */
final class NativeMemory implements AutoCloseable {
    /** The pool refused. What was being built is given up. */
    static final class NoRoomException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final ChildPool pool;
    private final Arena arena = Arena.ofShared();
    private long bytes;

    NativeMemory(ChildPool pool) {
        this.pool = pool;
    }

    /** Filled with zeros. */
    MemorySegment allocate(long size) throws NoRoomException {
        if (!pool.tryCharge(size)) {
            throw new NoRoomException();
        }
        bytes += size;
        try {
            return HugePages.allocate(arena, size);
        } catch (OutOfMemoryError _) {
            throw new NoRoomException();
        }
    }

    long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        arena.close();
        pool.release(bytes);
    }
}
