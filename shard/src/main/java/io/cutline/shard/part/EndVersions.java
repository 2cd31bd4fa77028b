package io.cutline.shard.part;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The number at which each row of a part was superseded. One thread writes while others read.
 *
 * <p>A reader at {@code s} learnt of {@code s} after every mark up to it was made. A later mark may reach it in part or not
 * at all, and each of those reads as visible, which is right.
 */
public final class EndVersions {
    private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(long[][].class);
    private static final int FIRST_PAGE_MARKS = 2;

    /**
     * Bits come first because they stay in the CPU's cache. A page lists the marks of 64 rows, each as its number and then the row's
     * low six bits. Nothing is superseded at number 0, so 0 is a free place. Most pages have no mark above a reader's
     * number, which {@code highest} shows without fetching them.
     */
    private record Marks(long[] bits, long[] highest, long[][] pages) {}

    private volatile Marks marks = new Marks(new long[0], new long[0], new long[0][]);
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
            current = new Marks(
                    Arrays.copyOf(current.bits(), pages),
                    Arrays.copyOf(current.highest(), pages),
                    Arrays.copyOf(current.pages(), pages));
            marks = current;
        }
        long[] known = current.pages()[page];
        int used = Long.bitCount(current.bits()[page]);
        if (known == null || used == known.length) {
            known = known == null ? new long[FIRST_PAGE_MARKS] : Arrays.copyOf(known, 2 * used);
            // A reader that finds the larger page must find the earlier marks in it.
            PAGE.setRelease(current.pages(), page, known);
        }
        known[used] = at << 6 | (row & 63);
        current.highest()[page] = Math.max(current.highest()[page], at);
        // A reader that sees the bit must see that too.
        VarHandle.releaseFence();
        current.bits()[page] |= 1L << row;
        count++;
    }

    public boolean isVisible(int row, long seqNo) {
        return isVisible(marks, row, seqNo);
    }

    /** The number that superseded a row, for a reader that knows it to be superseded. */
    public long endOf(int row) {
        return numberOf(marks, row);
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

    /** Of some rows among the 64 of a page, a bit for each that is not yet superseded at {@code seqNo}. */
    public long keepVisible(int page, long rows, long seqNo) {
        Marks current = marks;
        long marked = page < current.bits().length ? current.bits()[page] & rows : 0;
        if (marked == 0) {
            return rows;
        }
        VarHandle.acquireFence();
        long visible = rows & ~marked;
        for (long left = current.highest()[page] > seqNo ? marked : 0; left != 0; left &= left - 1) {
            int row = page << 6 | Long.numberOfTrailingZeros(left);
            visible |= numberOf(current, row) > seqNo ? 1L << row : 0;
        }
        return visible;
    }

    /** Visits, in row order, the rows superseded at or before {@code seqNo}. */
    public void forEachThrough(long seqNo, Visitor visitor) {
        Marks current = marks;
        for (int page = 0; page < current.bits().length; page++) {
            for (long bits = current.bits()[page]; bits != 0; bits &= bits - 1) {
                int row = page << 6 | Long.numberOfTrailingZeros(bits);
                if (!isVisible(current, row, seqNo)) {
                    visitor.visit(row, numberOf(current, row));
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
        VarHandle.acquireFence();
        return marks.highest()[page] > seqNo && numberOf(marks, row) > seqNo;
    }

    /** The highest number of all for a mark that has not arrived. */
    private static long numberOf(Marks marks, int row) {
        long[] page = (long[]) PAGE.getAcquire(marks.pages(), row >>> 6);
        for (int i = 0; page != null && i < page.length; i++) {
            long mark = page[i];
            if (mark != 0 && (mark & 63) == (row & 63)) {
                return mark >>> 6;
            }
        }
        return Long.MAX_VALUE;
    }
}
