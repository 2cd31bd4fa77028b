package io.cutline.joinindex.build;

import io.cutline.core.knob.Knob;
import io.cutline.joinindex.slab.Homes;

/** How many slabs of each kind a projection gets. A small slab is quick to write afresh, and a scan pays a little for each. */
record SlabCounts(int ordered, int plain) {
    /** There is a slab for so many rows, until there are {@link #MANY_SLABS}. */
    private static final Knob ROWS_PER_SMALL_SLAB = new Knob("slab_counts.rows_per_small_slab", 1 << 16, 16);

    private static final int MANY_SLABS = 64;
    private static final int ROWS_PER_ORDERED_SLAB = 1 << 21;
    private static final int ROWS_PER_PLAIN_SLAB = 1 << 22;
    private static final int KEYS_PER_ORDERED_SLAB = 1 << 19;

    /** In a join index, one row in this many is expected to have a key that the origin lacks, though all may. */
    private static final int ROWS_PER_STRAY = 1024;

    /** It is laid out afresh once it would get this many times as many slabs. */
    private static final int MOST_GROWTH = 8;

    static SlabCounts of(long rows, boolean hasOrigin, long originKeys) {
        return hasOrigin
                ? new SlabCounts(
                        (int) Math.max(
                                slabsFor(rows / 2, rows / ROWS_PER_ORDERED_SLAB), originKeys / KEYS_PER_ORDERED_SLAB),
                        slabsFor(rows / ROWS_PER_STRAY, rows / (4 * ROWS_PER_PLAIN_SLAB)))
                : new SlabCounts(0, slabsFor(rows, rows / ROWS_PER_PLAIN_SLAB));
    }

    private static int slabsFor(long rows, long least) {
        return (int) Math.max(Math.clamp(rows / ROWS_PER_SMALL_SLAB.value(), 1, MANY_SLABS), least);
    }

    /** Whether these are many times what the homes have. */
    boolean dwarf(Homes homes) {
        return ordered + plain >= MOST_GROWTH * homes.slabs();
    }
}
