package io.cutline.shard.column;

import java.util.Arrays;
import org.apache.lucene.util.MathUtil;

/**
 * A way to write some codes as small numbers, in the same order: each as its distance from the lowest, in steps of their greatest
 * common divisor, or as its place in a table of them all. Steps shorten dates, and tables shorten doubles that have few values.
 *
 * @param highest no code is written as more than this, which is unsigned
 * @param table null unless it is used
 */
public record Packing(long base, long step, long highest, long[] table) {
    /** For the numbers from {@code min} to {@code max}. There may be none. */
    public static Packing between(long min, long max) {
        return min > max ? new Packing(0, 1, 0, null) : new Packing(min, 1, max - min, null);
    }

    public static int bitsFor(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    public int bits() {
        return bitsFor(highest);
    }

    public long encode(long code) {
        long packed = table != null ? Arrays.binarySearch(table, code) : steps(code - base);
        assert Long.compareUnsigned(packed, highest) <= 0 && decode(packed) == code : code + " was not foreseen";
        return packed;
    }

    /** What the lowest code from this one on is written as. This one lies within those that it can write. */
    public long atLeast(long code) {
        long below = atMost(code);
        return decode(below) == code ? below : below + 1;
    }

    /** The same for the highest code up to this one. */
    public long atMost(long code) {
        if (table == null) {
            return Long.divideUnsigned(code - base, step);
        }
        int found = Arrays.binarySearch(table, code);
        return found >= 0 ? found : ~found - 1;
    }

    /** The distance between two codes, in steps. */
    long steps(long distance) {
        return step == 1 ? distance : distance / step;
    }

    public long decode(long packed) {
        return table != null ? table[(int) packed] : base + packed * step;
    }

    /** Decodes in place. */
    public void decode(long[] values, int from, int to) {
        if (table != null) {
            for (int i = from; i < to; i++) {
                values[i] = table[(int) values[i]];
            }
        } else if (base != 0 || step != 1) {
            for (int i = from; i < to; i++) {
                values[i] = base + values[i] * step;
            }
        }
    }

    /** Is shown some codes, and finds their shortest packing. */
    public static final class Builder {
        private static final int MOST_IN_TABLE = 256;
        private static final long SCATTER = 0x9E3779B97F4A7C15L;
        /** The distance between two codes within this of 0 cannot overflow. */
        private static final long MODERATE = Long.MAX_VALUE / 2;

        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;
        /** 0 while all are equal. */
        private long step;
        /** The distinct codes, in order. Null once they are too many. */
        private long[] few = new long[MOST_IN_TABLE];

        /** By a hash of a code, where it last was among those. */
        private final byte[] guesses = new byte[1 << Byte.SIZE];

        private int count;

        public void add(long code) {
            int place = (int) ((code * SCATTER) >>> (Long.SIZE - Byte.SIZE));
            if (few != null && count > 0 && few[Byte.toUnsignedInt(guesses[place])] == code) {
                return;
            }
            if (code < -MODERATE || code > MODERATE) {
                step = 1;
            } else if (step != 1 && min <= max && (step == 0 || (code - min) % step != 0)) {
                step = MathUtil.gcd(step, code - min);
            }
            min = Math.min(min, code);
            max = Math.max(max, code);
            if (few != null) {
                guesses[place] = (byte) list(code);
            }
        }

        /** As if shown every code that the other can write. */
        void addAll(Packing other) {
            if (other.table != null) {
                Arrays.stream(other.table).forEach(this::add);
            } else if (Long.compareUnsigned(other.highest, MOST_IN_TABLE) < 0) {
                for (long packed = 0; packed <= other.highest; packed++) {
                    add(other.decode(packed));
                }
            } else {
                few = null;
                add(other.decode(0));
                add(other.decode(1));
                add(other.decode(other.highest));
            }
        }

        /** Gives its place. */
        private int list(long code) {
            int at = ~Arrays.binarySearch(few, 0, count, code);
            if (at >= 0 && count == MOST_IN_TABLE) {
                few = null;
            } else if (at >= 0) {
                System.arraycopy(few, at, few, at + 1, count++ - at);
                few[at] = code;
            }
            return at >= 0 ? at : ~at;
        }

        public Packing build() {
            Packing bySteps = step <= 1 ? between(min, max) : new Packing(min, step, (max - min) / step, null);
            return few != null && count > 0 && bySteps.bits() > Byte.SIZE
                    ? new Packing(0, 1, count - 1, Arrays.copyOf(few, count))
                    : bySteps;
        }
    }
}
