package io.cutline.joinindex.slab;

import io.cutline.shard.join.NoRoomException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.IntLongHashMap;

/**
 * What a scan wants of one slab, as <i>entries</i>: some slots of one block, for members that have one code and, if those matter,
 * consecutive places. Of the members of one slot, the first comes first. A member is known by a <i>handle</i>, which is its entry and then six bits for its slot. For one thread at a time.
 */
public final class Wanted {
    private static final int BYTES_PER_ENTRY = 20;

    private static final int MOST_ENTRIES = 1 << 25;
    private static final int FEW_DESCENTS = 8;
    private static final int BLOCKS_PER_SORTED_ENTRY = 4;

    int[] blocks = {};
    long[] slots = {};
    int[] codes = {};
    int[] firstPlaces = {};
    int count;

    /** By entry, the members whose rows are not wanted, or not any more. Null while there are none. */
    private long[] done;

    private final Slots keys;

    private final boolean keepsPlaces;

    /** Every entry's block is below this. */
    private int blockLimit;

    /** By block, its last entry plus one. Null unless entries are dense, and can be merged. */
    private int[] lastOfBlock;

    Wanted(Slots keys, boolean keepsPlaces) {
        this.keys = keys;
        this.keepsPlaces = keepsPlaces;
    }

    /** Gives how many more bytes it takes. */
    int add(int block, long some, int code, int firstPlace) {
        int last = lastOfBlock == null || block >= lastOfBlock.length ? -1 : lastOfBlock[block] - 1;
        if (last >= 0 && codes[last] == code && (slots[last] & some) == 0) {
            slots[last] |= some;
            return 0;
        }
        int bytes = count == blocks.length ? grow() : 0;
        blocks[count] = block;
        slots[count] = some;
        codes[count] = code;
        firstPlaces[count++] = firstPlace;
        blockLimit = Math.max(blockLimit, block + 1);
        if (lastOfBlock != null && block < lastOfBlock.length) {
            lastOfBlock[block] = count;
        }
        return bytes;
    }

    private int grow() {
        if (count >= MOST_ENTRIES) {
            throw new NoRoomException();
        }
        int length = Math.min(MOST_ENTRIES, 2 * count + 8);
        blocks = Arrays.copyOf(blocks, length);
        slots = Arrays.copyOf(slots, length);
        codes = Arrays.copyOf(codes, length);
        firstPlaces = Arrays.copyOf(firstPlaces, length);
        done = done == null ? null : Arrays.copyOf(done, length);
        if (!keepsPlaces && lastOfBlock == null && count > Math.max(Long.SIZE, keys.size() >>> 8)) {
            lastOfBlock = new int[(keys.size() >>> 6) + 1];
            for (int entry = 0; entry < count; entry++) {
                lastOfBlock[blocks[entry]] = entry + 1;
            }
        }
        return BYTES_PER_ENTRY * (length - count);
    }

    /** Sorts the entries by block where they are dense, so that each line of memory is fetched once. Those of a block keep their order. */
    void finish() {
        lastOfBlock = null;
        int descents = 0;
        for (int entry = 1; entry < count; entry++) {
            descents += (blocks[entry] - blocks[entry - 1]) >>> 31;
        }
        if (descents < FEW_DESCENTS || count < blockLimit / BLOCKS_PER_SORTED_ENTRY) {
            return;
        }
        int[] next = new int[blockLimit + 1];
        for (int entry = 0; entry < count; entry++) {
            next[blocks[entry] + 1]++;
        }
        for (int block = 0; block < blockLimit; block++) {
            next[block + 1] += next[block];
        }
        Wanted before = fresh();
        blocks = new int[count];
        slots = new long[count];
        codes = new int[count];
        firstPlaces = new int[count];
        for (int entry = 0; entry < count; entry++) {
            int at = next[before.blocks[entry]]++;
            blocks[at] = before.blocks[entry];
            slots[at] = before.slots[entry];
            codes[at] = before.codes[entry];
            firstPlaces[at] = before.firstPlaces[entry];
        }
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
        Wanted same = new Wanted(keys, keepsPlaces);
        same.blocks = blocks;
        same.slots = slots;
        same.codes = codes;
        same.firstPlaces = firstPlaces;
        same.count = count;
        same.blockLimit = blockLimit;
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

    /** Gives each member whose slot an earlier one has too, and the first of those, among the places from one on. */
    void visitRepeats(int fromPlace, RepeatVisitor visitor) {
        long[] seen = new long[count > 1 ? blockLimit : 0];
        IntLongHashMap repeated = new IntLongHashMap();
        for (int entry = 0; entry < count && count > 1; entry++) {
            long again = seen[blocks[entry]] & slots[entry];
            seen[blocks[entry]] |= slots[entry];
            if (again != 0) {
                repeated.put(blocks[entry], repeated.get(blocks[entry]) | again);
            }
        }
        if (repeated.isEmpty()) {
            return;
        }
        Arrays.fill(seen, 0);
        repeated.forEach(block -> seen[block.key] = block.value);
        IntIntHashMap firsts = new IntIntHashMap();
        for (int entry = 0; entry < count; entry++) {
            for (long left = seen[blocks[entry]] & slots[entry]; left != 0; left &= left - 1) {
                int handle = entry << 6 | Long.numberOfTrailingZeros(left);
                int slot = blocks[entry] << 6 | (handle & 63);
                if (place(handle) >= fromPlace && !firsts.putIfAbsent(slot, handle)) {
                    visitor.visit(handle, firsts.get(slot));
                }
            }
        }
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
        Wanted some = new Wanted(keys, true);
        for (int entry = 0; entry < count; entry++) {
            if ((blocks[entry] >>> 2) % shares == share) {
                some.add(blocks[entry], slots[entry], codes[entry], firstPlaces[entry]);

                if (done != null) {
                    some.leaveOut(some.count - 1, done[entry]);
                }
            }
        }
        return some;
    }
}
