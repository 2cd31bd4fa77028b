package io.cutline.joinindex.slab;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which rows of a run or a tail writes have ended, and at what numbers. One thread writes while others read.
 *
 * <p>Writes are followed in <i>rounds</i> of about a second. Each 64 rows have a bit for each that has ended, and the round of the last
 * to do so. Nearly every reader is past that round, and needs no more. Others go back through the marks of those rows, to those that
 * they are not past. A mark that a reader sees in part or not at all is later than the reader, and leaves its row visible.
 */
final class Ends {
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

    // The longs of a mark.
    private static final int ROW_AND_SLOT = 0;
    private static final int NAME = 1;
    private static final int AT = 2;
    private static final int EARLIER = 3;
    private static final int ROUND = 4;
    private static final int LONGS = 5;

    interface Visitor {
        void visit(int row, int slot, long name, long at, int round);
    }

    private final int expectedRows;

    /** For each 64 rows their bits, and then a link: the highest round in the high half, and in the low the last mark. Rounds start at 1. */
    private volatile long[] words = {};

    private volatile long[] marks = {};
    private volatile int count;

    Ends(int expectedRows) {
        this.expectedRows = expectedRows;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void mark(int row, int slot, long name, long at, int round) {
        int word = 2 * (row >>> 6);
        if (word >= words.length) {
            words = Arrays.copyOf(words, 2 * Math.ceilDiv(row < expectedRows ? expectedRows : 2 * row + 1, Long.SIZE));
        }
        int first = LONGS * count;
        if (first == marks.length) {
            marks = Arrays.copyOf(marks, LONGS * (count + count / 2 + 4));
        }
        long[] bits = words;
        long[] all = marks;
        assert (bits[word] >>> row & 1) == 0 : "a row ended twice";
        long earlier = bits[word + 1];
        all[first + ROW_AND_SLOT] = (long) slot << Integer.SIZE | row;
        all[first + NAME] = name;
        all[first + AT] = at;
        all[first + EARLIER] = earlier;
        all[first + ROUND] = round;
        // Whoever sees the bit must find the link, and whoever sees that must find the mark.
        WORD.setRelease(bits, word + 1, (long) Math.max(round, roundOf(earlier)) << Integer.SIZE | count);
        WORD.setRelease(bits, word, bits[word] | 1L << row);
        count++;
    }

    private static int roundOf(long link) {
        return (int) (link >>> Integer.SIZE);
    }

    /** As {@link MaskTest#keep}, for the rows that had not ended for a reader. */
    void keepVisible(int[] wanted, long[] masks, int size, Sight sight, long[] scratch) {
        long[] bits = words;
        if (bits.length == 0) {
            return;
        }
        for (int i = 0; i < size; i++) {
            scratch[i] = bits[2 * wanted[i]];
        }
        VarHandle.acquireFence();
        for (int i = 0; i < size; i++) {
            long link = (long) WORD.getAcquire(bits, 2 * wanted[i] + 1);
            masks[i] &= roundOf(link) > sight.settledRound() ? ~scratch[i] | endedAfter(sight, link) : ~scratch[i];
        }
    }

    /** Takes the rows of one word, as in a {@link MaskTest}. */
    interface Words {
        void accept(int word, long rows);
    }

    /** Gives those of the rows from one up to another that had ended for a reader. */
    void forEachEnded(int from, int to, Sight sight, Words out) {
        long[] bits = words;
        for (int word = from >>> 6, end = Math.min(bits.length / 2, (to + 63) >>> 6); word < end; word++) {
            long ended = (long) WORD.getAcquire(bits, 2 * word);
            if (ended != 0) {
                ended &= ~endedAfter(sight, (long) WORD.getAcquire(bits, 2 * word + 1));
                out.accept(word, ended & BitRanges.within(word, from, to));
            }
        }
    }

    boolean isVisible(int row, Sight sight) {
        long[] bits = words;
        int word = 2 * (row >>> 6);
        return word >= bits.length
                || ((long) WORD.getAcquire(bits, word) >>> row & 1) == 0
                || (endedAfter(sight, (long) WORD.getAcquire(bits, word + 1)) >>> row & 1) != 0;
    }

    private long endedAfter(Sight sight, long lastLink) {
        long[] all = marks;
        long rows = 0;
        for (long link = lastLink; roundOf(link) > sight.settledRound(); link = all[LONGS * (int) link + EARLIER]) {
            int first = LONGS * (int) link;
            if (all[first + AT] > sight.of(RowName.member(all[first + NAME]))) {
                rows |= 1L << all[first + ROW_AND_SLOT];
            }
        }
        return rows;
    }

    /** The marks so far, in the order in which they were made. */
    void forEach(Visitor visitor) {
        int end = LONGS * count;
        long[] all = marks;
        for (int first = 0; first < end; first += LONGS) {
            visit(all, first, visitor);
        }
    }

    private static void visit(long[] all, int first, Visitor visitor) {
        long where = all[first + ROW_AND_SLOT];
        visitor.visit((int) where, (int) (where >>> Integer.SIZE), all[first + NAME], all[first + AT], (int)
                all[first + ROUND]);
    }

    /** Only for the thread that writes. */
    boolean isMarked(int row) {
        int word = 2 * (row >>> 6);
        return word < words.length && (words[word] >>> row & 1) != 0;
    }

    /** Gives the row's mark, if it has one. Only for the thread that writes. */
    void visit(int row, Visitor visitor) {
        if (isMarked(row)) {
            int first = LONGS * (int) words[2 * (row >>> 6) + 1];
            while ((int) marks[first + ROW_AND_SLOT] != row) {
                first = LONGS * (int) marks[first + EARLIER];
            }
            visit(marks, first, visitor);
        }
    }

    /** The rows that had ended for every reader at or past these numbers. */
    BitSet through(Sight settled) {
        BitSet rows = new BitSet();
        forEach((row, _, name, at, _) -> {
            if (at <= settled.of(RowName.member(name))) {
                rows.set(row);
            }
        });
        return rows;
    }

    int count() {
        return count;
    }

    long bytes() {
        return 8L * words.length + 8L * marks.length;
    }
}
