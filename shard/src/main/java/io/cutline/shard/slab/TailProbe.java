package io.cutline.shard.slab;

import io.cutline.core.cpu.Effort;
import org.apache.lucene.util.ArrayUtil;

/** Finds the rows of some members in a tail, by testing every row's slot against a small table. For one thread. */
final class TailProbe {
    private static final int ROWS_AT_ONCE = 512;

    /** By the low bits of a block: the slots that its entries have, and the last of those entries plus one. All zero between uses. */
    private long[] union = {};

    private int[] lastEntries = {};
    private int[] earlierEntries = {};
    private final int[] hits = new int[ROWS_AT_ONCE];
    private final long[] names = new long[ROWS_AT_ONCE];

    /** Writes as many as {@code most} at a time into the arrays. Stops, and gives false, once {@code out} has. */
    boolean find(SlabView slab, Wanted wanted, Sight sight, int[] rows, int[] handles, int most, Probe.Matches out) {
        int mask = index(wanted, slab.run.blocks());
        int[] slots = slab.tail.keys();
        int count = 0;
        boolean more = true;
        for (int from = 0; from < slab.tail.size() && more; from += ROWS_AT_ONCE) {
            Effort.spend(ROWS_AT_ONCE);
            int found = sift(slots, from, Math.min(slab.tail.size(), from + ROWS_AT_ONCE), mask);
            for (int i = 0; i < found; i++) {
                names[i] = slab.tail.name(hits[i]);
            }
            for (int i = 0; i < found; i++) {
                int slot = slots[hits[i]];
                boolean visible = sight.reaches(names[i]) && slab.tailEnds.isVisible(hits[i], sight);
                for (int next = visible ? lastEntries[slot >>> 6 & mask] : 0;
                        next > 0;
                        next = earlierEntries[next - 1]) {
                    if (wanted.blocks[next - 1] == slot >>> 6 && (wanted.open(next - 1) >>> slot & 1) != 0) {
                        rows[count] = hits[i];
                        handles[count++] = (next - 1) << 6 | (slot & 63);
                    }
                    if (count == most) {
                        more = more && out.accept(rows, handles, count);
                        count = 0;
                    }
                }
            }
        }
        for (int entry = 0; entry < wanted.count; entry++) {
            union[wanted.blocks[entry] & mask] = 0;
            lastEntries[wanted.blocks[entry] & mask] = 0;
        }
        return more && (count == 0 || out.accept(rows, handles, count));
    }

    /** Gives the mask of a block's low bits. */
    private int index(Wanted wanted, int blocks) {
        int size = 2 * Integer.highestOneBit(Math.min(blocks, 2 * wanted.count) | 8);
        if (size > union.length) {
            union = new long[size];
            lastEntries = new int[size];
        }
        earlierEntries = ArrayUtil.growNoCopy(earlierEntries, wanted.count);
        for (int entry = 0; entry < wanted.count; entry++) {
            int bucket = wanted.blocks[entry] & (size - 1);
            union[bucket] |= wanted.open(entry);
            earlierEntries[entry] = lastEntries[bucket];
            lastEntries[bucket] = entry + 1;
        }
        return size - 1;
    }

    private int sift(int[] slots, int from, int to, int mask) {
        long[] bits = union;
        int found = 0;
        for (int row = from; row < to; row++) {
            hits[found] = row;
            found += (int) (bits[slots[row] >>> 6 & mask] >>> slots[row]) & 1;
        }
        return found;
    }
}
