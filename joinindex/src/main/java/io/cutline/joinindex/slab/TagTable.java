package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.Codes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The members of a further join, by the homes that a {@link Link} gives their keys. Each block of 64 homes has a bit for each, and one
 * tag for them all unless their tags differ. Immutable.
 */
public final class TagTable {
    public static final int NO_TAG = -1;

    private static final byte UNEVEN = -2;

    /** The tag of the very last block, which stands for the rows whose home has not been stored. */
    private static final byte UNKNOWN = -3;

    private final Link link;
    private final Homes homes;
    private final OptionalLong zones;

    /** By slab, its first block in the low half, and in the high its last, which is empty. {@link Homes#NONE} has one too. */
    private final long[] ranges;

    private final long[] present;

    /** A tag, or the inverse of where the block's start in {@link #mixedTags}. */
    private final int[] blockTags;

    private final int[] mixedTags;

    /** By block, the one small tag of all its homes, {@link #NO_TAG} or {@link #UNEVEN}. This much stays in the CPU's cache. */
    private final byte[] evenTags;

    /** For each member after the first of its key, the key's position and the member's tag. Sorted. */
    private final long[] repeats;

    private final BitSet repeated = new BitSet();

    /** @param places whether a member's tag is its place, and not its code */
    public TagTable(Link link, Sought sought, boolean places, MemoryAccount memory) {
        this.link = link;
        homes = sought.homes();
        zones = link.zones.having(sought);
        int[] firstBlocks = new int[homes.slabs() + 1];
        for (int slab = 0; slab < homes.slabs(); slab++) {
            Wanted wanted = sought.of(slab);
            firstBlocks[slab + 1] = firstBlocks[slab] + (wanted == null ? 0 : wanted.blockLimit()) + 1;
        }
        memory.add(13L * firstBlocks[homes.slabs()]);
        present = new long[firstBlocks[homes.slabs()] + 1];
        ranges = new long[homes.slabOf(Homes.NONE) + 1];
        Arrays.setAll(
                ranges,
                slab -> slab < homes.slabs()
                        ? (firstBlocks[slab + 1] - 1L) << Integer.SIZE | firstBlocks[slab]
                        : (present.length - 1L) << Integer.SIZE | (present.length - 1));
        blockTags = new int[present.length];
        LongStream.Builder later = LongStream.builder();
        for (int slab = 0; slab < homes.slabs(); slab++) {
            if (sought.of(slab) != null) {
                mark(sought.of(slab), firstBlocks[slab], places, later);
            }
        }
        repeats = later.build().sorted().toArray();
        int mixed = 0;
        evenTags = new byte[present.length];
        for (int block = 0; block < present.length; block++) {
            boolean even = present[block] == -1 && blockTags[block] >= 0 && blockTags[block] <= Byte.MAX_VALUE;
            evenTags[block] = (byte) (even ? blockTags[block] : present[block] == 0 ? NO_TAG : UNEVEN);
            if (blockTags[block] < 0) {
                blockTags[block] = ~mixed;
                mixed += Long.bitCount(present[block]);
            }
        }
        evenTags[present.length - 1] = UNKNOWN;
        memory.add(4L * mixed + 8L * repeats.length + repeated.size() / Byte.SIZE);
        mixedTags = new int[mixed];
        for (int slab = 0; slab < homes.slabs() && mixed > 0; slab++) {
            if (sought.of(slab) != null) {
                fill(sought.of(slab), firstBlocks[slab], places);
            }
        }
    }

    public Link link() {
        return link;
    }

    /** Clears some of a run's rows that have no member. Empty if it could clear too few. */
    public Optional<MaskTest> prefilter(SlabView view) {
        return zones.isEmpty()
                ? Optional.empty()
                : Optional.of((words, masks, count) -> {
                    LinkedHomes linked = view.run.retain(link);
                    if (linked != null) {
                        try (NativeMemory _ = linked.memory()) {
                            HomeZones.keep(zones.getAsLong(), linked.zones(), words, masks, count);
                        }
                    }
                });
    }

    private static int tagOf(Wanted wanted, int entry, int bit, boolean places) {
        return places ? wanted.place(entry << 6 | bit) : wanted.codes[entry];
    }

    private void mark(Wanted wanted, int firstBlock, boolean places, LongStream.Builder later) {
        for (int entry = 0; entry < wanted.count; entry++) {
            int block = firstBlock + wanted.blocks[entry];
            for (long again = wanted.open(entry) & present[block]; again != 0; again &= again - 1) {
                int bit = Long.numberOfTrailingZeros(again);
                repeated.set(block << 6 | bit);
                later.add((long) (block << 6 | bit) << Integer.SIZE | tagOf(wanted, entry, bit, places));
            }
            boolean same = !places && (present[block] == 0 || blockTags[block] == wanted.codes[entry]);
            blockTags[block] = same ? wanted.codes[entry] : -1;
            present[block] |= wanted.open(entry);
        }
        Effort.spend(Long.BYTES * (long) wanted.count);
    }

    /** Backwards, so that a key's first member is written last. */
    private void fill(Wanted wanted, int firstBlock, boolean places) {
        for (int entry = wanted.count - 1; entry >= 0; entry--) {
            int block = firstBlock + wanted.blocks[entry];
            for (long left = blockTags[block] < 0 ? wanted.open(entry) : 0; left != 0; left &= left - 1) {
                int bit = Long.numberOfTrailingZeros(left);
                mixedTags[~blockTags[block] + Long.bitCount(present[block] & ~(-1L << bit))] =
                        tagOf(wanted, entry, bit, places);
            }
        }
        Effort.spend(Long.BYTES * (long) wanted.count);
    }

