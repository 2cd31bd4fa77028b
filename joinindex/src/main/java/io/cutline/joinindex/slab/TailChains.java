package io.cutline.joinindex.slab;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Leads from a slot to its rows in a tail, the newest first. One thread adds while others read. A reader may meet rows that are later
 * than its view of the tail.
 *
 * @param withRows by block, the slots that have rows. The last is always empty
 * @param heads by the low bits of a slot, the last row with those, plus one
 * @param links by row, its slot in the high half, and in the low what its chain's head was before it
 */
record TailChains(long[] withRows, int[] heads, long[] links) {
    static final TailChains EMPTY = new TailChains(new long[1], new int[1], new long[0]);

    private static final int LEAST_ROWS = 16;

    /** Takes the rows in turn. Gives itself, or a larger one that takes its place. */
    TailChains add(int row, int slot) {
        TailChains roomy = row < links.length ? this : withMoreRows();
        int block = slot >>> 6;
        if (block + 1 >= withRows.length) {
            roomy = new TailChains(Arrays.copyOf(withRows, block + block / 8 + 2), roomy.heads, roomy.links);
        }
        roomy.link(row, slot);
        roomy.withRows[block] |= 1L << slot;
        return roomy;
    }

    private TailChains withMoreRows() {
        int rows = Math.max(LEAST_ROWS, 2 * links.length);
        var larger = new TailChains(withRows, new int[rows], new long[rows]);
        for (int row = 0; row < links.length; row++) {
            larger.link(row, (int) (links[row] >>> Integer.SIZE));
        }
        return larger;
    }

    private void link(int row, int slot) {
        int chain = slot & (heads.length - 1);
        links[row] = (long) slot << Integer.SIZE | heads[chain];
        // Whoever sees the head must find its link.
        VarHandle.releaseFence();
        heads[chain] = row + 1;
    }

    /** Gives a slot's rows below a limit until the taker has had enough. Not while rows are being added. */
    void visit(int slot, int rows, IntPredicate wantsMore) {
        for (int link = heads[slot & (heads.length - 1)]; link != 0; link = (int) links[link - 1]) {
            if (link <= rows && (int) (links[link - 1] >>> Integer.SIZE) == slot && !wantsMore.test(link - 1)) {
                return;
            }
        }
    }

    long bytes() {
        return 8L * withRows.length + 4L * heads.length + 8L * links.length;
    }
}
