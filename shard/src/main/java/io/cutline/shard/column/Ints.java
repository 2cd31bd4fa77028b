package io.cutline.shard.column;

import java.nio.IntBuffer;

/** An array of ints, on the heap or on a {@link Shelf}. */
final class Ints {
    private final int[] onHeap;
    private final IntBuffer shelved;

    Ints(int[] onHeap) {
        this(onHeap, null);
    }

    private Ints(int[] onHeap, IntBuffer shelved) {
        this.onHeap = onHeap;
        this.shelved = shelved;
    }

    int get(int at) {
        return onHeap != null ? onHeap[at] : shelved.get(at);
    }

    int length() {
        return onHeap != null ? onHeap.length : shelved.capacity();
    }

    /** What it takes of the heap. */
    long bytes() {
        return onHeap != null ? 4L * onHeap.length : 0;
    }

    /** Only for an array that no longer changes. */
    Ints shelved(Shelf shelf) {
        return onHeap == null ? this : new Ints(null, shelf.put(onHeap));
    }
}
