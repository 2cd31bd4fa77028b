package io.cutline.shard.slab;

import io.cutline.shard.column.Codes;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/**
 * What a scan wants of one slab, as <i>entries</i>: some slots of one block, for members that have one code and consecutive places. A
 * member is known by a <i>handle</i>, which is its entry and then six bits for its slot. For one thread at a time.
 */
public final class Wanted {
    static final int BYTES_PER_ENTRY = 20;

    private static final int MOST_ENTRIES = 1 << 25;

    int[] blocks;
    long[] slots;
    int[] codes;
    int[] firstPlaces;
    int count;

    /** So many of the first entries are in the order of their blocks. Each of the rest has one slot. */
    int sorted;

    /** By entry, the members whose rows are not wanted, or not any more. Null while there are none. */
    private long[] done;

    private final Slots keys;

    Wanted(Slots keys, int expected) {
        this.keys = keys;
        blocks = new int[expected];
        slots = new long[expected];
        codes = new int[expected];
        firstPlaces = new int[expected];
    }

    void add(int block, long some, int code, int firstPlace) {
        if (count == blocks.length) {
            grow();
        }
        blocks[count] = block;
        slots[count] = some;
        codes[count] = code;
        firstPlaces[count++] = firstPlace;
    }

    private void grow() {
        if (count >= MOST_ENTRIES) {
            throw new NoRoomException();
        }
        int length = Math.min(MOST_ENTRIES, 2 * count + 8);
        blocks = Arrays.copyOf(blocks, length);
        slots = Arrays.copyOf(slots, length);
        codes = Arrays.copyOf(codes, length);
        firstPlaces = Arrays.copyOf(firstPlaces, length);
        done = done == null ? null : Arrays.copyOf(done, length);
    }

    /** The slots of an entry whose rows are still wanted. */
    long open(int entry) {
        return done == null ? slots[entry] : slots[entry] & ~done[entry];
    }

    void leaveOut(int entry, long some) {
        done = done == null ? new long[blocks.length] : done;
        done[entry] |= some;
    }

    int place(int handle) {
        return firstPlaces[handle >>> 6] + Long.bitCount(slots[handle >>> 6] & ~(-1L << handle));
    }

    /** The member of the sorted entries that has this slot, or -1. */
    int handleOf(int slot) {
        int entry = Codes.countThrough(i -> blocks[i], sorted, slot >>> 6) - 1;
        for (; entry >= 0 && blocks[entry] == slot >>> 6; entry--) {
            if ((slots[entry] >>> slot & 1) != 0) {
                return entry << 6 | (slot & 63);
            }
        }
        return -1;
    }

    /** Writes each member's place, or its code. For the code, a handle need not have the slot's bits. */
    public void readTags(int[] handles, int size, boolean places, int[] into) {
        for (int i = 0; places && i < size; i++) {
            into[i] = place(handles[i]);
        }
        for (int i = 0; !places && i < size; i++) {
            into[i] = codes[handles[i] >>> 6];
        }
    }

    /** Writes the id of each member's key. */
    public void readIds(int[] handles, int size, int[] into) {
        for (int i = 0; i < size; i++) {
            into[i] = keys.id(blocks[handles[i] >>> 6] << 6 | (handles[i] & 63));
        }
    }

    /** Keeps, in place, the first row that each member is given, and counts them. Its other rows are then not wanted. */
    public int keepFirsts(int[] rows, int[] handles, int size) {
        leaveOut(0, 0);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int handle = handles[i];
            long before = done[handle >>> 6];
            done[handle >>> 6] = before | 1L << handle;
            rows[kept] = rows[i];
            handles[kept] = handle;
            kept += (int) (~before >>> handle) & 1;
        }
        return kept;
    }

    /** The same entries, for a scan that leaves members out as it goes. */
    public Wanted fresh() {
        Wanted same = new Wanted(keys, 0);
        same.blocks = blocks;
        same.slots = slots;
        same.codes = codes;
        same.firstPlaces = firstPlaces;
        same.count = count;
        same.sorted = sorted;
        same.done = done == null ? null : done.clone();
        return same;
    }

    /**
     * Leaves out all but one of the members that share a slot. Once that one has been {@linkplain #keepFirsts given a row}, the result
     * has the handles of the others.
     */
    public Supplier<int[]> leaveOutRepeats() {
        LongIntHashMap leaders = new LongIntHashMap(count - sorted);
        LongStream.Builder pairs = LongStream.builder();
        for (int entry = sorted; entry < count; entry++) {
            int bit = Long.numberOfTrailingZeros(slots[entry]);
            int slot = blocks[entry] << 6 | bit;
            int atHome = handleOf(slot);
            leaders.putIfAbsent(slot, atHome >= 0 ? atHome : entry << 6 | bit);
            if (leaders.get(slot) >>> 6 != entry) {
                leaveOut(entry, slots[entry]);
                pairs.add((long) leaders.get(slot) << Integer.SIZE | entry << 6 | bit);
            }
        }
        IntPredicate wasGiven = handle -> (done[handle >>> 6] >>> handle & 1) != 0;
        return () -> Halves.low(pairs.build()
                .filter(pair -> wasGiven.test((int) (pair >>> Integer.SIZE)))
                .toArray());
    }

    /** About how many rows of a slab it leads to. */
    public long rowsIn(SlabView slab) {
        long members = 0;
        for (int entry = 0; entry < count; entry++) {
            members += Long.bitCount(slots[entry]);
        }
        return count + members * slab.run.table().size() / Math.max(1, (long) Long.SIZE * slab.run.blocks());
    }

    /** One of some shares that have no slot in common. */
    public Wanted share(int share, int shares) {
        Wanted some = new Wanted(keys, count / shares + 1);
        for (int entry = 0; entry < count; entry++) {
            if ((blocks[entry] >>> 2) % shares == share) {
                some.add(blocks[entry], slots[entry], codes[entry], firstPlaces[entry]);
                some.sorted += entry < sorted ? 1 : 0;
                if (done != null) {
                    some.leaveOut(some.count - 1, done[entry]);
                }
            }
        }
        return some;
    }
}
