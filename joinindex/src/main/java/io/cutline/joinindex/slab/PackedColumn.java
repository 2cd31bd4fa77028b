package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;

/** @param nulls a bit for each row, which is set if it is NULL. Itself null if none is */
record PackedColumn(BitFields packed, Packing packing, MemorySegment nulls, long min, long max, Dictionary dictionary)
        implements CodeReader {
    long get(int row) {
        return packing.decode(packed.get(row));
    }

    long nullsOf(int word) {
        return nulls == null ? 0 : nulls.getAtIndex(Layouts.LONG, word);
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        packed.read(rows, count, into, offset);
        packing.decode(into, offset, offset + count);
    }

    /**
     * Writes the sum of the codes that each mask has, as in a {@link MaskTest}, apart from NULLs.
     *
     * @throws ArithmeticException if one might overflow
     */
    void sum(int[] words, long[] masks, int count, long[] into) {
        long[] present = nulls == null ? masks : new long[count];
        for (int i = 0, end = nulls == null ? 0 : count; i < end; i++) {
            present[i] = masks[i] & ~nullsOf(words[i]);
        }
        if (packing.table() == null && packed.bits() < Long.SIZE) {
            packed.sum(words, present, count, into);
            for (int i = 0; i < count; i++) {
                into[i] = Math.addExact(
                        Math.multiplyExact(packing.base(), Long.bitCount(present[i])),
                        Math.multiplyExact(packing.step(), into[i]));
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            into[i] = 0;
            for (long left = present[i]; left != 0; left &= left - 1) {
                into[i] = Math.addExact(into[i], get(words[i] << 6 | Long.numberOfTrailingZeros(left)));
            }
        }
    }

    @Override
    public boolean isNull(int row) {
        return (nullsOf(row >>> 6) >>> row & 1) != 0;
    }

    @Override
    public boolean hasNulls() {
        return nulls != null;
    }
}
