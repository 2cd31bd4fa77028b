package io.cutline.joinindex.slab;

import io.cutline.shard.join.NoRoomException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What a scan wants of one slab, as <i>entries</i>: some slots of one block, for members that have one code and, if those matter,
 * consecutive places. Of the members of one slot, the first comes first. A member is known by a <i>handle</i>, which is its entry and then six bits for its slot. For one thread at a time.
 */
public final class Wanted {
    private static final int BYTES_PER_ENTRY = 20;

    /** There are so many levels of {@link Ceilings}. */
    public static final int LEVELS = Ceilings.UNBOUNDED + 1;

    private static final int MOST_ENTRIES = 1 << 25;
    private static final int FEW_STRAYS_SHARE = 4;
    private static final int MERGED_SHARE = 4;
    private static final int BLOCKS_PER_DENSE_ENTRY = 16;

    int[] blocks = {};
    long[] slots = {};
    int[] codes = {};
    int[] firstPlaces = {};
    int count;

    /** By entry, the members whose rows are not wanted, or not any more. Null while there are none. */
    private long[] done;

    /** How many were added. A share has only about so many. */
    private long members;

    private final Slots keys;

    private final boolean keepsPlaces;

    /** So many of the first entries are in the order of their blocks. */
    private int inOrder;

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
        members += Long.bitCount(some);
        int last = lastOfBlock == null || block >= lastOfBlock.length ? -1 : lastOfBlock[block] - 1;
        if (last >= 0 && codes[last] == code && (slots[last] & some) == 0) {
            slots[last] |= some;
            return 0;
        }
        int bytes = count == blocks.length ? grow() : 0;
        inOrder += inOrder == count && block + 1 >= blockLimit ? 1 : 0;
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

    /** Makes room for so many more entries, and a few to be merged. Gives how many more bytes it takes. */
    int reserve(int entries) {
        if (entries > MOST_ENTRIES - count) {
            throw new NoRoomException();
        }
        return count + entries > blocks.length ? resize(count + entries + entries / MERGED_SHARE + 16) : 0;
    }

    /** As {@link #add}, for a block that is not below any so far, and where there is room. */
    void append(int block, long some, int code) {
        members += Long.bitCount(some);
        if (block < blockLimit && codes[count - 1] == code) {
            slots[count - 1] |= some;
        } else {
            blocks[count] = block;
            slots[count] = some;
            codes[count] = code;
            inOrder = ++count;
            blockLimit = block + 1;
        }
    }

    /**
     * Puts some members among entries that are in order and have no places. Gives how many more bytes it takes.
     *
     * @param sorted each has its slot in the high half, and its code in the low
     */
    int merge(long[] sorted, int from, int to) {
        assert inOrder == count && done == null && !keepsPlaces;
        int bytes = reserve(to - from);
        for (int next = to - 1, end = count; next >= from; next--) {
            int slot = (int) (sorted[next] >>> Integer.SIZE);
            int shift = next - from + 1;
            for (; end > 0 && blocks[end - 1] > slot >>> 6; end--) {
                blocks[end - 1 + shift] = blocks[end - 1];
                slots[end - 1 + shift] = slots[end - 1];
                codes[end - 1 + shift] = codes[end - 1];
            }
            blocks[end - 1 + shift] = slot >>> 6;
            slots[end - 1 + shift] = 1L << slot;
            codes[end - 1 + shift] = (int) sorted[next];
        }
        members += to - from;
        count += to - from;
        inOrder = count;
        blockLimit = blocks[count - 1] + 1;
        return bytes;
    }

    private int resize(int wanted) {
        int before = blocks.length;
        if (count >= MOST_ENTRIES) {
            throw new NoRoomException();
        }
        int length = Math.min(MOST_ENTRIES, wanted);
        blocks = Arrays.copyOf(blocks, length);
        slots = Arrays.copyOf(slots, length);
        codes = Arrays.copyOf(codes, length);
        firstPlaces = Arrays.copyOf(firstPlaces, length);
        done = done == null ? null : Arrays.copyOf(done, length);
        return BYTES_PER_ENTRY * (length - before);
    }

    private int grow() {
        if (!keepsPlaces && lastOfBlock == null && count > Math.max(Long.SIZE, keys.size() >>> 8)) {
            lastOfBlock = new int[(keys.size() >>> 6) + 1];
            for (int entry = 0; entry < count; entry++) {
                lastOfBlock[blocks[entry]] = entry + 1;
            }
        }
        return resize(2 * count + 16);
    }

    /**
     * Sorts the entries by block, so that each line of memory is fetched once. Those of a block keep their order.
     *
     * @param always false if that is only worth it where they are dense
     */
    void sort(boolean always) {
        lastOfBlock = null;
        boolean dense = count >= blockLimit / BLOCKS_PER_DENSE_ENTRY;
        if (inOrder < count && (always || dense)) {
            reorder(dense && count - inOrder > count / FEW_STRAYS_SHARE ? positionsByCounting() : positionsByMerging());
            inOrder = count;
        }
    }

