package io.cutline.joinindex.slab;

import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;

/** Unsigned numbers of one width in bits, side by side outside the heap. One load reads any of them. */
record BitFields(MemorySegment memory, int bits) {
    /** A wider one could span nine bytes. */
    private static final int WIDEST_UNALIGNED = Long.SIZE - Byte.SIZE;

    /** What so many take, if each needs so many bits. */
    static long bytesFor(long count, int leastBits) {
        return count * widthFor(leastBits) / Byte.SIZE + 2 * Long.BYTES;
    }

    private static int widthFor(int leastBits) {
        return leastBits > WIDEST_UNALIGNED ? Long.SIZE : leastBits;
    }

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

    /** Writes the sum of the numbers that each mask has, as in a {@link MaskTest}. They are narrower than a long, so it fits. */
    void sum(int[] words, long[] masks, int count, long[] into) {
        assert bits < Long.SIZE;
        fetch(words, masks, count, into);
        MemorySegment fields = memory;
        int width = bits;
        long mask = mask();
        for (int i = 0; i < count; i++) {
            long first = (long) Long.BYTES * width * words[i];
            if (masks[i] == -1 && 2 * width <= WIDEST_UNALIGNED) {
                into[i] = sumOfWord(first);
                continue;
            }
            long sum = 0;
            for (long left = masks[i]; left != 0; left &= left - 1) {
                int bit = Long.numberOfTrailingZeros(left) * width;
                sum += fields.get(Layouts.LONG, first + (bit >>> 3)) >>> (bit & 7) & mask;
            }
            into[i] = sum;
        }
    }

    /** Of the 64 numbers from this byte on, two from each load. */
    private long sumOfWord(long first) {
        long both = (1L << (2 * bits)) - 1;
        long pairs = 0;
        long seconds = 0;
        for (int pair = 0; pair < Long.SIZE / 2; pair++) {
            int bit = 2 * bits * pair;
            long two = memory.get(Layouts.LONG, first + (bit >>> 3)) >>> (bit & 7) & both;
            pairs += two;
            seconds += two >>> bits;
        }
        return pairs - (seconds << bits) + seconds;
    }

    /** As {@link MaskTest#keep}, for the numbers whose bit is set in a bitmap that reaches them all. */
    void keepAmong(long[] set, int[] words, long[] masks, int count, long[] scratch) {
        fetch(words, masks, count, scratch);
        MemorySegment fields = memory;
        int width = bits;
        long mask = mask();
        for (int i = 0; i < count; i++) {
            long first = (long) Long.BYTES * width * words[i];
            long kept = 0;
            for (long left = masks[i]; left != 0; left &= left - 1) {
                int row = Long.numberOfTrailingZeros(left);
                int bit = row * width;
                int number = (int) (fields.get(Layouts.LONG, first + (bit >>> 3)) >>> (bit & 7) & mask);
                kept |= (set[number >>> 6] >>> number & 1) << row;
            }
            masks[i] = kept;
        }
    }

    /** Brings each mask's first, middle and last numbers into the CPU's cache, so that the misses overlap. What it writes means nothing. */
    private void fetch(int[] words, long[] masks, int count, long[] into) {
        MemorySegment fields = memory;
        int width = bits;
        for (int i = 0; i < count; i++) {
            long first = (long) Long.BYTES * width * words[i];
            int from = ((Long.numberOfTrailingZeros(masks[i]) & 63) * width) >>> 3;
            int to = ((Long.SIZE - Long.numberOfLeadingZeros(masks[i])) * width) >>> 3;
            into[i] = fields.get(Layouts.BYTE, first + from)
                    ^ fields.get(Layouts.BYTE, first + ((from + to) >>> 1))
                    ^ fields.get(Layouts.INT, first + to);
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
            bits = widthFor(leastBits);
            memory = from.allocate(bytesFor(count, leastBits));
        }

        void add(long value) {
            add(value, bits);
        }

        /** Adds the lowest bits of any number. */
        void addWrapped(long value) {
            add(value & -1L >>> -bits);
        }

        /** Adds a number that takes so many bits, which may be those of several fields. */
        void add(long value, int width) {
            assert Packing.bitsFor(value) <= width;
            word |= value << used;
            used += width;
            if (used >= Long.SIZE) {
                memory.setAtIndex(Layouts.LONG, at++, word);
                used -= Long.SIZE;
                word = used == 0 ? 0 : value >>> (width - used);
            }
        }

        BitFields finish() {
            memory.setAtIndex(Layouts.LONG, at, word);
            return new BitFields(memory, bits);
        }
    }
}
