package io.cutline.shard.column;

import java.nio.IntBuffer;

/** An array of ints, on the heap or on a {@link OffHeapCache}. */
final class Ints {
    private final int[] onHeap;
    private final IntBuffer offHeap;

    Ints(int[] onHeap) {
        this(onHeap, null);
    }

    private Ints(int[] onHeap, IntBuffer offHeap) {
        this.onHeap = onHeap;
        this.offHeap = offHeap;
    }

    int get(int at) {
        return onHeap != null ? onHeap[at] : offHeap.get(at);
    }

    int length() {
        return onHeap != null ? onHeap.length : offHeap.capacity();
    }

    /** What it takes of the heap. */
    long bytes() {
        return onHeap != null ? 4L * onHeap.length : 0;
    }

    /** Only for an array that no longer changes. */
    Ints offHeap(OffHeapCache offHeapCache) {
        return onHeap == null ? this : new Ints(null, offHeapCache.put(onHeap));
    }
}
