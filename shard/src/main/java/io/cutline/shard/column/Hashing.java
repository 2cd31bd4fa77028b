package io.cutline.shard.column;

import io.cutline.core.expr.value.SeededHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** The one hash function of this package's tables, whose sizes are powers of two, and which are never full. */
final class Hashing {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

    private Hashing() {}

    static int slot(long key, int slots) {
        return (int) (SeededHash.of(key) >>> 32 >>> Integer.numberOfLeadingZeros(slots - 1));
    }

    /** As {@link #insert}, while other threads do the same. */
    static void insertShared(int[] table, long key, int place) {
        int slot = slot(key, table.length);
        while (table[slot] != 0 || !SLOT.compareAndSet(table, slot, 0, place + 1)) {
            slot = (slot + 1) & (table.length - 1);
        }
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
