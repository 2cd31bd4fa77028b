package io.cutline.joinindex.slab;

import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * The highest bits of a column, turned on their side: for each 64 rows, a long of their first bits, then one of their second, and
 * so on. Those fill a line of the CPU's cache, and a few operations on each compare all 64 rows with a constant. Only rows that tie
 * with it are read from the column.
 */
final class Planes {
    private static final int MOST_PLANES = 8;

    /** Only a range narrower than one part in this many of a wide column's is likely to rule out whole blocks. */
    private static final int NARROW_SHARE = 128;

    private static final int WORDS_AT_ONCE = 256;
    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

    private final PackedColumn column;
    private final MemorySegment memory;
    private final int planes;

    /** How many lower bits it leaves out. */
    private final int shift;

    /** For each block of slots, the highest 16 bits of its rows' lowest code, and then those of their highest. */
    private final char[] extremes;

    private Planes(PackedColumn column, MemorySegment memory, int planes, int blocks) {
        extremes = new char[2 * blocks];
        this.column = column;
        this.memory = memory;
        this.planes = planes;
        shift = column.packing().bits() - planes;
    }

    static Planes of(PackedColumn column, Run run, Runnable checkpoint) {
        int rows = run.table().size();
        int planes = Math.min(MOST_PLANES, column.packing().bits());
        int words = Math.ceilDiv(rows, Long.SIZE);
        Planes made = new Planes(
                column, run.memory().allocate(Long.BYTES * ((long) words * planes + 1)), planes, run.blocks());
        long[] bytes = new long[Long.BYTES];
        for (int word = 0; word < words; word++) {
            if (word % WORDS_AT_ONCE == 0) {
                checkpoint.run();
            }
            made.turn(word, Math.min(Long.SIZE, rows - Long.SIZE * word), bytes);
        }
        for (int block = 0; block < run.blocks(); block++) {
            if (block % Long.SIZE == 0) {
                checkpoint.run();
            }
            made.findExtremes(block, (int) run.bounds(block), (int) (run.bounds(block) >>> Integer.SIZE));
        }
        return made;
    }

    private int highBits(long packed) {
        return (int) (packed >>> Math.max(0, shift + planes - Character.SIZE));
    }

    private void findExtremes(int block, int from, int to) {
        int lowest = Character.MAX_VALUE;
        int highest = 0;
        for (int row = from; row < to; row++) {
            int bits = highBits(column.packed().get(row));
            lowest = Math.min(lowest, bits);
            highest = Math.max(highest, bits);
        }
        extremes[2 * block] = (char) lowest;
        extremes[2 * block + 1] = (char) highest;
    }

    private void turn(int word, int rows, long[] bytes) {
        Arrays.fill(bytes, 0);
        for (int i = 0; i < rows; i++) {
            bytes[i >>> 3] |= column.packed().get(word << 6 | i) >>> shift << (Byte.SIZE * i);
        }
        for (int plane = 0; plane < planes; plane++) {
            long bits = 0;
            for (int i = 0; i < bytes.length; i++) {
                bits |= Long.compress(bytes[i], LOW_BIT_OF_EACH_BYTE << plane) << (Byte.SIZE * i);
            }
            memory.setAtIndex(Layouts.LONG, (long) word * planes + plane, bits);
        }
    }

    /** Passes the rows with a code from one to another or, if negated, with any other code. NULL never passes. */
    MaskTest between(long low, long high, boolean negated) {
        long from = Math.max(low, column.min());
        long to = Math.min(high, column.max());
        Packing packing = column.packing();
        boolean empty = from > to || Long.compareUnsigned(packing.atLeast(from), packing.atMost(to)) > 0;
        return empty
                ? (words, masks, count) -> {
                    for (int i = 0; i < count; i++) {
                        masks[i] &= negated ? ~column.nullsOf(words[i]) : 0;
                    }
                }
                : new Between(packing.atLeast(from), packing.atMost(to), negated ? -1 : 0);
    }

    /** Which rows are at least some number by the bits up to a plane, given which are by those below. Its own bit is all ones or 0. */
    static long overrule(long reaching, long plane, long bit) {
        return reaching ^ ((reaching ^ plane) & (plane ^ bit));
    }

    /** For one thread. */
    private final class Between implements MaskTest {
        private final long low;
        private final long high;
        private final long flip;

        // By mask: the rows that its planes put within the range, and those that they cannot decide.
        private long[] inside = {};
        private long[] tied = {};
        private long[] reaching = {};

        /** Keeps the loop that only fetches from being compiled away. */
        @SuppressWarnings("unused")
        private long fetched;

        // The tied rows, and the mask that each is of.
        private int[] tiedRows = {};
        private int[] tiedMasks = {};
        private long[] tiedCodes = {};
        private int tiedCount;

        Between(long low, long high, long flip) {
            this.low = low;
            this.high = high;
            this.flip = flip;
        }

