package io.cutline.joinindex.slab;

import java.util.Arrays;

/**
 * For some of a slab's slots that have a copy of their key's rows, the class under which that key's one other member is listed. Unless
 * that class passes too, the copy stands for all the key's members in a set, and a scan need not go to its home to have them together.
 */
final class Partners {
    static final Partners NONE = new Partners(new int[0], new int[0]);

    /** In place of a class, if the key has several others, or has been listed afresh. */
    static final int UNKNOWN = -1;

    private final int[] slots;
    private final int[] classes;

    /** @param slots rising */
    Partners(int[] slots, int[] classes) {
        this.slots = slots;
        this.classes = classes;
    }

    /** The position of the first from this slot on, which is not before another. */
    int firstFrom(int slot, int from) {
        int low = from;
        int step = 1;
        for (; slot(low + step - 1) < slot; step *= 2) {
            low += step;
        }
        int found = Arrays.binarySearch(slots, low, Math.min(slots.length, low + step - 1), slot);
        return found >= 0 ? found : ~found;
    }

    /** Above all slots, after the last. */
    int slot(int position) {
        return position < slots.length ? slots[position] : Integer.MAX_VALUE;
    }

    /** @param passing a bit for each class that does */
    boolean mayPass(int position, long[] passing) {
        int ofClass = classes[position];
        return ofClass == UNKNOWN || (ofClass >>> 6 < passing.length && (passing[ofClass >>> 6] >>> ofClass & 1) != 0);
    }

    void forget(int slot) {
        int position = firstFrom(slot, 0);
        if (slot(position) == slot) {
            classes[position] = UNKNOWN;
        }
    }

    long bytes() {
        return 8L * slots.length;
    }
}
