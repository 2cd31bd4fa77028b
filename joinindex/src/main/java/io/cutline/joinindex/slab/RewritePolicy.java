package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;

/**
 * Says when a slab has had enough writes and changes of class to repay a new run.
 *
 * @param view its own, just taken
 * @param worn how many of its slots are out of order
 */
record RewritePolicy(Slab slab, SlabView view, int slots, int worn) {
    /** A slab is worn once it could take in one write for this many rows, or for twice as many if the heap is short. */
    private static final int ROWS_PER_WRITE = 4;

    private static final int FEW_WRITES = 256;

    /** Every scan passes over the tail, so beyond this many writes a slab allows only one for {@link #ROWS_PER_FURTHER_WRITE}. */
    private static final int MANY_WRITES = 16_384;

    private static final int ROWS_PER_FURTHER_WRITE = 256;

    /** That holds only while merging takes no more than about a tenth of a core. */
    private static final int ROWS_MERGED_PER_ROUND = 1 << 18;

    /**
     * Its slots are sorted again once so many are out of order, or one in a few. Fewer cost a scan little, and a small origin that changes fast
     * would have every row rewritten every few seconds.
     */
    private static final Knob MANY_WORN_SLOTS = new Knob("slabs.many_worn_slots", 2048, 0);

    private static final int FEW_SLOTS_PER_WORN = 3;

    /** Beside those, one in this many may be or, until it has rested, one in the next. */
    private static final int SLOTS_PER_WORN = 128;

    private static final int SLOTS_PER_WORN_IN_BURST = 64;
    private static final Knob FEW_WORN_SLOTS = new Knob("slabs.few_worn_slots", 64, 1);

    /** Whatever the shares above, a slab is written afresh once that costs no more than scans have lost to its disorder. */
    private static final Knob DETOURS_PER_ROW = new Knob("slabs.detours_per_row", 16, 1);

    private static final Knob ROWS_OF_ANY_REWRITE = new Knob("slabs.rows_of_any_rewrite", 1 << 14, 1);

    /** It leaves a hole and a pointer, which a scan pays more for than for a row. */
    private static final int WRITES_PER_WORN_SLOT = 8;

    /** Counts what its disorder costs a scan for so many members. */
    void noteScan(long members) {
        slab.detours.addAndGet(disorder() * members / Math.max(1, slots));
    }

    /** In writes. */
    private long disorder() {
        return view.writes() + (long) WRITES_PER_WORN_SLOT * worn;
    }

    /** Whether its disorder has cost scans as much as so many new runs would have. */
    static boolean hasCostRewrites(Slab slab, int rewrites) {
        long rows = (long) slab.run().table().size() + ROWS_OF_ANY_REWRITE.value();
        return slab.detours.get() >= rows * rewrites * DETOURS_PER_ROW.value();
    }

    /** @param roundsOfRest since it was written, for each of the projection's slabs */
    boolean isDue(double roundsOfRest, Rewrite rewrite) {
        int rows = view.run.table().size();
        boolean rested = rewrite.urgent() || roundsOfRest * ROWS_MERGED_PER_ROUND >= rows;
        int rowsPerWrite = rewrite.urgent() ? 2 * ROWS_PER_WRITE : ROWS_PER_WRITE;
        int mostWrites =
                FEW_WRITES + Math.min(rows / rowsPerWrite, rested ? MANY_WRITES + rows / ROWS_PER_FURTHER_WRITE : rows);
        int mostWorn = Math.min(
                slots / FEW_SLOTS_PER_WORN,
                MANY_WORN_SLOTS.value() + slots / (rested ? SLOTS_PER_WORN : SLOTS_PER_WORN_IN_BURST));
        return worn >= FEW_WORN_SLOTS.value() + mostWorn
                || (hasCostRewrites(slab, 1) && isMendable(rewrite))
                || (view.writes() >= mostWrites
                        && view.writesThrough(rewrite.settled()) >= Math.max(mostWrites, view.writes() / 4));
    }

    /** Whether a new run would end most of its disorder. */
    private boolean isMendable(Rewrite rewrite) {
        return disorder() >= FEW_WRITES && 2L * (view.writes() - view.writesThrough(rewrite.settled())) <= disorder();
    }
}
