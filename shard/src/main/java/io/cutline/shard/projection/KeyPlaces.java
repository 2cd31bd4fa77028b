package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.cutline.core.expr.value.SeededHash;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Gives each of a projection's keys a small number of its own, its place. For codes that lie close together, as a dictionary's
 * do, that is the distance from the lowest. For others it is a slot of a hash table. Some places have no key.
 */
final class KeyPlaces {
    /** Codes count as close if their range is no wider than this, or than twice the rows. */
    private static final int SMALL_RANGE = 1 << 17;

    private static final int FIRST_SLOTS = 16;

    private final long min;
    private final long max;
    /** Distances from the lowest code, and 0 where free. The lowest itself has the place after the last. Null if codes are close. */
    private final MemorySegment slots;

    private KeyPlaces(long min, long max, MemorySegment slots) {
        this.min = min;
        this.max = max;
        this.slots = slots;
    }

    /** @param codes arrays of longs from {@code min} to {@code max}, with {@code rows} in all */
    static KeyPlaces of(
            List<MemorySegment> codes, int rows, long min, long max, NativeMemory kept, NativeMemory scratch)
            throws NoRoomException {
        if (rows == 0) {
            return new KeyPlaces(0, 0, null);
        }
        if (Long.compareUnsigned(max - min, Math.max(SMALL_RANGE, 2L * rows)) < 0) {
            return new KeyPlaces(min, max, null);
        }
        MemorySegment table = scratch.allocate((long) Long.BYTES * FIRST_SLOTS);
        long distinct = 0;
        for (MemorySegment some : codes) {
            for (long i = 0; i < length(some); i++) {
                if (insert(table, some.getAtIndex(JAVA_LONG, i) - min) && 2 * ++distinct > length(table)) {
                    table = doubled(table, scratch);
                }
            }
        }
        return new KeyPlaces(min, max, kept.allocate(table.byteSize()).copyFrom(table));
    }

    long count() {
        return slots == null ? max - min + 1 : length(slots) + 1;
    }

    /** Negative, or a place with no key, if no row has the code. */
    long placeOf(long code) {
        if (code < min || code > max) {
            return -1;
        }
        if (slots == null) {
            return code - min;
        }
        return code == min ? length(slots) : slotOf(slots, code - min);
    }

    /** Only for a place that has a key. */
    long codeAt(long place) {
        if (slots == null) {
            return min + place;
        }
        return place == length(slots) ? min : min + slots.getAtIndex(JAVA_LONG, place);
    }

    private static MemorySegment doubled(MemorySegment table, NativeMemory memory) throws NoRoomException {
        MemorySegment larger = memory.allocate(2 * table.byteSize());
        for (long slot = 0; slot < length(table); slot++) {
            insert(larger, table.getAtIndex(JAVA_LONG, slot));
        }
        return larger;
    }

    /** Says whether it is new. */
    private static boolean insert(MemorySegment table, long distance) {
        if (distance == 0) {
            return false;
        }
        long slot = slotOf(table, distance);
        boolean free = table.getAtIndex(JAVA_LONG, slot) == 0;
        table.setAtIndex(JAVA_LONG, slot, distance);
        return free;
    }

    /** Its own slot, or the free one that it would take. */
    private static long slotOf(MemorySegment table, long distance) {
        long mask = length(table) - 1;
        for (long slot = SeededHash.of(distance) & mask; ; slot = (slot + 1) & mask) {
            long found = table.getAtIndex(JAVA_LONG, slot);
            if (found == 0 || found == distance) {
                return slot;
            }
        }
    }

    private static long length(MemorySegment longs) {
        return longs.byteSize() / Long.BYTES;
    }
}
