package io.cutline.joinindex.slab;

import io.cutline.shard.join.NoRoomException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;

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
        return firstPlaces[handle >>> 6] + rankInEntry(handle);
    }

    private int rankInEntry(int handle) {
        return Long.bitCount(slots[handle >>> 6] & ~(-1L << handle));
    }

    /** For each unsorted entry, the last sorted one whose block is no later, or -1. The searches go in step, so none waits for its loads. */
    private int[] sortedBeforeEach() {
        int[] found = new int[count - sorted];
        Arrays.fill(found, -1);
        for (int step = Integer.highestOneBit(sorted); step > 0; step >>>= 1) {
            for (int i = 0; i < found.length; i++) {
                int tried = Math.min(found[i] + step, sorted - 1);
                found[i] += (tried - found[i]) & ~((blocks[sorted + i] - blocks[tried]) >> 31);
            }
        }
        return found;
    }

    /** The member of the sorted entries up to this one that has a slot, or -1. */
    private int handleOf(int slot, int lastEntry) {
        for (int entry = lastEntry; entry >= 0 && blocks[entry] == slot >>> 6; entry--) {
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
     * Leaves out all but one of the members that share a slot. Once the slab has been
     * read, the result takes back those whose slot had no row. None may have been left out before, so those that stay out have matched.
     */
    public Runnable leaveOutRepeats() {
        assert done == null;
        done = new long[blocks.length];
        LongStream.Builder pairs = LongStream.builder();
        visitRepeats(0, (handle, first) -> {
            leaveOut(handle >>> 6, 1L << handle);
            pairs.add((long) first << Integer.SIZE | handle);
        });
        return () -> pairs.build()
                .forEach(pair -> done[(int) pair >>> 6] &= done[(int) (pair >>> Integer.SIZE) >>> 6] | ~(1L << pair));
    }

    interface RepeatVisitor {
        void visit(int handle, int firstHandle);
    }

    /**
     * Gives each member whose slot one with a lower place has too, and the first of those, among the places from one on. The sorted entries
     * have no slot twice, and the rest are in the order of their places.
     */
    void visitRepeats(int fromPlace, RepeatVisitor visitor) {
        int[] before = sortedBeforeEach();
        IntIntHashMap firsts = new IntIntHashMap(count - sorted);
        for (int entry = sorted; entry < count; entry++) {
            if (firstPlaces[entry] >= fromPlace) {
                int handle = entry << 6 | Long.numberOfTrailingZeros(slots[entry]);
                int slot = blocks[entry] << 6 | (handle & 63);
                int first = firsts.getOrDefault(slot, -1);
                if (first < 0) {
                    first = earlierOf(handleOf(slot, before[entry - sorted]), handle, fromPlace, visitor);
                    firsts.put(slot, first);
                }
                if (first != handle) {
                    visitor.visit(handle, first);
                }
            }
        }
    }

    /** Of a slot's sorted member, or -1, and its first other one. If the sorted one is the later, it is visited. */
    private int earlierOf(int atHome, int other, int fromPlace, RepeatVisitor visitor) {
        if (atHome >= 0 && place(atHome) > place(other)) {
            visitor.visit(atHome, other);
            return other;
        }
        return atHome >= 0 && place(atHome) >= fromPlace ? atHome : other;
    }

    /** The handles of the members that have been left out. */
    public int[] leftOut() {
        IntStream.Builder handles = IntStream.builder();
        for (int entry = 0; entry < count; entry++) {
            for (long left = done[entry]; left != 0; left &= left - 1) {
                handles.add(entry << 6 | Long.numberOfTrailingZeros(left));
            }
        }
        return handles.build().toArray();
    }

    /** Sets the bits of their places. */
    public void markLeftOut(AtomicLongArray places) {
        for (int entry = 0; entry < count; entry++) {
            long bits = Long.compress(done[entry], slots[entry]);
            int first = firstPlaces[entry];
            mark(places, first >>> 6, bits << first);
            mark(places, (first >>> 6) + 1, bits >>> 1 >>> ~first);
        }
    }

    private static void mark(AtomicLongArray places, int word, long bits) {
        if (bits != 0) {
            places.accumulateAndGet(word, bits, (some, more) -> some | more);
        }
    }

    public Ranks ranks() {
        return new Ranks();
    }

    /** Numbers the members from 0, entry by entry. */
    public final class Ranks {
        private final int[] firsts = new int[count + 1];
        private int lastEntry;

        private Ranks() {
            for (int entry = 0; entry < count; entry++) {
                firsts[entry + 1] = firsts[entry] + Long.bitCount(slots[entry]);
            }
        }

        public int count() {
            return firsts[count];
        }

        public void read(int[] handles, int size, int[] into) {
            for (int i = 0; i < size; i++) {
                into[i] = firsts[handles[i] >>> 6] + rankInEntry(handles[i]);
            }
        }

        /** The place of a rank, which is no lower than the one before. */
        public int nextPlace(int rank) {
            while (firsts[lastEntry + 1] <= rank) {
                lastEntry++;
            }
            return firstPlaces[lastEntry] + rank - firsts[lastEntry];
        }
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
