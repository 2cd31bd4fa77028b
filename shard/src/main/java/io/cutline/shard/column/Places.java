package io.cutline.shard.column;

/** Where each of a list's dictionary codes stands in the list. Thread-safe. */
public final class Places {
    private final int[] list;
    /** A code in the high half, and its place plus one in the low. At most half are taken. Null until it is wanted. */
    private volatile long[] slots;

    /** @param list distinct, except for any number of {@link Dictionary#NONE} */
    public Places(int[] list) {
        this.list = list;
    }

    /** Replaces some codes, which are all in the list, by their places. */
    public void replace(long[] codes, int from, int to) {
        long[] table = slots != null ? slots : makeSlots();
        for (int i = from; i < to; i++) {
            codes[i] = (int) table[slotOf(table, codes[i])] - 1L;
        }
    }

    private synchronized long[] makeSlots() {
        if (slots == null) {
            long[] table = new long[4 * Integer.highestOneBit(list.length + 1)];
            for (int place = 0; place < list.length; place++) {
                if (list[place] != Dictionary.NONE) {
                    table[slotOf(table, list[place])] = (long) list[place] << Integer.SIZE | (place + 1);
                }
            }
            slots = table;
        }
        return slots;
    }

    private static int slotOf(long[] table, long code) {
        int slot = Hashing.slot(code, table.length);
        while (table[slot] != 0 && table[slot] >>> Integer.SIZE != code) {
            slot = (slot + 1) & (table.length - 1);
        }
        return slot;
    }
}