    /**
     * Picks the rows that have a member, or all if {@code always}, and counts them. Each step has a loop of its own, where its cache misses
     * overlap.
     *
     * @param source the slab's run or its tail
     */
    public int read(SlabView view, Rows source, int[] rows, int count, boolean always, Found found) {
        long[] positions = found.positions;
        int[] tags = found.tags;
        int stored = readHomes(view, source, rows, count, positions);
        int doubts = 0;
        for (int i = 0; i < count; i++) {
            int position = positionOf((int) positions[i] - stored);
            int tag = evenTags[position >>> 6];
            positions[i] = position;
            tags[i] = tag;
            doubts |= tag - NO_TAG;
        }
        if (doubts < 0) {
            int listed = found.listBelow(NO_TAG, count);
            if (stored > 0) {
                findUnknown(source, rows, listed, found);
            }
            readUneven(listed, found);
        }
        return found.pick(count, always, hasRepeats());
    }

    private int positionOf(int home) {
        long range = ranges[homes.slabOf(home)];
        return Math.min((int) range + (homes.slotOf(home) >>> 6), (int) (range >>> Integer.SIZE)) << 6 | (home & 63);
    }

    /** Writes each row's home, plus what it gives: 1 if they were stored, or else 0. */
    private int readHomes(SlabView slab, Rows source, int[] rows, int count, long[] into) {
        if (source instanceof LooseRows tail) {
            int[] known = slab.tailAids.homes(link, tail);
            for (int i = 0; i < count; i++) {
                into[i] = known[rows[i]];
            }
            return 1;
        }
        LinkedHomes linked = slab.run.retain(link);
        if (linked == null) {
            link.readHomes(source, rows, count, into);
            return 0;
        }
        try (NativeMemory _ = linked.memory()) {
            linked.read(rows, count, into);
        }
        return 1;
    }

    /** Among so many that are listed. A key may have got its home since they were stored. */
    private void findUnknown(Rows source, int[] rows, int listed, Found found) {
        int[] lacking = new int[listed];
        int count = 0;
        for (int n = 0; n < listed; n++) {
            lacking[count] = found.listed[n];
            count += found.tags[found.listed[n]] == UNKNOWN ? 1 : 0;
        }
        if (count > 0) {
            int[] theirs = new int[count];
            Arrays.setAll(theirs, n -> rows[lacking[n]]);
            long[] known = new long[count];
            link.readHomes(source, theirs, count, known);
            for (int n = 0; n < count; n++) {
                found.positions[lacking[n]] = positionOf((int) known[n]);
            }
        }
    }

    /** For so many that are listed. */
    private void readUneven(int uneven, Found found) {
        long[] positions = found.positions;
        int[] listed = found.listed;
        int[] tags = found.tags;
        for (int n = 0; n < uneven; n++) {
            int position = (int) positions[listed[n]];
            tags[listed[n]] = ((int) (present[position >>> 6] >>> position) & 1) + NO_TAG;
        }
        int matched = 0;
        for (int n = 0; n < uneven; n++) {
            listed[matched] = listed[n];
            matched += tags[listed[n]] - NO_TAG;
        }
        for (int n = 0; n < matched; n++) {
            tags[listed[n]] = blockTags[(int) positions[listed[n]] >>> 6];
        }
        for (int n = 0; n < matched; n++) {
            int i = listed[n];
            if (tags[i] < 0) {
                int position = (int) positions[i];
                tags[i] = mixedTags[~tags[i] + Long.bitCount(present[position >>> 6] & ~(-1L << position))];
            }
        }
    }

    /** For each row that has been picked. For one thread. */
    public static final class Found {
        /** Which of the given rows it is. */
        public final int[] picked;

        /** The tag of its first member, or {@link #NO_TAG}. */
        public final int[] tags;

        /** What {@link #laterTags} takes, if the table {@link #hasRepeats}. */
        public final long[] positions;

        private final int[] listed;

        public Found(int mostRows) {
            picked = new int[mostRows];
            tags = new int[mostRows];
            positions = new long[mostRows];
            listed = new int[mostRows];
        }

        private int listBelow(int tag, int count) {
            int size = 0;
            for (int i = 0; i < count; i++) {
                listed[size] = i;
                size += (tags[i] - tag) >>> 31;
            }
            return size;
        }

        /** Keeps the rows that have a tag, or all, and counts them. Only the first loop waits for what it reads. */
        private int pick(int count, boolean all, boolean withPositions) {
            int any = all ? 1 : 0;
            int kept = 0;
            for (int i = 0; i < count; i++) {
                picked[kept] = i;
                kept += ~tags[i] >>> 31 | any;
            }
            for (int i = 0; i < kept; i++) {
                tags[i] = tags[picked[i]];
            }
            for (int i = 0; withPositions && i < kept; i++) {
                positions[i] = positions[picked[i]];
            }
            return kept;
        }
    }

    /** Whether some key has several members. */
    public boolean hasRepeats() {
        return repeats.length > 0;
    }

    /** Gives the tags of a key's other members, until {@code out} has had enough. False if it has. */
    public boolean laterTags(long position, IntPredicate out) {
        if (!repeated.get((int) position)) {
            return true;
        }
        int next = Codes.countThrough(i -> repeats[i], repeats.length, (position << Integer.SIZE) - 1);
        for (; next < repeats.length && repeats[next] >>> Integer.SIZE == position; next++) {
            if (!out.test((int) repeats[next])) {
                return false;
            }
        }
        return true;
    }
}
