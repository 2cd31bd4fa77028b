package io.cutline.shard.projection;

import io.cutline.core.expr.value.SeededHash;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/**
 * Gives each of a projection's keys a small number of its own, its place. For codes that lie close together, as a dictionary's
 * do, that is the distance from the lowest. For others it is a slot of a hash table. Some places have no key.
 *
 * <p>Rows lie in the order of their places. So where many keywords come as another dictionary's numbers, a table gives them places in
 * the order of those, and a list that picks stretches of numbers reads stretches of rows.
 */
final class KeyPlaces {
    /** Codes count as close if their range is no wider than this, or than twice the rows. */
    private static final int SMALL_RANGE = 1 << 17;

    private static final int FIRST_SLOTS = 16;

    private final long min;
    private final long max;
    /** Distances from the lowest code, and 0 where free. The lowest itself has the place after the last. Null if codes are close. */
    private final MemorySegment slots;

    /** By distance from the lowest code, an int: its place. Codes that no row has share the place 0. Null unless it gives the places. */
    private final MemorySegment table;

    private final long count;

    private KeyPlaces(long min, long max, MemorySegment slots) {
        this(min, max, slots, null, slots == null ? max - min + 1 : length(slots) + 1);
    }

    private KeyPlaces(long min, long max, MemorySegment slots, MemorySegment table, long count) {
        this.min = min;
        this.max = max;
        this.slots = slots;
        this.table = table;
        this.count = count;
    }

    /** Whether enough more of a dictionary's values have come as numbers to repay putting the rows in their order. */
    static boolean repaysOrdering(Dictionary dictionary, int translatedBefore, ProjectionMode mode) {
        return dictionary != null
                && dictionary.translated() - translatedBefore
                        > Math.max(mode.isForced() ? 0 : SMALL_RANGE, dictionary.size() / 4);
    }

    /**
     * @param codes arrays of longs from {@code min} to {@code max}, with {@code rows} in all
     * @param dictionary null unless they are keywords, and are to be put in the order of its translations
     */
    static KeyPlaces of(
            List<MemorySegment> codes,
            int rows,
            long min,
            long max,
            Dictionary dictionary,
            NativeMemory kept,
            NativeMemory scratch,
            Sorter.Checkpoint checkpoint)
            throws NoRoomException {
        if (rows == 0) {
            return new KeyPlaces(0, 0, null);
        }
        if (Long.compareUnsigned(max - min, Math.max(SMALL_RANGE, 2L * rows)) < 0) {
            return dictionary != null
                    ? inOrderOf(dictionary.translatedCodes(), codes, min, max, kept, checkpoint)
                    : new KeyPlaces(min, max, null);
        }
        MemorySegment table = scratch.allocate((long) Long.BYTES * FIRST_SLOTS);
        long distinct = 0;
        for (MemorySegment some : codes) {
            checkpoint.pass();
            for (long i = 0; i < length(some); i++) {
                if (insert(table, some.getAtIndex(Layouts.LONG, i) - min) && 2 * ++distinct > length(table)) {
                    table = doubled(table, scratch);
                }
            }
        }
        return new KeyPlaces(min, max, kept.allocate(table.byteSize()).copyFrom(table));
    }

    /** @param order as {@link Dictionary#translatedCodes} gives it. Codes that it leaves out come last */
    private static KeyPlaces inOrderOf(
            List<int[]> order,
            List<MemorySegment> codes,
            long min,
            long max,
            NativeMemory kept,
            Sorter.Checkpoint checkpoint)
            throws NoRoomException {
        FixedBitSet unplaced = new FixedBitSet((int) (max - min + 1));
        for (MemorySegment some : codes) {
            checkpoint.pass();
            for (long i = 0; i < length(some); i++) {
                unplaced.set((int) (some.getAtIndex(Layouts.LONG, i) - min));
            }
        }
        MemorySegment table = kept.allocate((long) Integer.BYTES * unplaced.length());
        int count = 0;
        for (int[] some : order) {
            checkpoint.pass();
            for (int entry : some) {
                long distance = entry - 1 - min;
                if (distance >= 0 && distance < unplaced.length() && unplaced.getAndClear((int) distance)) {
                    table.setAtIndex(Layouts.INT, distance, ++count);
                }
            }
        }
        for (int distance = 0; distance < unplaced.length(); distance++) {
            if (unplaced.get(distance)) {
                table.setAtIndex(Layouts.INT, distance, ++count);
            }
        }
        return new KeyPlaces(min, max, null, table, count + 1L);
    }

    long count() {
        return count;
    }

    /** Negative, or a place with no key, if no row has the code. */
    long placeOf(long code) {
        if (code < min || code > max) {
            return -1;
        }
        if (slots == null) {
            return placeAt(code - min);
        }
        return code == min ? length(slots) : slotOf(slots, code - min);
    }

    /** Writes the places of those codes that {@link #placeOf} does not rule out, and counts them. */
    int find(long[] codes, int from, int to, long[] into) {
        int found = 0;
        long last = entries() - 1;
        for (int i = from; i < to; i++) {
            long entry = slots == null ? codes[i] - min : placeOf(codes[i]);
            into[found] = entry;
            found += (int) (~(entry | (last - entry)) >>> 63);
        }
        if (table != null) {
            // In a loop of its own and with no branch, so that the cache misses overlap.
            MemorySegment places = table;
            for (int i = 0; i < found; i++) {
                into[i] = places.get(Layouts.INT, into[i] * Integer.BYTES);
            }
        }
        return found;
    }

    /** Each key has one entry below this. */
    long entries() {
        return table != null ? max - min + 1 : count;
    }

    /** A place with no key, if the entry has none. */
    long placeAt(long entry) {
        return table != null ? table.getAtIndex(Layouts.INT, entry) : entry;
    }

    /** Only for an entry that has a key. */
    long codeAt(long entry) {
        if (slots == null) {
            return min + entry;
        }
        return entry == length(slots) ? min : min + slots.getAtIndex(Layouts.LONG, entry);
    }

    private static MemorySegment doubled(MemorySegment table, NativeMemory memory) throws NoRoomException {
        MemorySegment larger = memory.allocate(2 * table.byteSize());
        for (long slot = 0; slot < length(table); slot++) {
            insert(larger, table.getAtIndex(Layouts.LONG, slot));
        }
        return larger;
    }

    /** Says whether it is new. */
    private static boolean insert(MemorySegment table, long distance) {
        if (distance == 0) {
            return false;
        }
        long slot = slotOf(table, distance);
        boolean free = table.getAtIndex(Layouts.LONG, slot) == 0;
        table.setAtIndex(Layouts.LONG, slot, distance);
        return free;
    }

    /** Its own slot, or the free one that it would take. */
    private static long slotOf(MemorySegment table, long distance) {
        long mask = length(table) - 1;
        for (long slot = SeededHash.of(distance) & mask; ; slot = (slot + 1) & mask) {
            long found = table.getAtIndex(Layouts.LONG, slot);
            if (found == 0 || found == distance) {
                return slot;
            }
        }
    }

    private static long length(MemorySegment longs) {
        return longs.byteSize() / Long.BYTES;
    }
}
