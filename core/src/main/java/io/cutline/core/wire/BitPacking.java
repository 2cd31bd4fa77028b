package io.cutline.core.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Whole numbers in blocks, each with as few bits a number as that block needs. A block holds either the distances from its lowest
 * number or, where that is shorter, the gaps between neighbours. So a rising list costs about the logarithm of its gaps, and a
 * constant costs nothing. The reader must be told how many there are.
 */
public final class BitPacking {
    public static final int BLOCK = 128;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BLOCK_BYTES = Long.BYTES * (BLOCK + 2);

    private BitPacking() {}

    public static void write(WireOut out, long[] values) {
        long[] block = new long[Math.min(BLOCK, values.length)];
        byte[] scratch = scratch(values.length);
        for (int from = 0; from < values.length; from += BLOCK) {
            int count = Math.min(BLOCK, values.length - from);
            System.arraycopy(values, from, block, 0, count);
            writeBlock(out, block, count, scratch);
        }
    }

    /** Those from {@code from} up to {@code to}. */
    public static void write(WireOut out, int[] values, int from, int to) {
        long[] block = new long[Math.min(BLOCK, to - from)];
        byte[] scratch = scratch(to - from);
        for (int start = from; start < to; start += BLOCK) {
            int count = Math.min(BLOCK, to - start);
            for (int i = 0; i < count; i++) {
                block[i] = values[start + i];
            }
            writeBlock(out, block, count, scratch);
        }
    }

    public static long[] readLongs(WireIn in, int size) {
        long[] values = new long[size];
        byte[] scratch = scratch(size);
        for (int from = 0; from < size; from += BLOCK) {
            readBlock(in, values, from, Math.min(BLOCK, size - from), scratch);
        }
        return values;
    }

    public static void read(WireIn in, int[] into, int from, int to) {
        long[] block = new long[Math.min(BLOCK, to - from)];
        byte[] scratch = scratch(to - from);
        for (int start = from; start < to; start += BLOCK) {
            int count = Math.min(BLOCK, to - start);
            readBlock(in, block, 0, count, scratch);
            for (int i = 0; i < count; i++) {
                into[start + i] = (int) block[i];
            }
        }
    }

    /** With their count. */
    public static void writeInts(WireOut out, int[] values) {
        out.writeCount(values.length);
        write(out, values, 0, values.length);
    }

    public static int[] readInts(WireIn in) {
        int[] values = new int[in.readLength(BLOCK)];
        read(in, values, 0, values.length);
        return values;
    }

    private static byte[] scratch(int size) {
        return new byte[size < BLOCK ? Long.BYTES * (size + 2) : BLOCK_BYTES];
    }

    /** Differences may wrap around, and the reader's sums then wrap back. */
    private static void writeBlock(WireOut out, long[] block, int count, byte[] scratch) {
        long least = block[0];
        long most = block[0];
        long leastGap = Long.MAX_VALUE;
        long mostGap = Long.MIN_VALUE;
        for (int i = 1; i < count; i++) {
            least = Math.min(least, block[i]);
            most = Math.max(most, block[i]);
            leastGap = Math.min(leastGap, block[i] - block[i - 1]);
            mostGap = Math.max(mostGap, block[i] - block[i - 1]);
        }
        boolean gaps = count > 1 && bitsOf(mostGap - leastGap) < bitsOf(most - least);
        int bits = bitsOf(gaps ? mostGap - leastGap : most - least);
        long base = gaps ? leastGap : least;
        out.writeCount(2 * bits + (gaps ? 1 : 0));
        out.writeLong(base);
        if (gaps) {
            out.writeLong(block[0]);
            for (int i = count - 1; i > 0; i--) {
                block[i] -= block[i - 1];
            }
            block[0] = base;
        }
        long word = 0;
        int filled = 0;
        int at = 0;
        for (int i = 0; i < count && bits > 0; i++) {
            long value = block[i] - base;
            word |= value << filled;
            filled += bits;
            if (filled >= Long.SIZE) {
                WORD.set(scratch, at, word);
                at += Long.BYTES;
                filled -= Long.SIZE;
                word = filled == 0 ? 0 : value >>> (bits - filled);
            }
        }
        WORD.set(scratch, at, word);
        out.writeRaw(scratch, Math.ceilDiv(count * bits, Byte.SIZE));
    }

    private static void readBlock(WireIn in, long[] into, int from, int count, byte[] scratch) {
        int header = in.readCount();
        int bits = header / 2;
        boolean gaps = header % 2 == 1;
        long base = in.readLong();
        long first = gaps ? in.readLong() : 0;
        if (bits == 0) {
            Arrays.fill(into, from, from + count, base);
        } else {
            in.readRaw(scratch, Math.ceilDiv(count * bits, Byte.SIZE));
            unpack(scratch, bits, base, into, from, count);
        }
        if (gaps) {
            into[from] = first;
            for (int i = from + 1; i < from + count; i++) {
                into[i] += into[i - 1];
            }
        }
    }

    private static void unpack(byte[] packed, int bits, long base, long[] into, int from, int count) {
        long mask = -1L >>> (Long.SIZE - bits);
        for (int i = 0, bit = 0; i < count; i++, bit += bits) {
            int shift = bit & 7;
            long value = (long) WORD.get(packed, bit >>> 3) >>> shift;
            if (shift + bits > Long.SIZE) {
                value |= (long) packed[(bit >>> 3) + Long.BYTES] << (Long.SIZE - shift);
            }
            into[from + i] = base + (value & mask);
        }
    }

    private static int bitsOf(long range) {
        return Long.SIZE - Long.numberOfLeadingZeros(range);
    }
}
