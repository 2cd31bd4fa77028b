package io.cutline.shard.column;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * One column of a run of rows. It is immutable, though it shares arrays with a builder that may go on past its size.
 *
 * <p>While it may grow, a code takes four bytes if all lie near the first, and otherwise eight. Then it is packed into as few bits
 * as it needs. A NULL row holds an arbitrary code.
 */
public final class Codes implements CodeReader {
    /** Each block of this many rows knows its lowest and highest code, except in a packed column of keywords. */
    public static final int BLOCK_ROWS = 64;

    private final int size;
    private final long base;
    // One of these three holds the rows.
    private final int[] narrow;
    private final long[] wide;
    private final PackedArray packed;
    private final Packing packing;
    /** Whether a packed code counts from the lowest of its block, and not from the packing's base. */
    private final boolean byBlock;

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
        packed = null;
        packing = null;
        byBlock = false;
        // The last block may go on changing, so what is kept by block is copied.
        nullsByBlock = built.anyNull ? Arrays.copyOf(built.nullsByBlock, blocks) : null;
        mins = Arrays.copyOf(built.mins, blocks);
        maxes = Arrays.copyOf(built.maxes, blocks);
        min = built.min;
        max = built.max;
        dictionary = built.dictionary;
    }

    private Codes(Codes same, PackedArray packed, Packing packing, boolean byBlock) {
        this.packed = packed;
        this.packing = packing;
        this.byBlock = byBlock;
        size = same.size;
        base = 0;
        narrow = null;
        wide = null;
        nullsByBlock = same.nullsByBlock;
        min = same.min;
        max = same.max;
        dictionary = same.dictionary;
        mins = dictionary == null ? same.mins : null;
        maxes = dictionary == null ? same.maxes : null;
    }

    /** To count from each block's lowest costs a second cache miss, so it is done only where it saves a good part. */
    private Codes pack() {
        Packing.Builder found = new Packing.Builder();
        showTo(found);
        Packing whole = found.build();
        long widest = 0;
        for (int block = 0; block < mins.length; block++) {
            widest |= mins[block] < maxes[block] ? whole.steps(maxes[block] - mins[block]) : 0;
        }
        int blockBits = Packing.bitsFor(widest);
        boolean fromBlocks = dictionary == null && whole.table() == null && blockBits < whole.bits() - whole.bits() / 8;
        PackedArray all = PackedArray.of(size, fromBlocks ? blockBits : whole.bits(), (first, count, into) -> {
            readFrom(first, count, into);
            long nulls = nullsByBlock == null ? 0 : nullsByBlock[first / BLOCK_ROWS];
            long lowest = mins[first / BLOCK_ROWS];
            for (int i = 0; i < count; i++) {
                into[i] =
                        (nulls >>> i & 1) != 0 ? 0 : fromBlocks ? whole.steps(into[i] - lowest) : whole.encode(into[i]);
            }
        });
        return new Codes(this, all, whole, fromBlocks);
    }

    /** Has the builder make room for all these codes. */
    public void showTo(Packing.Builder builder) {
        if (min > max) {
            return;
        }
        if (packing != null || dictionary != null) {
            builder.addAll(packing != null ? packing : Packing.between(min, max));
            return;
        }
        for (int row = 0; row < size; row++) {
            if (!isNull(row)) {
                builder.add(get(row));
            }
        }
    }

    /** The same, with only what is known of each block left on the heap, if it is packed. */
    Codes offHeap(OffHeapCache offHeapCache) {
        return packed == null ? this : new Codes(this, packed.offHeap(offHeapCache), packing, byBlock);
    }

    public static int blocks(int rows) {
        return Math.ceilDiv(rows, BLOCK_ROWS);
    }

    public int size() {
        return size;
    }

    public long get(int row) {
        if (packed != null) {
            return byBlock ? mins[row >>> 6] + packed.get(row) * packing.step() : packing.decode(packed.get(row));
        }
        return narrow != null ? base + narrow[row] : wide[row];
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        if (packed == null) {
            for (int i = 0; i < count; i++) {
                into[offset + i] = narrow != null ? base + narrow[rows[i]] : wide[rows[i]];
            }
            return;
        }
        packed.read(rows, count, into, offset);
        if (!byBlock) {
            packing.decode(into, offset, offset + count);
        }
        for (int i = 0; byBlock && i < count; i++) {
            into[offset + i] = mins[rows[i] >>> 6] + into[offset + i] * packing.step();
        }
    }

    /** Whether {@link #selectEqual} may be called. */
    boolean comparesPacked() {
        return packed != null && !byBlock && packed.isNarrow();
    }

    /** As {@link CodeSet#select} for one code, without unpacking the rows. */
    int selectEqual(long code, int from, int to, int[] rows) {
        boolean isPossible = min <= code && code <= max && packing.decode(packing.atMost(code)) == code;
        return isPossible ? packed.selectEqual(packing.atMost(code), from, to, rows) : 0;
    }

    /** As {@link #read}, for {@code count} rows in a row. */
    public void readFrom(int first, int count, long[] into) {
        if (packed == null) {
            for (int i = 0; i < count; i++) {
                into[i] = narrow != null ? base + narrow[first + i] : wide[first + i];
            }
            return;
        }
        packed.readFrom(first, count, into);
        if (!byBlock) {
            packing.decode(into, 0, count);
        }
        for (int i = 0; byBlock && i < count; i++) {
            into[i] = mins[(first + i) >>> 6] + into[i] * packing.step();
        }
    }

    @Override
    public boolean isNull(int row) {
        return nullsByBlock != null && (nullsByBlock[row >>> 6] >>> row & 1) != 0;
    }

    @Override
    public boolean hasNulls() {
        return nullsByBlock != null;
    }

    /** A bit for each row of the block that is NULL. */
    public long nulls(int block) {
        return nullsByBlock == null ? 0 : nullsByBlock[block];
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

    /** How many rows have a code of at most {@code code}, in a column of numbers that rise strictly. */
    public int countThrough(long code) {
        if (code >= max || code < min) {
            return code >= max ? size : 0;
        }
        int found = Arrays.binarySearch(mins, code);
        int low = BLOCK_ROWS * (found >= 0 ? found : ~found - 1);
        int high = Math.min(size, low + BLOCK_ROWS);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(middle) <= code) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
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
                + (packed == null ? 0 : packed.bytes())
                + (mins == null ? 0 : 16L * mins.length)
                + (nullsByBlock == null ? 0 : 8L * nullsByBlock.length);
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
        private Runnable betweenBlocks = () -> {};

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

        /** It runs between the blocks that come by {@link #addAll}. */
        void betweenBlocks(Runnable action) {
            betweenBlocks = action;
        }

        /** As {@link #add} for each of a block's worth, or {@link #addNull} where a bit is set. */
        public void addAll(long[] codes, long nulls, int count) {
            betweenBlocks.run();
            long lowest = Long.MAX_VALUE;
            long highest = Long.MIN_VALUE;
            for (int i = 0; i < count; i++) {
                if ((nulls >>> i & 1) == 0) {
                    lowest = Math.min(lowest, codes[i]);
                    highest = Math.max(highest, codes[i]);
                }
            }
            boolean fit = narrow == null
                    || (lowest - base == (int) (lowest - base)
                            && highest - base == (int) (highest - base)
                            && highest - lowest >= 0);
            if (size % BLOCK_ROWS == 0 && count == BLOCK_ROWS && min <= max && fit && size + count <= capacity()) {
                addBlock(codes, nulls, lowest, highest);
                return;
            }
            for (int i = 0; i < count; i++) {
                if ((nulls >>> i & 1) == 0) {
                    add(codes[i]);
                } else {
                    addNull();
                }
            }
        }

        private void addBlock(long[] codes, long nulls, long lowest, long highest) {
            for (int i = 0; i < BLOCK_ROWS; i++) {
                long present = (nulls >>> i & 1) - 1;
                if (narrow != null) {
                    narrow[size + i] = (int) ((codes[i] - base) & present);
                } else {
                    wide[size + i] = codes[i] & present;
                }
            }
            int block = size / BLOCK_ROWS;
            nullsByBlock[block] = nulls;
            anyNull |= nulls != 0;
            mins[block] = lowest;
            maxes[block] = highest;
            min = Math.min(min, lowest);
            max = Math.max(max, highest);
            size += BLOCK_ROWS;
        }

        private int capacity() {
            return narrow != null ? narrow.length : wide.length;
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

        /** As {@link #build}, for when no more rows will come. */
        public Codes pack() {
            return build().pack();
        }

        public long get(int row) {
            return narrow != null ? base + narrow[row] : wide[row];
        }

        private int nextBlock() {
            if (size == capacity()) {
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
