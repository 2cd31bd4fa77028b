package io.cutline.shard.column;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.ChildPool;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Bounds the heap that the builds of large columns work in. Those for which it has no room take turns. Thread-safe. */
final class BuildQueue {
    /** Beside one, they work in one part in this many of the budget. */
    private static final int SHARE = 8;

    /** The segments of which some array is being built. It is only a hint, and may lack one that has two builds. */
    final Set<ColumnSource> beingBuilt = ConcurrentHashMap.newKeySet();

    final ReentrantLock turn = new ReentrantLock();

    private final ChildPool heap;
    private final long roomBytes;
    private final AtomicLong announcedBytes = new AtomicLong();

    BuildQueue(ChildPool heap) {
        this.heap = heap;
        roomBytes = heap.limitBytes() / SHARE;
    }

    /**
     * A caller that holds a lock cannot wait, unless its build might fill the heap.
     *
     * @param takeLock how to wait for the turn
     */
    <T> T run(long workingBytes, boolean mightFillHeap, Consumer<Lock> takeLock, Supplier<T> build) {
        boolean hasRoom = announcedBytes.addAndGet(workingBytes) <= roomBytes;
        try {
            if (!mightFillHeap && (hasRoom || CpuScheduler.isKeepingCore())) {
                return build.get();
            }
            takeLock.accept(turn);
            try {
                return build.get();
            } finally {
                turn.unlock();
            }
        } finally {
            announcedBytes.addAndGet(-workingBytes);
        }
    }

    /** For what a build holds while it runs. */
    void recordWork(long moreBytes) {
        heap.record(moreBytes);
    }
}