        @Override
        public void keep(int[] words, long[] masks, int count) {
            if (inside.length < count) {
                inside = new long[Math.min(2 * count, masks.length)];
                tied = new long[inside.length];
            }
            Arrays.fill(inside, 0, count, -1);
            Arrays.fill(tied, 0, count, 0);
            if (low != 0) {
                compare(low, 0, words, count);
            }
            if (high != column.packing().highest()) {
                compare(high + 1, -1, words, count);
            }
            for (int i = 0; i < count; i++) {
                tied[i] &= masks[i];
                masks[i] &= (inside[i] ^ flip) & ~tied[i];
            }
            for (int first = 0; first < count && shift > 0; first += Long.SIZE) {
                listTied(first, Math.min(count, first + Long.SIZE), words);
            }
            settleTied(masks);
            for (int i = 0, end = column.hasNulls() ? count : 0; i < end; i++) {
                masks[i] &= ~column.nullsOf(words[i]);
            }
        }

        @Override
        public int keepEntries(int[] blocks, int[] entries, int count) {
            int from = highBits(low);
            int to = highBits(high);
            if (flip != 0
                    || shift == 0
                    || NARROW_SHARE * (to - from) > highBits(column.packing().highest())) {
                return count;
            }
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int at = Math.min(2 * blocks[entries[i]], extremes.length - 2);
                entries[kept] = entries[i];
                kept += ~((to - extremes[at]) | (extremes[at + 1] - from)) >>> 31;
            }
            return kept;
        }

        /**
         * Keeps {@link #inside} the rows whose highest bits are at least this code's or, if inverted, the others, and adds to {@link #tied}.
         * From the lowest plane up, each that differs overrules those before.
         */
        private void compare(long bound, long invert, int[] words, int count) {
            MemorySegment all = memory;
            long stride = (long) Long.BYTES * planes;
            long sum = 0;
            for (int i = 0; i < count; i++) {
                sum += all.get(Layouts.LONG, stride * words[i]);
            }
            fetched = sum;
            long top = bound >>> shift;
            if (planes == MOST_PLANES) {
                compareEight(top, invert, words, count);
                return;
            }
            // So few planes are the whole column, and leave no ties.
            reaching = ArrayUtil.growNoCopy(reaching, count);
            Arrays.fill(reaching, 0, count, -1);
            for (int plane = 0; plane < planes; plane++) {
                long bit = -(top >>> plane & 1);
                for (int i = 0; i < count; i++) {
                    reaching[i] = overrule(reaching[i], all.get(Layouts.LONG, stride * words[i] + 8L * plane), bit);
                }
            }
            for (int i = 0; i < count; i++) {
                inside[i] &= reaching[i] ^ invert;
            }
        }

        /** Written out, since the compiler does not unroll a loop of reads from native memory. */
        private void compareEight(long top, long invert, int[] words, int count) {
            MemorySegment all = memory;
            long[] bits = new long[MOST_PLANES];
            Arrays.setAll(bits, plane -> -(top >>> plane & 1));
            long mayTie = shift == 0 ? 0 : -1;
            for (int i = 0; i < count; i++) {
                long at = 64L * words[i];
                long a = all.get(Layouts.LONG, at);
                long b = all.get(Layouts.LONG, at + 8);
                long c = all.get(Layouts.LONG, at + 16);
                long d = all.get(Layouts.LONG, at + 24);
                long rows = overrule(overrule(overrule(a | ~bits[0], b, bits[1]), c, bits[2]), d, bits[3]);
                long differing = (a ^ bits[0]) | (b ^ bits[1]) | (c ^ bits[2]) | (d ^ bits[3]);
                a = all.get(Layouts.LONG, at + 32);
                b = all.get(Layouts.LONG, at + 40);
                c = all.get(Layouts.LONG, at + 48);
                d = all.get(Layouts.LONG, at + 56);
                rows = overrule(overrule(overrule(overrule(rows, a, bits[4]), b, bits[5]), c, bits[6]), d, bits[7]);
                differing |= (a ^ bits[4]) | (b ^ bits[5]) | (c ^ bits[6]) | (d ^ bits[7]);
                inside[i] &= rows ^ invert;
                tied[i] |= ~differing & mayTie;
            }
        }

        /** For at most 64 masks. Those that have any are found first, which spares each a branch. */
        private void listTied(int from, int to, int[] words) {
            long withTies = 0;
            int ties = 0;
            for (int i = from; i < to; i++) {
                withTies |= (tied[i] | -tied[i]) >>> 63 << i;
                ties += Long.bitCount(tied[i]);
            }
            tiedRows = ArrayUtil.grow(tiedRows, tiedCount + ties);
            tiedMasks = ArrayUtil.grow(tiedMasks, tiedRows.length);
            for (; withTies != 0; withTies &= withTies - 1) {
                int mask = from + Long.numberOfTrailingZeros(withTies);
                for (long left = tied[mask]; left != 0; left &= left - 1) {
                    tiedMasks[tiedCount] = mask;
                    tiedRows[tiedCount++] = words[mask] << 6 | Long.numberOfTrailingZeros(left);
                }
            }
        }

        /** Reads the tied rows together, so that their cache misses overlap, and puts back those that pass. */
        private void settleTied(long[] masks) {
            tiedCodes = ArrayUtil.growNoCopy(tiedCodes, tiedCount);
            column.packed().read(tiedRows, tiedCount, tiedCodes, 0);
            for (int i = 0; i < tiedCount; i++) {
                long inside = Long.compareUnsigned(tiedCodes[i] - low, high - low) <= 0 ? 1 : 0;
                masks[tiedMasks[i]] |= ((inside ^ flip) & 1) << tiedRows[i];
            }
            tiedCount = 0;
        }
    }
}
