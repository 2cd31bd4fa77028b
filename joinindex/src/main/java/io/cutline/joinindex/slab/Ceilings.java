package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.internal.hppc.IntDoubleHashMap;

/**
 * For each slot of a run and its tail, a bound on the sum of a column over any of its rows, or on their count. It is a <i>level</i> in one byte. A
 * search for the largest groups passes over the slots, and the whole blocks, whose bounds are too low.
 *
 * <p>Only positive values count, so no filter and no ended row can raise a sum above it. Nothing bounds a slot that has a NULL, since a
 * sum of only those may rank first.
 */
final class Ceilings {
    static final int UNBOUNDED = 255;
    private static final int LEVELS_PER_DOUBLING = 4;
    private static final int BYTES_PER_TAIL_ROW = 24;

    /** Makes up for what an addition of doubles may lose. */
    private static final double ROUNDING_UP = 1 + 0x1p-50;

    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;
    private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

    /** By level, the sum that it is at least. */
    private static final double[] SUMS = new double[UNBOUNDED];

    static {
        for (int level = 1; level < UNBOUNDED; level++) {
            SUMS[level] = Math.ceil(Math.pow(2, (level - 1.0) / LEVELS_PER_DOUBLING));
        }
    }

    private final MemorySegment levels;

    /** By block, the highest of its levels. */
    private final byte[] highest;

    /** Null for counts of rows. */
    private final Stored column;

    /** For each slot that has rows in the tail, a bound on the sum of all its rows. */
    private final IntDoubleHashMap withTail = new IntDoubleHashMap(0);

    /** The levels cover so many of the tail's first rows. */
    private volatile int tailRows;

    private Ceilings(Stored column, MemorySegment levels, int blocks) {
        this.column = column;
        this.levels = levels;
        highest = new byte[blocks];
    }

    /** @param ranked null for counts of rows */
    static Ceilings of(Stored ranked, Run run, Runnable checkpoint) {
        PackedColumn column = ranked == null ? null : run.table().codes(ranked);
        Ceilings made = new Ceilings(ranked, run.memory().allocate((long) Long.SIZE * run.blocks()), run.blocks());
        for (int block = 0; block < run.blocks(); block++) {
            if (block % Long.SIZE == 0) {
                checkpoint.run();
            }
            int row = (int) run.bounds(block);
            int end = (int) (run.bounds(block) >>> Integer.SIZE);
            for (long left = run.withRows(block); left != 0; left &= left - 1) {
                long sum = 0;
                do {
                    long value =
                            column == null ? 1 : column.isNull(row) ? Long.MAX_VALUE : Math.max(0, column.get(row));
                    sum = sum + value < 0 ? Long.MAX_VALUE : sum + value;
                    row++;
                } while (row < end && (run.firsts(row >>> 6) >>> row & 1) == 0);
                made.set(block, Long.numberOfTrailingZeros(left), sum == Long.MAX_VALUE ? UNBOUNDED : levelOf(sum));
            }
        }
        return made;
    }

    /** Raises the levels to cover the rows of the run's tail too, apart from those of slots beyond its {@link #blocks}. */
    void cover(LooseRows tail) {
        if (tailRows < tail.size()) {
            raise(tail);
        }
    }

    /** A level only rises, so whoever reads one meanwhile still has a bound for an earlier tail. */
    private synchronized void raise(LooseRows tail) {
        CodeReader codes = column == null ? null : tail.codes(column);
        int[] one = new int[1];
        long[] value = {1};
        for (int row = tailRows; row < tail.size(); row++) {
            int slot = tail.keys()[row];
            if (slot >>> 6 < blocks()) {
                one[0] = row;
                if (codes != null) {
                    codes.read(one, 1, value, 0);
                }
                int level = Byte.toUnsignedInt(levels.get(Layouts.BYTE, slot));
                boolean unbounded = level == UNBOUNDED || (column != null && (codes == null || codes.isNull(row)));
                double before = unbounded ? Double.POSITIVE_INFINITY : withTail.getOrDefault(slot, SUMS[level]);
                double sum = (before + Math.max(0, value[0])) * ROUNDING_UP;
                withTail.put(slot, sum);
                set(slot >>> 6, slot & 63, Math.max(level, sum < 0x1p62 ? levelOf((long) sum) : UNBOUNDED));
            }
        }
        tailRows = Math.max(tailRows, tail.size());
    }

    int blocks() {
        return highest.length;
    }

    /** About what it takes of the heap for the tail. */
    long tailBytes() {
        return (long) BYTES_PER_TAIL_ROW * tailRows;
    }

    private void set(int block, int bit, int level) {
        levels.set(Layouts.BYTE, (long) block << 6 | bit, (byte) level);
        highest[block] = (byte) Math.max(level, Byte.toUnsignedInt(highest[block]));
    }

    /** The lowest that bounds this sum. Rounding to a double keeps the order of sums, and they are compared as doubles. */
    private static int levelOf(long sum) {
        int level = Math.max(0, LEVELS_PER_DOUBLING * (Long.SIZE - 1 - Long.numberOfLeadingZeros(sum)) - 2);
        while (level < UNBOUNDED && SUMS[level] < (double) sum) {
            level++;
        }
        return level;
    }

    /** The lowest level of a slot whose sum may be above this. */
    static int leastLevelAbove(double sum) {
        int level = 0;
        while (level < UNBOUNDED && SUMS[level] <= sum) {
            level++;
        }
        return level;
    }

    /** The highest level of a block's slots. */
    int highest(int block) {
        return block < highest.length ? Byte.toUnsignedInt(highest[block]) : 0;
    }

    /** Writes, for each of some blocks, which of its slots have at least this level. */
    void reaching(int[] blocks, int count, int level, long[] into) {
        int[] high = new int[count];
        int found = 0;
        for (int i = 0; i < count; i++) {
            into[i] = 0;
            high[found] = i;
            found += ((level - 1 - highest(blocks[i])) & (blocks[i] - highest.length)) >>> 31;
        }
        // In a loop of its own, where the cache misses overlap.
        for (int i = 0; i < found; i++) {
            into[high[i]] = levels.get(Layouts.BYTE, (long) blocks[high[i]] << 6);
        }
        for (int i = 0; i < found; i++) {
            into[high[i]] = reaching(blocks[high[i]], level);
        }
    }

    /** Which of a block's slots have at least this level. */
    private long reaching(int block, int level) {
        // Each byte gets sixteen bits, in which the addition carries into the ninth.
        long addend = (256L - level) * (LOW_BIT_OF_EACH_BYTE & EVEN_BYTES);
        long slots = 0;
        for (int first = 0; first < Long.SIZE; first += Long.BYTES) {
            long eight = levels.get(Layouts.LONG, (long) block << 6 | first);
            long even = ((eight & EVEN_BYTES) + addend) >>> Byte.SIZE & EVEN_BYTES;
            long odd = ((eight >>> Byte.SIZE & EVEN_BYTES) + addend) & ~EVEN_BYTES;
            slots |= Long.compress(even | odd, LOW_BIT_OF_EACH_BYTE) << first;
        }
        return slots;
    }
}
