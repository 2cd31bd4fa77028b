package io.cutline.shard.column;

/** The one hash function of this package's tables, whose sizes are powers of two, and which are at most half full. */
final class Hashing {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    static int slot(long key, int slots) {
        return (int) ((key * GOLDEN_RATIO) >>> 32 >>> Integer.numberOfLeadingZeros(slots - 1));
    }

    /** Puts a place, stored plus one so that 0 is free, in the first free slot from its key's. */
    static void insert(int[] table, long key, int place) {
        int slot = slot(key, table.length);
        while (table[slot] != 0) {
            slot = (slot + 1) & (table.length - 1);
        }
        table[slot] = place + 1;
    }
}
