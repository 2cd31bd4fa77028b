package io.cutline.joinindex.slab;

import io.cutline.shard.join.KeyIds;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/**
 * A slab's slots, sorted by class. The homes that stand for no member come last. No row leaves the slab.
 *
 * @param moves by old slot, the new one, {@link #DROPPED} or {@link #HOMELESS}
 */
record Relayout(Slots slots, Cells cells, int[] moves) {
    /** For a slot that nothing needs. Any rows there are elsewhere too. */
    static final int DROPPED = -1;

    /** For a home that had neither rows nor a member. If rows have come since, its key needs another. */
    static final int HOMELESS = -2;

    /** In place of the class of a home that stands for no member, and stays. */
    private static final int UNLISTED = -3;

    /** Nothing else may change the slab's slots until it is adopted. */
    static Relayout of(Homes homes, Listing listing, int slab, IntPredicate hasRows) {
        Slots old = homes.slots(slab);
        Cells before = listing.cells(slab);
        int[] classes = classesOfSlots(homes, listing, slab, hasRows);
        IntIntHashMap next = new IntIntHashMap();
        for (int from = 0, to; from < classes.length; from = to) {
            to = endOfRun(classes, from);
            next.addTo(classes[from], to - from);
        }
        int[] order = new KeyOrder(List.of(), Optional.of(listing.classes))
                .sorted(Arrays.stream(next.keys().toArray()).filter(ofClass -> ofClass >= 0));
        int size = 0;
        for (int ofClass :
                IntStream.concat(Arrays.stream(order), IntStream.of(UNLISTED)).toArray()) {
            size += next.put(ofClass, size);
        }

        int[] moves = classes.clone();
        int[] oldSlots = new int[size];
        for (int from = 0, to; from < classes.length; from = to) {
            to = endOfRun(classes, from);
            if (classes[from] != DROPPED && classes[from] != HOMELESS) {
                int at = next.addTo(classes[from], to - from) - (to - from);
                for (int slot = from; slot < to; slot++) {
                    moves[slot] = at;
                    oldSlots[at++] = slot;
                }
            }
        }
        Cells cells = new Cells();
        for (int slot = 0; slot < size && classes[oldSlots[slot]] != UNLISTED; slot++) {
            cells.list(slot, classes[oldSlots[slot]], before.pointers.has(oldSlots[slot]));
        }
        cells.seal();
        cells.partners = listing.partnersOf(slab, slot -> moves[slot]);
        return new Relayout(new Slots(Arrays.stream(oldSlots).map(old::id).toArray()), cells, moves);
    }

    private static int endOfRun(int[] values, int from) {
        int to = from + 1;
        while (to < values.length && values[to] == values[from]) {
            to++;
        }
        return to;
    }

    /** By slot, its class or what becomes of it. Rows that stand for no member take the place of a pointer to them, however many they are. */
    private static int[] classesOfSlots(Homes homes, Listing listing, int slab, IntPredicate hasRows) {
        Slots slots = homes.slots(slab);
        Cells cells = listing.cells(slab);
        int[] classes = new int[slots.size()];
        for (int cell = 0; cell < cells.count(); cell++) {
            Arrays.fill(classes, cells.start(cell), cells.start(cell + 1), cells.classOfCell(cell));
        }
        for (int slot = 0; slot < classes.length; slot++) {
            if (!cells.listed.has(slot)) {
                int id = slots.id(slot);
                boolean isHome = id != KeyIds.NONE && homes.of(id) == homes.address(slab, slot);
                classes[slot] =
                        !isHome ? DROPPED : hasRows.test(slot) || homes.copyOf(id) != Homes.NONE ? UNLISTED : HOMELESS;
            }
        }
        cells.pointers.forEach(pointer -> {
            int rows = listing.unlistedRowsOf(slots.id(pointer));
            if (rows != Homes.NONE && homes.slabOf(rows) == slab && classes[homes.slotOf(rows)] < 0) {
                classes[homes.slotOf(rows)] = classes[pointer];
                classes[pointer] = DROPPED;
            }
        });
        return classes;
    }
}
