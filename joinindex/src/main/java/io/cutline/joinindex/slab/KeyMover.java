package io.cutline.joinindex.slab;

import io.cutline.core.knob.Knob;
import java.util.function.BooleanSupplier;
import org.apache.lucene.internal.hppc.IntArrayList;

/** Brings the rows that a slab's pointers lead to into its tail, just before it is written afresh. For the thread that rewrites. */
record KeyMover(Slabs slabs, Homes homes, Listing listing) {
    /** A pointer costs a scan about as much as a few dozen rows do, so a key with more is <i>hot</i>, and stays where it is. */
    private static final Knob MOST_ROWS_OF_MOVED_KEY = new Knob("slabs.most_rows_of_moved_key", 256, 2);

    /** Scans wait meanwhile. */
    private static final int ROWS_AT_ONCE = 2048;

    /** Says whether it has dealt with every pointer. */
    boolean fill(int slab, BooleanSupplier hasRoom, Runnable checkpoint) {
        IntArrayList pointers = new IntArrayList();
        listing.cells(slab).pointers.forEach(pointers::add);
        for (int next = 0; next < pointers.size(); ) {
            checkpoint.run();
            if (!hasRoom.getAsBoolean()) {
                return false;
            }
            // The cache misses are taken before scans have to wait.
            IntArrayList some = new IntArrayList();
            for (int rows = 0; next < pointers.size() && rows < ROWS_AT_ONCE; next++) {
                int more = rowsToBring(slab, pointers.get(next));
                if (more >= 0) {
                    some.add(pointers.get(next));
                    rows += more + 1;
                }
            }
            if (!some.isEmpty()) {
                slabs.whileMoving(() -> bring(slab, some));
            }
        }
        return true;
    }

    /** Negative if the slot is to stay a pointer. */
    private int rowsToBring(int slab, int slot) {
        int id = homes.slots(slab).id(slot);
        int home = homes.of(id);
        if (home == Homes.NONE) {
            return 0;
        }
        int unlisted = listing.unlistedRowsOf(id);
        boolean possible = unlisted != Homes.NONE
                ? homes.slabOf(unlisted) != slab
                : homes.copyOf(id) == Homes.NONE && homes.spareCopies() > 0;
        int rows = possible ? slabs.rowsAt(home, MOST_ROWS_OF_MOVED_KEY.value() + 1) : -1;
        return rows > MOST_ROWS_OF_MOVED_KEY.value() ? -1 : rows;
    }

    private void bring(int slab, IntArrayList slots) {
        for (int slot : slots.toArray()) {
            int id = homes.slots(slab).id(slot);
            int address = homes.address(slab, slot);
            if (!homes.claim(id, address)) {
                int unlisted = listing.unlistedRowsOf(id);
                if (unlisted == Homes.NONE && homes.copyOf(id) != Homes.NONE) {
                    continue;
                }
                slabs.copyRows(homes.of(id), address);
                homes.replace(id, unlisted, address);
            }
            listing.noteFilled(id, address);
        }
    }
}