    private int[] positionsByCounting() {
        int[] next = new int[blockLimit + 1];
        for (int entry = 0; entry < count; entry++) {
            next[blocks[entry] + 1]++;
        }
        for (int block = 0; block < blockLimit; block++) {
            next[block + 1] += next[block];
        }
        int[] positions = new int[count];
        for (int entry = 0; entry < count; entry++) {
            positions[entry] = next[blocks[entry]]++;
        }
        return positions;
    }

    private int[] positionsByMerging() {
        long[] strays = new long[count - inOrder];
        Arrays.setAll(strays, i -> (long) blocks[inOrder + i] << Integer.SIZE | (inOrder + i));
        Arrays.sort(strays);
        int[] positions = new int[count];
        int entry = 0;
        for (int stray = 0; stray <= strays.length; stray++) {
            long block = stray < strays.length ? strays[stray] >>> Integer.SIZE : blockLimit;
            for (; entry < inOrder && blocks[entry] <= block; entry++) {
                positions[entry] = entry + stray;
            }
            if (stray < strays.length) {
                positions[(int) strays[stray]] = entry + stray;
            }
        }
        return positions;
    }

    private void reorder(int[] positions) {
        Wanted before = fresh();
        blocks = new int[count];
        slots = new long[count];
        codes = new int[count];
        firstPlaces = new int[count];
        for (int entry = 0; entry < count; entry++) {
            int at = positions[entry];
            blocks[at] = before.blocks[entry];
            slots[at] = before.slots[entry];
            codes[at] = before.codes[entry];
            firstPlaces[at] = before.firstPlaces[entry];
        }
        for (int entry = 0; done != null && entry < count; entry++) {
            done[positions[entry]] = before.done[entry];
        }
    }

    long members() {
        return members;
    }

