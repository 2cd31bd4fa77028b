package io.cutline.shard.column;

import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * A set of codes that a scan can test with one memory read for nearly every row.
 *
 * <p>Codes that lie close together are told apart by their low bits, so a set bit and a range check are proof. Scattered
 * codes are hashed, and a set bit is confirmed by binary search.
 */
public final class CodeSet {
    /** Codes within a range this wide count as close. So do those of a wider one, if there are enough of them. */
    private static final long SMALL_RANGE = 1 << 18;

    private static final int RANGE_PER_CODE = 512;
    private static final int HASHED_BITS_PER_CODE = 32;
    private static final int ROWS_AT_ONCE = 256;
    private static final int MIN_BITS = 1 << 12;
    private static final int MAX_BITS = 1 << 29;

    /** Distinct, and sorted if hashed. */
    private final long[] codes;

    private final long min;
    private final long max;
    private final boolean hashed;
    private final long[] bits;

    /** Takes over the array, which may have repeats. */
    public CodeSet(long[] given) {
        min = given.length == 0 ? 0 : Longs.min(given);
        max = given.length == 0 ? -1 : Longs.max(given);
        long range = given.length == 0 ? 0 : max - min;
        hashed = range < 0 || range >= Math.clamp((long) RANGE_PER_CODE * given.length, SMALL_RANGE, MAX_BITS);
        long bitsNeeded = hashed ? (long) HASHED_BITS_PER_CODE * given.length : range;
        bits = new long[2 * Integer.highestOneBit(Math.clamp(bitsNeeded, MIN_BITS, MAX_BITS)) / 64];
        if (hashed) {
            Arrays.sort(given);
        }
        int count = 0;
        for (long code : given) {
            boolean repeat = hashed ? count > 0 && code == given[count - 1] : hasBit(code);
            if (!repeat) {
                given[count++] = code;
                int bit = bitOf(code);
                bits[(bit >>> 6) & (bits.length - 1)] |= 1L << bit;
            }
        }
        codes = Arrays.copyOf(given, count);
    }

    public int size() {
        return codes.length;
    }

    /** Each code once, in no particular order. */
    public long get(int place) {
        return codes[place];
    }

    /** Each code once, in an array that must not be changed. */
    public long[] codes() {
        return codes;
    }

    /** False only if no code lies between the two, inclusive. */
    public boolean mayOverlap(long low, long high) {
        return codes.length > 0 && low <= max && min <= high;
    }

    public boolean contains(long code) {
        return hasBit(code) && (hashed ? Arrays.binarySearch(codes, code) >= 0 : min <= code && code <= max);
    }

    /** Writes the rows from {@code from} up to {@code to} whose codes are in the set, and counts them. NULL is ignored. */
    public int select(Codes column, int from, int to, int[] rows) {
        if (codes.length == 1 && column.comparesPacked()) {
            return column.selectEqual(codes[0], from, to, rows);
        }
        long[] read = new long[Math.min(to - from, ROWS_AT_ONCE)];
        int count = 0;
        for (int first = from; first < to; first += read.length) {
            int some = Math.min(read.length, to - first);
            column.readFrom(first, some, read);
            if (codes.length == 1 && !hasOnlyCode(read, some)) {
                continue;
            }
            for (int i = 0; i < some; i++) {
                rows[count] = first + i;
                count += hasBit(read[i]) ? 1 : 0;
            }
        }
        if (bitsAreProof(column)) {
            return count;
        }
        // Confirming in a second pass keeps the first to a few instructions a row.
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (contains(column.get(rows[i]))) {
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }

    /** A look-up without postings finds its key in few runs of rows, and the compiler makes vectors of this. */
    private boolean hasOnlyCode(long[] read, int count) {
        long equal = 0;
        for (int i = 0; i < count; i++) {
            long difference = read[i] ^ min;
            equal |= (difference - 1) & ~difference;
        }
        return equal < 0;
    }

    /** Whether no two codes of the set and the column together share their low bits. */
    private boolean bitsAreProof(Codes column) {
        long range = Math.max(max, column.max()) - Math.min(min, column.min());
        return !hashed && Long.compareUnsigned(range, (long) Long.SIZE * bits.length) < 0;
    }

    private boolean hasBit(long code) {
        int bit = bitOf(code);
        return (bits[(bit >>> 6) & (bits.length - 1)] >>> bit & 1) != 0;
    }

    private int bitOf(long code) {
        return hashed ? Hashing.slot(code, 64 * bits.length) : (int) code;
    }
}
