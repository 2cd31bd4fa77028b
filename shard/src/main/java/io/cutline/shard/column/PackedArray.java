package io.cutline.shard.column;

import java.nio.ByteBuffer;
import org.apache.lucene.util.BitUtil;

/** Unsigned numbers of one width in bits, side by side, on the heap or in an {@link OffHeapCache}. One load reads any of them. Immutable. */
final class PackedArray {
    /** A wider one could span nine bytes. */
    private static final int WIDEST_UNALIGNED = Long.SIZE - Byte.SIZE;

    private final int bits;
    private final long mask;
    private final byte[] onHeap;
    private final ByteBuffer offHeap;

    private PackedArray(int bits, byte[] onHeap, ByteBuffer offHeap) {
        this.bits = bits;
        this.mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
        this.onHeap = onHeap;
        this.offHeap = offHeap;
    }

    interface Blocks {
        /** Writes the numbers of the block of {@link Codes#BLOCK_ROWS} that starts here. */
        void read(int first, int count, long[] into);
    }

    static PackedArray of(int size, int leastBits, Blocks values) {
        int bits = leastBits > WIDEST_UNALIGNED ? Long.SIZE : leastBits;
        byte[] bytes = new byte[Math.toIntExact((long) size * bits / Byte.SIZE + 2 * Long.BYTES)];
        long[] block = new long[Codes.BLOCK_ROWS];
        for (int first = 0; first < size && bits > 0; first += block.length) {
            int count = Math.min(block.length, size - first);
            values.read(first, count, block);
            pack(block, count, bits, bytes, first / Byte.SIZE * bits);
        }
        return new PackedArray(bits, bytes, null);
    }

    private static void pack(long[] values, int count, int bits, byte[] bytes, int from) {
        long word = 0;
        int used = 0;
        int at = from;
        for (int i = 0; i < count; i++) {
            long value = values[i];
            assert Packing.bitsFor(value) <= bits;
            word |= value << used;
            used += bits;
            if (used >= Long.SIZE) {
                BitUtil.VH_LE_LONG.set(bytes, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = used == 0 ? 0 : value >>> (bits - used);
            }
        }
        BitUtil.VH_LE_LONG.set(bytes, at, word);
    }

    long get(int index) {
        long bit = (long) index * bits;
        int at = (int) (bit >>> 3);
        long word = onHeap != null ? (long) BitUtil.VH_LE_LONG.get(onHeap, at) : offHeap.getLong(at);
        return word >>> (bit & 7) & mask;
    }

    /** As {@link #get} for each index, in a loop so short that the cache misses overlap. */
    void read(int[] indexes, int count, long[] into, int offset) {
        byte[] bytes = onHeap;
        ByteBuffer buffer = offHeap;
        for (int i = 0; bytes == null && i < count; i++) {
            long bit = (long) indexes[i] * bits;
            into[offset + i] = buffer.getLong((int) (bit >>> 3)) >>> (bit & 7) & mask;
        }
        for (int i = 0; bytes != null && i < count; i++) {
            long bit = (long) indexes[i] * bits;
            into[offset + i] = (long) BitUtil.VH_LE_LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask;
        }
    }

    /** As {@link #get} for {@code count} indexes in a row. */
    void readFrom(int first, int count, long[] into) {
        byte[] bytes = onHeap;
        ByteBuffer buffer = offHeap;
        long bit = (long) first * bits;
        for (int i = 0; bytes == null && i < count; i++, bit += bits) {
            into[i] = buffer.getLong((int) (bit >>> 3)) >>> (bit & 7) & mask;
        }
        for (int i = 0; bytes != null && i < count; i++, bit += bits) {
            into[i] = (long) BitUtil.VH_LE_LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask;
        }
    }

    /** Whether one load reads eight numbers, as {@link #selectEqual} needs. */
    boolean isNarrow() {
        return bits > 0 && bits <= Byte.SIZE;
    }

    /** Writes the indexes from {@code from} up to {@code to} that have this number, and counts them. It compares eight at once. */
    int selectEqual(long number, int from, int to, int[] into) {
        long ones = 0;
        for (int i = 0; i < Byte.SIZE; i++) {
            ones |= 1L << (i * bits);
        }
        long tops = ones << (bits - 1);
        long rest = tops - ones;
        int count = 0;
        for (int first = from & -Long.SIZE; first < to; first += Long.SIZE) {
            int some = Math.min(Long.SIZE, to - first);
            long equal = 0;
            for (int i = 0, at = first / Byte.SIZE * bits; i < some; i += Byte.SIZE, at += bits) {
                long word = onHeap != null ? (long) BitUtil.VH_LE_LONG.get(onHeap, at) : offHeap.getLong(at);
                long differs = word ^ number * ones;
                // Any lower bit that differs carries into its number's top bit.
                equal |= Long.compress(~((differs & rest) + rest | differs), tops) << i;
            }
            equal &= (first < from ? -1L << from : -1L) & -1L >>> (Long.SIZE - some);
            for (; equal != 0; equal &= equal - 1) {
                into[count++] = first + Long.numberOfTrailingZeros(equal);
            }
        }
        return count;
    }

    PackedArray offHeap(OffHeapCache cache) {
        return onHeap == null ? this : new PackedArray(bits, null, cache.put(onHeap));
    }

    /** What it takes of the heap. */
    long bytes() {
        return onHeap == null ? 0 : onHeap.length;
    }
}
