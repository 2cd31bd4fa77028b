package io.cutline.shard.part;

import java.util.Arrays;

/**
 * The number at which each row of a part was superseded. One thread writes while others read.
 *
 * <p>A reader at {@code s} learnt of {@code s} after every mark up to it was made. A later mark may reach it in part or not
 * at all, and each of those reads as visible, which is right.
 */
public final class Supersessions {
    /** Bits come first because they stay in the CPU's cache. A page of numbers exists only once a row in it is marked. */
    private record Marks(long[] bits, long[][] pages) {}

    private volatile Marks marks = new Marks(new long[0], new long[0][]);
    private int count;

    /** Takes a row and the number that superseded it. */
    public interface Visitor {
        void visit(int row, long at);
    }

    public void mark(int row, long at) {
        int page = row >>> 6;
        Marks current = marks;
        if (page >= current.bits().length) {
            int pages = Math.max(page + 1, 2 * current.bits().length);
            current = new Marks(Arrays.copyOf(current.bits(), pages), Arrays.copyOf(current.pages(), pages));
            marks = current;
        }
        if (current.pages()[page] == null) {
            current.pages()[page] = new long[64];
        }
        current.pages()[page][row & 63] = at;
        current.bits()[page] |= 1L << row;
        count++;
    }

    /** A row that is not marked is visible at every number. */
    public boolean isMarked(int row) {
        long[] bits = marks.bits();
        return row >>> 6 < bits.length && (bits[row >>> 6] >>> row & 1) != 0;
    }

    public boolean isVisible(int row, long seqNo) {
        return isVisible(marks, row, seqNo);
    }

    /** Keeps, in place, the rows not yet superseded at {@code seqNo}, and counts them. */
    public int keepVisible(int[] rows, int size, long seqNo) {
        Marks current = marks;
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (isVisible(current, rows[i], seqNo)) {
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }

    /** Visits, in row order, the rows superseded at or before {@code seqNo}. */
    public void forEachThrough(long seqNo, Visitor visitor) {
        Marks current = marks;
        for (int page = 0; page < current.bits().length; page++) {
            for (long bits = current.bits()[page]; bits != 0; bits &= bits - 1) {
                int row = page << 6 | Long.numberOfTrailingZeros(bits);
                if (!isVisible(current, row, seqNo)) {
                    visitor.visit(row, current.pages()[page][row & 63]);
                }
            }
        }
    }

    /** How many rows are marked. Other threads than the writer may see fewer. */
    public int count() {
        return count;
    }

    private static boolean isVisible(Marks marks, int row, long seqNo) {
        int page = row >>> 6;
        if (page >= marks.bits().length || (marks.bits()[page] >>> row & 1) == 0) {
            return true;
        }
        long[] numbers = marks.pages()[page];
        long at = numbers == null ? 0 : numbers[row & 63];
        // Nothing is superseded at number 0, so 0 is a mark that has not arrived.
        return at == 0 || at > seqNo;
    }
}
