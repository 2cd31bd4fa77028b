package io.cutline.shard.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.Codes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The members of a further join, by the homes that a {@link Link} gives their keys. Each block of 64 homes has a bit for each, and one
 * tag for them all unless their tags differ. Immutable.
 */
public final class TagTable {
    public static final int NO_TAG = -1;

    private static final byte UNEVEN = -2;

    private final Link link;
    private final Homes homes;

    /** By slab, where its blocks start, and then where the last slab's end. Each slab ends with an empty one. */
    private final int[] firstBlocks;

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
        firstBlocks = new int[homes.slabs() + 1];
        for (int slab = 0; slab < homes.slabs(); slab++) {
            Wanted wanted = sought.of(slab);
            int last = wanted == null
                    ? -1
                    : Arrays.stream(wanted.blocks, 0, wanted.count).max().orElse(-1);
            firstBlocks[slab + 1] = firstBlocks[slab] + last + 2;
        }
        memory.add(13L * firstBlocks[homes.slabs()]);
        present = new long[firstBlocks[homes.slabs()]];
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
     * Writes the tag of each row's first member, or {@link #NO_TAG}. Each step has a loop of its own, where its cache misses overlap.
     *
     * @param source the slab's run or its tail
     * @param positions is left with what {@link #laterTags} takes
     * @param matched is overwritten
     */
    public void read(SlabView view, Rows source, int[] rows, int count, long[] positions, int[] matched, int[] tags) {
        readHomes(view, source, rows, count, positions, matched);
        int last = evenTags.length - 1;
        int uneven = 0;
        for (int i = 0; i < count; i++) {
            int home = (int) positions[i];
            int slab = homes.slabOf(Math.max(home, 0));
            int block = Math.min(firstBlocks[slab] + (homes.slotOf(home) >>> 6), firstBlocks[slab + 1] - 1);
            block = Math.max(block, (home >> 31) & last);
            positions[i] = block << 6 | (home & 63);
            tags[i] = evenTags[block];
        }
        for (int i = 0; i < count; i++) {
            matched[uneven] = i;
            uneven += (tags[i] - NO_TAG) >>> 31;
        }
        for (int n = 0; n < uneven; n++) {
            int position = (int) positions[matched[n]];
            tags[matched[n]] = ((int) (present[position >>> 6] >>> position) & 1) + NO_TAG;
        }
        int found = 0;
        for (int n = 0; n < uneven; n++) {
            matched[found] = matched[n];
            found += tags[matched[n]] - NO_TAG;
        }
        for (int n = 0; n < found; n++) {
            tags[matched[n]] = blockTags[(int) positions[matched[n]] >>> 6];
        }
        for (int n = 0; n < found; n++) {
            int i = matched[n];
            if (tags[i] < 0) {
                int position = (int) positions[i];
                tags[i] = mixedTags[~tags[i] + Long.bitCount(present[position >>> 6] & ~(-1L << position))];
            }
        }
    }

    private void readHomes(SlabView slab, Rows source, int[] rows, int count, long[] into, int[] unknown) {
        Run.LinkedHomes linked = source instanceof Table ? slab.run.retain(link) : null;
        if (linked == null) {
            link.readHomes(source, rows, count, into);
            return;
        }
        try (NativeMemory _ = linked.memory()) {
            linked.homes().read(rows, count, into, 0);
        }
        int lacking = 0;
        for (int i = 0; i < count; i++) {
            unknown[lacking] = i;
            lacking += (int) (--into[i] >>> 63);
        }
        if (lacking > 0) {
            long[] found = new long[lacking];
            link.readHomes(
                    source, Arrays.stream(unknown, 0, lacking).map(i -> rows[i]).toArray(), lacking, found);
            for (int n = 0; n < lacking; n++) {
                into[unknown[n]] = found[n];
            }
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
