package io.cutline.shard.slab;

import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;

/** Unsigned numbers of one width in bits, side by side outside the heap. One load reads any of them. */
record BitFields(MemorySegment memory, int bits) {
    /** A wider one could span nine bytes. */
    private static final int WIDEST_UNALIGNED = Long.SIZE - Byte.SIZE;

    private long mask() {
        return bits == Long.SIZE ? -1 : (1L << bits) - 1;
    }

    long get(long index) {
        return from(index) & mask();
    }

    /** At least 56 bits, from those of this index on. */
    long from(long index) {
        long bit = index * bits;
        return memory.get(Layouts.LONG, bit >>> 3) >>> (bit & 7);
    }

    /** As {@link #get} for each index, in a loop so short that the cache misses overlap. */
    void read(int[] indexes, int count, long[] into, int offset) {
        MemorySegment fields = memory;
        long width = bits;
        long mask = mask();

        for (int i = 0; i < count; i++) {
            long bit = indexes[i] * width;
            into[offset + i] = fields.get(Layouts.LONG, bit >>> 3) >>> (bit & 7) & mask;
        }
    }

    /** Is given the numbers in turn. */
    static final class Writer {
        private final MemorySegment memory;
        private final int bits;
        private long word;
        private int used;
        private long at;

        Writer(long count, int leastBits, NativeMemory from) {
            bits = leastBits > WIDEST_UNALIGNED ? Long.SIZE : leastBits;
            memory = from.allocate(count * bits / Byte.SIZE + 2 * Long.BYTES);
        }

        void add(long value) {
            assert Packing.bitsFor(value) <= bits;
            word |= value << used;
            used += bits;
            if (used >= Long.SIZE) {
                memory.setAtIndex(Layouts.LONG, at++, word);
                used -= Long.SIZE;
                word = used == 0 ? 0 : value >>> (bits - used);
            }
        }

        BitFields finish() {
            memory.setAtIndex(Layouts.LONG, at, word);
            return new BitFields(memory, bits);
        }
    }
}
