package io.cutline.shard.column;

/** Where each of a list's dictionary codes stands in the list. */
public final class Places {
    /** A code in the high half, and its place plus one in the low. At most half are taken. */
    private final long[] slots;

    /** @param codes distinct, except for any number of {@link Dictionary#NONE} */
    public Places(int[] codes) {
        slots = new long[4 * Integer.highestOneBit(codes.length + 1)];
        for (int place = 0; place < codes.length; place++) {
            if (codes[place] != Dictionary.NONE) {
                slots[slotOf(codes[place])] = (long) codes[place] << Integer.SIZE | (place + 1);
            }
        }
    }

    /** -1 if the code is not in the list. */
    public int of(long code) {
        return (int) slots[slotOf(code)] - 1;
    }

    private int slotOf(long code) {
        int slot = Hashing.slot(code, slots.length);
        while (slots[slot] != 0 && slots[slot] >>> Integer.SIZE != code) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
