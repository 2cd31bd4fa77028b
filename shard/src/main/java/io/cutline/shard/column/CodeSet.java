package io.cutline.shard.column;

import java.util.Arrays;

/** A set of codes that a scan can test with one memory read for nearly every row. */
public final class CodeSet {
    /** A range this wide gets a bit for each code. So does a wider one, if its codes are dense enough. */
    private static final long SMALL_RANGE = 1 << 18;

    private static final int RANGE_PER_CODE = 512;
    private static final int HASHED_BITS_PER_CODE = 32;
    private static final int MAX_BITS = 1 << 29;

    private final long[] sorted;
    private final long min;
    private final long max;
    private final boolean hashed;
    private final int bitCount;
    private final long[] bits;

    /** Takes over the array. */
    public CodeSet(long[] codes) {
        Arrays.sort(codes);
        sorted = withoutRepeats(codes);
        min = codes.length == 0 ? 0 : codes[0];
        max = codes.length == 0 ? -1 : codes[codes.length - 1];
        long range = codes.length == 0 ? 0 : max - min;
        hashed = range < 0 || range >= Math.clamp((long) RANGE_PER_CODE * sorted.length, SMALL_RANGE, MAX_BITS);
        bitCount = hashed
                ? 2 * Integer.highestOneBit(Math.clamp((long) HASHED_BITS_PER_CODE * sorted.length, 64, MAX_BITS))
                : (int) range + 1;
        bits = new long[bitCount / 64 + 1];
        for (long code : sorted) {
            int bit = hashed ? Hashing.slot(code, bitCount) : (int) (code - min);
            bits[bit >>> 6] |= 1L << bit;
        }
    }

    public CodeSet with(long[] more) {
        long[] all = Arrays.copyOf(sorted, sorted.length + more.length);
        System.arraycopy(more, 0, all, sorted.length, more.length);
        return new CodeSet(all);
    }

    public int size() {
        return sorted.length;
    }

    /** The codes in rising order. */
    public long get(int place) {
        return sorted[place];
    }

    /** False only if no code lies between the two, inclusive. */
    public boolean mayOverlap(long low, long high) {
        return sorted.length > 0 && low <= max && min <= high;
    }

    public boolean contains(long code) {
        if (hashed) {
            return bit(Hashing.slot(code, bitCount)) != 0 && Arrays.binarySearch(sorted, code) >= 0;
        }
        return denseBit(code) != 0;
    }

    /** Writes the rows from {@code from} up to {@code to} whose codes are in the set, and counts them. NULL is ignored. */
    public int select(Codes codes, int from, int to, int[] rows) {
        int count = 0;
        if (hashed) {
            for (int row = from; row < to; row++) {
                if (contains(codes.get(row))) {
                    rows[count++] = row;
                }
            }
        } else {
            for (int row = from; row < to; row++) {
                rows[count] = row;
                count += denseBit(codes.get(row));
            }
        }
        return count;
    }

    /** A code outside the range reads the spare bit past its end, which spares the loop a branch. */
    private int denseBit(long code) {
        long offset = code - min;
        long beyond = (offset | (bitCount - 1 - offset)) >> 63;
        return bit((int) ((offset & ~beyond) | (bitCount & beyond)));
    }

    private int bit(int bit) {
        return (int) (bits[bit >>> 6] >>> bit) & 1;
    }

    private static long[] withoutRepeats(long[] sorted) {
        int count = 0;
        for (long code : sorted) {
            if (count == 0 || code != sorted[count - 1]) {
                sorted[count++] = code;
            }
        }
        return count == sorted.length ? sorted : Arrays.copyOf(sorted, count);
    }
}