    int blockLimit() {
        return blockLimit;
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
            into[i] = idOf(handles[i]);
        }
    }

    private int idOf(int handle) {
        return keys.id(blocks[handle >>> 6] << 6 | (handle & 63));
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
        same.members = members;
        same.blockLimit = blockLimit;
        same.inOrder = inOrder;
        same.done = done == null ? null : done.clone();
        return same;
    }

    /** By entry, the slots whose rows are still wanted. */
    long[] openSlots() {
        long[] open = Arrays.copyOf(slots, count);
        for (int entry = 0; done != null && entry < count; entry++) {
            open[entry] &= ~done[entry];
        }
        return open;
    }

    /** One of the same slab that wants nothing yet. */
    Wanted none() {
        return new Wanted(keys, true);
    }

    /** Only these of each entry's slots, with their codes. */
    Wanted withOnly(long[] chosen) {
        Wanted some = none();
        int kept = 0;
        for (int entry = 0; entry < count; entry++) {
            kept += chosen[entry] != 0 ? 1 : 0;
        }
        some.resize(kept);
        for (int entry = 0; entry < count; entry++) {
            if (chosen[entry] != 0) {
                some.add(blocks[entry], chosen[entry], codes[entry], 0);
            }
        }
        return some;
    }

    interface RepeatVisitor {
        void visit(int handle, int firstHandle);
    }

    /**
     * Gives each member whose slot an earlier one has too, and the first of those, among the places from one on. It may miss some unless
     * the entries are sorted.
     */
    void visitRepeats(int fromPlace, RepeatVisitor visitor) {
        for (int first = 0, end; first < count; first = end) {
            end = endOfBlock(first);
            long repeated = repeatedAmong(first, end);
            int[] firstHandles = repeated == 0 ? null : new int[Long.SIZE];
            long seen = 0;
            for (int entry = first; entry < end && repeated != 0; entry++) {
                for (long left = repeated & slots[entry]; left != 0; left &= left - 1) {
                    int handle = entry << 6 | Long.numberOfTrailingZeros(left);
                    if ((seen >>> handle & 1) != 0) {
                        visitor.visit(handle, firstHandles[handle & 63]);
                    } else if (place(handle) >= fromPlace) {
                        seen |= 1L << handle;
                        firstHandles[handle & 63] = handle;
                    }
                }
            }
        }
    }

    private int endOfBlock(int first) {
        int end = first + 1;
        while (end < count && blocks[end] == blocks[first]) {
            end++;
        }
        return end;
    }

    /** The slots that several of these entries have. */
    private long repeatedAmong(int from, int to) {
        long seen = 0;
        long repeated = 0;
        for (int entry = from; entry < to; entry++) {
            repeated |= seen & slots[entry];
            seen |= slots[entry];
        }
        return repeated;
    }

    /**
     * Those of its members whose rows may have a sum above this, with those of their key. Its entries are sorted.
     *
     * @param column empty for a count of rows
     */
    public Wanted above(double sum, Optional<Stored> column, SlabView slab) {
        Ceilings ceilings = slab.run.ceilings(column);
        if (ceilings == null || sum < 0) {
            return this;
        }
        ceilings.cover(slab.tail);
        long[] may = new long[count];
        ceilings.reaching(blocks, count, Ceilings.leastLevelAbove(sum), may);
        long[] inTail = slab.chains.withRows();
        for (int entry = 0; entry < count; entry++) {
            may[entry] |= blocks[entry] < ceilings.blocks() ? 0 : inTail[Math.min(blocks[entry], inTail.length - 1)];
        }
        for (int first = 0, end; first < count; first = end) {
            end = endOfBlock(first);
            if (end > first + 1) {
                Arrays.fill(may, first, end, may[first] | repeatedAmong(first, end));
            }
        }
        return withPlaces(may);
    }

    /** Those of each entry's slots that are chosen and still wanted. Each is alone, so that it keeps its place. */
    private Wanted withPlaces(long[] chosen) {
        Wanted some = none();
        for (int entry = 0; entry < count; entry++) {
            for (long left = chosen[entry] & open(entry); left != 0; left &= left - 1) {
                int handle = entry << 6 | Long.numberOfTrailingZeros(left);
                some.add(blocks[entry], Long.lowestOneBit(left), codes[entry], place(handle));
            }
        }
        return some;
    }

    /** Counts its blocks by the level of their heaviest slot, if the run has {@link Ceilings}. */
    public void countByLevel(SlabView slab, int[] blocksByLevel) {
        Ceilings ceilings = slab.run.anyCeilings();
        for (int entry = 0; ceilings != null && entry < count; entry++) {
            // One with few members is unlikely to have that slot.
            blocksByLevel[ceilings.highest(blocks[entry])] += Long.bitCount(slots[entry]) >= Long.SIZE / 2 ? 1 : 0;
        }
    }

    /** Gives the members whose slots have at least this level, and leaves them out here. */
    public Wanted takeFromLevel(SlabView slab, int level) {
        long[] heavy = new long[count];
        Optional.ofNullable(slab.run.anyCeilings())
                .ifPresent(ceilings -> ceilings.reaching(blocks, count, level, heavy));
        Wanted taken = withPlaces(heavy);
        for (int entry = 0; entry < count && taken.count > 0; entry++) {
            leaveOut(entry, heavy[entry]);
        }
        return taken;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public Ranks ranks() {
        return new Ranks();
    }

    /** Numbers the members from 0, entry by entry. */
    public final class Ranks {
        private final int[] firsts = new int[count + 1];
        private int lastEntry;
        private boolean isOneEach = true;

        private Ranks() {
            for (int entry = 0; entry < count; entry++) {
                firsts[entry + 1] = firsts[entry] + Long.bitCount(slots[entry]);
                isOneEach &= Long.bitCount(slots[entry]) == 1;
            }
        }

        /** Whether each entry has one member, so that a handle need not have the slot's bits. */
        public boolean isOneEach() {
            return isOneEach;
        }

        public int count() {
            return firsts[count];
        }

        public void read(int[] handles, int size, int[] into) {
            for (int i = 0; i < size; i++) {
                into[i] = rankOf(handles[i]);
            }
        }

        private int nextHandle(int rank) {
            while (firsts[lastEntry + 1] <= rank) {
                lastEntry++;
            }
            return lastEntry << 6
                    | Long.numberOfTrailingZeros(Long.expand(1L << (rank - firsts[lastEntry]), slots[lastEntry]));
        }

        /** The place of a rank, which is no lower than the one before. */
        public int nextPlace(int rank) {
            return place(nextHandle(rank));
        }

        /** The same for the id of its key. */
        public int nextId(int rank) {
            return idOf(nextHandle(rank));
        }

        /** Adds the totals of each key's later members to those of its first. The entries are sorted. */
        public void mergeRepeats(Tally totals) {
            visitRepeats(0, (handle, first) -> totals.merge(rankOf(handle), rankOf(first)));
        }

        private int rankOf(int handle) {
            return firsts[handle >>> 6] + rankInEntry(handle);
        }
    }

    /** About how many rows of a slab it leads to. */
    public long rowsIn(SlabView slab) {
        return count + members * slab.run.table().size() / Math.max(1, (long) Long.SIZE * slab.run.blocks());
    }

    /** About so many shares, which have no slot in common. It is sorted first. They end at gaps where they can, to leave cells whole. */
    public List<Wanted> shares(int shares) {
        if (shares == 1) {
            return List.of(this);
        }
        sort(true);
        List<Wanted> all = new ArrayList<>();
        int each = Math.ceilDiv(count, shares);
        for (int from = 0, to; from < count; from = to) {
            to = Math.min(count, from + each);
            while (to < count && blocks[to] - blocks[to - 1] <= (to - from < each + each / 2 ? 1 : 0)) {
                to++;
            }
            Wanted some = none();
            some.blocks = Arrays.copyOfRange(blocks, from, to);
            some.slots = Arrays.copyOfRange(slots, from, to);
            some.codes = Arrays.copyOfRange(codes, from, to);
            some.firstPlaces = Arrays.copyOfRange(firstPlaces, from, to);
            some.done = done == null ? null : Arrays.copyOfRange(done, from, to);
            some.count = to - from;
            some.members = members * some.count / count;
            some.inOrder = some.count;
            some.blockLimit = blocks[to - 1] + 1;
            all.add(some);
        }
        return all;
    }
}
