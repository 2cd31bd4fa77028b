package io.cutline.shard.store;

import java.io.Closeable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Optional;

/** A checksum for each block of an open file. They grow with a node's data and not with its heap, so many lie outside that. */
final class BlockChecksums implements Closeable {
    /** Freeing native memory takes a word with every thread, which a small file is not worth. */
    private static final int MOST_ON_HEAP = 2048;

    private final Optional<Arena> arena;
    private final MemorySegment outside;

    /**
     * Empty if they lie outside. It is not wrapped as a segment: the compiler keeps one profile for all a process's segments, and a
     * kind beside native and mapped ones can burden every read of a projection.
     */
    private final int[] onHeap;

    @SuppressWarnings("MustBeClosedChecker") // It is closed with this.
    BlockChecksums(int blocks) {
        arena = blocks > MOST_ON_HEAP ? Optional.of(Arena.ofShared()) : Optional.empty();
        outside = arena.isPresent() ? arena.get().allocate(ValueLayout.JAVA_INT, blocks) : MemorySegment.NULL;
        onHeap = new int[arena.isPresent() ? 0 : blocks];
    }

    int get(int block) {
        return block < onHeap.length ? onHeap[block] : outside.getAtIndex(ValueLayout.JAVA_INT, block);
    }

    void set(int block, int checksum) {
        if (block < onHeap.length) {
            onHeap[block] = checksum;
        } else {
            outside.setAtIndex(ValueLayout.JAVA_INT, block, checksum);
        }
    }

    @Override
    public synchronized void close() {
        arena.filter(outside -> outside.scope().isAlive()).ifPresent(Arena::close);
    }
}
