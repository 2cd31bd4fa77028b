package io.cutline.shard.column;

import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * One column of a run of rows. It is immutable, though it shares arrays with a builder that may go on past its size.
 *
 * <p>Codes that all lie near the first take four bytes each. A NULL row holds an arbitrary code.
 */
public final class Codes implements CodeReader {
    /** Each block of this many rows knows its lowest and highest code. */
    public static final int BLOCK_ROWS = 64;

    private final int size;
    private final long base;
    // One of these four holds the rows.
    private final int[] narrow;
    private final long[] wide;
    private final IntBuffer narrowOffHeap;
    private final LongBuffer wideOffHeap;

    private final long[] nullsByBlock;
    private final long[] mins;
    private final long[] maxes;
    private final long min;
    private final long max;
    private final Dictionary dictionary;

    private Codes(Builder built) {
        int blocks = blocks(built.size);
        size = built.size;
        base = built.base;
        narrow = built.narrow;
        wide = built.wide;
        narrowOffHeap = null;
        wideOffHeap = null;
        // The last block may go on changing, so what is kept by block is copied.
        nullsByBlock = built.anyNull ? Arrays.copyOf(built.nullsByBlock, blocks) : null;
        mins = Arrays.copyOf(built.mins, blocks);
        maxes = Arrays.copyOf(built.maxes, blocks);
        min = built.min;
        max = built.max;
        dictionary = built.dictionary;
    }

    private Codes(Codes onHeap, OffHeapCache offHeapCache) {
        size = onHeap.size;
        base = onHeap.base;
        narrow = null;
        wide = null;
        narrowOffHeap = onHeap.narrow == null ? null : offHeapCache.put(onHeap.narrow);
        wideOffHeap = onHeap.wide == null ? null : offHeapCache.put(onHeap.wide);
        nullsByBlock = onHeap.nullsByBlock;
        mins = onHeap.mins;
        maxes = onHeap.maxes;
        min = onHeap.min;
        max = onHeap.max;
        dictionary = onHeap.dictionary;
    }

    /** The same, with only what is known of each block left on the heap. */
    Codes offHeap(OffHeapCache offHeapCache) {
        return narrow == null && wide == null ? this : new Codes(this, offHeapCache);
    }

    public static int blocks(int rows) {
        return Math.ceilDiv(rows, BLOCK_ROWS);
    }

    public int size() {
        return size;
    }

    public long get(int row) {
        if (narrow != null) {
            return base + narrow[row];
        }
        return wide != null ? wide[row] : getOffHeap(row);
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        for (int i = 0; i < count; i++) {
            into[offset + i] = get(rows[i]);
        }
    }

    private long getOffHeap(int row) {
        return narrowOffHeap != null ? base + narrowOffHeap.get(row) : wideOffHeap.get(row);
    }

    @Override
    public boolean isNull(int row) {
        return nullsByBlock != null && (nullsByBlock[row >>> 6] >>> row & 1) != 0;
    }

    @Override
    public boolean hasNulls() {
        return nullsByBlock != null;
    }

    public boolean hasNulls(int block) {
        return nullsByBlock != null && nullsByBlock[block] != 0;
    }

    /** With no value at all, the lowest code is above the highest. The same goes for a block. */
    @Override
    public long min() {
        return min;
    }

    public long min(int block) {
        return mins[block];
    }

    @Override
    public long max() {
        return max;
    }

    public long max(int block) {
        return maxes[block];
    }

    @Override
    public Dictionary dictionary() {
        return dictionary;
    }

    /** How many distinct values a column like this could have. It errs high. */
    public double possibleValues() {
        return dictionary != null ? dictionary.size() : Math.max(0, (double) max - min + 1);
    }

    /** How many rows have a code of at most {@code code}, in a column whose codes rise. */
    public int countThrough(long code) {
        return code >= max ? size : countThrough(this::get, code < min ? 0 : size, code);
    }

    public static int countThrough(IntToLongFunction rising, int size, long code) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rising.applyAsLong(middle) <= code) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** What it takes of the heap. */
    public long bytes() {
        return 160
                + (narrow == null ? 0 : 4L * narrow.length)
                + (wide == null ? 0 : 8L * wide.length)
                + 24L * mins.length;
    }

    /** Appends rows, for one thread at a time. */
    public static final class Builder {
        private final Dictionary dictionary;
        private int size;
        private long base;
        private int[] narrow;
        private long[] wide;
        private long[] nullsByBlock = {};
        private boolean anyNull;
        private long[] mins = {};
        private long[] maxes = {};
        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;

        public Builder(int expectedRows, Dictionary dictionary) {
            this.dictionary = dictionary;
            this.narrow = new int[0];
            grow(Math.max(expectedRows, 1));
        }

        public int size() {
            return size;
        }

        public Dictionary dictionary() {
            return dictionary;
        }

        public void add(long code) {
            int block = nextBlock();
            if (min > max) {
                base = code;
            }
            if (narrow != null && code - base != (int) (code - base)) {
                widen();
            }
            if (narrow != null) {
                narrow[size++] = (int) (code - base);
            } else {
                wide[size++] = code;
            }
            mins[block] = Math.min(mins[block], code);
            maxes[block] = Math.max(maxes[block], code);
            min = Math.min(min, code);
            max = Math.max(max, code);
        }

        /** Adds a boxed value or NULL. False if it is a keyword for which the dictionary has no room. */
        public boolean addValue(Object value) {
            switch (value) {
                case null -> addNull();
                case String keyword -> {
                    int code = dictionary.intern(keyword);
                    if (code == Dictionary.NONE) {
                        return false;
                    }
                    add(code);
                }
                default -> add(Coding.of(value));
            }
            return true;
        }

        public void addNull() {
            int block = nextBlock();
            nullsByBlock[block] |= 1L << size++;
            anyNull = true;
        }

        public Codes build() {
            return new Codes(this);
        }

        public long get(int row) {
            return narrow != null ? base + narrow[row] : wide[row];
        }

        private int nextBlock() {
            if (size == (narrow != null ? narrow.length : wide.length)) {
                grow(size + size / 2 + BLOCK_ROWS);
            }
            return size / BLOCK_ROWS;
        }

        private void grow(int rows) {
            narrow = narrow == null ? null : Arrays.copyOf(narrow, rows);
            wide = wide == null ? null : Arrays.copyOf(wide, rows);
            int known = mins.length;
            nullsByBlock = Arrays.copyOf(nullsByBlock, blocks(rows));
            mins = Arrays.copyOf(mins, blocks(rows));
            maxes = Arrays.copyOf(maxes, blocks(rows));
            Arrays.fill(mins, known, mins.length, Long.MAX_VALUE);
            Arrays.fill(maxes, known, maxes.length, Long.MIN_VALUE);
        }

        private void widen() {
            wide = new long[narrow.length];
            for (int row = 0; row < size; row++) {
                wide[row] = base + narrow[row];
            }
            narrow = null;
        }
    }
}
