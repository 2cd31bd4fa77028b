package io.cutline.shard.part;

import io.cutline.core.expr.value.SeededHash;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;

/** A hash table from ids to numbered entries that know their ids, with no object for each. One thread at a time may put. */
final class IdTable {
    static final int NONE = Integer.MIN_VALUE;

    private final IntFunction<BytesRef> idOfEntry;

    /** A hash, which is never 0, above an entry. Empty slots are 0. */
    private long[] slots = new long[16];

    private int size;

    IdTable(IntFunction<BytesRef> idOfEntry) {
        this.idOfEntry = idOfEntry;
    }

    int get(BytesRef id) {
        long slot = slots[find(id, hash(id))];
        return slot == 0 ? NONE : (int) slot;
    }

    void put(BytesRef id, int entry) {
        int hash = hash(id);
        int at = find(id, hash);
        boolean added = slots[at] == 0;
        slots[at] = ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(entry);
        if (added && 2 * ++size > slots.length) {
            grow();
        }
    }

    /** The id's slot, or the empty one where it belongs. */
    private int find(BytesRef id, int hash) {
        int mask = slots.length - 1;
        int at = hash & mask;
        while (slots[at] != 0
                && !(hashIn(slots[at]) == hash
                        && idOfEntry.apply((int) slots[at]).bytesEquals(id))) {
            at = (at + 1) & mask;
        }
        return at;
    }

    private void grow() {
        long[] larger = new long[2 * slots.length];
        int mask = larger.length - 1;
        for (long slot : slots) {
            if (slot != 0) {
                int at = hashIn(slot) & mask;
                while (larger[at] != 0) {
                    at = (at + 1) & mask;
                }
                larger[at] = slot;
            }
        }
        slots = larger;
    }

    /** It is unrelated to the hash that sent the id to this shard. */
    private static int hash(BytesRef id) {
        return (int) SeededHash.of(id.bytes, id.offset, id.offset + id.length) | Integer.MIN_VALUE;
    }

    private static int hashIn(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }
}
