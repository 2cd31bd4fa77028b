package io.cutline.shard.slab;

import io.cutline.core.cpu.Effort;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Finds the rows of some members in a tail, by testing every row's slot against a small table. For one thread. */
final class TailProbe {
    private static final int ROWS_AT_ONCE = 512;

    /** Where entries have no more members than this on average, a block may have dozens, so they are chained by slot. */
    private static final int FEW_MEMBERS = 3;

    /** By the low bits of a block, the slots that its entries have. All zero between uses. */
    private long[] union = {};

    private int unionMask;

    // Entries are chained by the low bits of their slots, less so many. A link is a position plus one.
    private int chainShift;
    private int chainMask;
    private int[] heads = {};
    private int[] links = {};
    private int[] entries = {};

    private final int[] hits = new int[ROWS_AT_ONCE];
    private final long[] names = new long[ROWS_AT_ONCE];

    /** Writes as many as {@code most} at a time into the arrays. Stops, and gives false, once {@code out} has. */
    boolean find(SlabView slab, Wanted wanted, Sight sight, int[] rows, int[] handles, int most, Probe.Matches out) {
        index(wanted, slab.run.blocks());
        int[] slots = slab.tail.keys();
        int count = 0;
        boolean more = true;
        for (int from = 0; from < slab.tail.size() && more; from += ROWS_AT_ONCE) {
            int found = sift(slots, from, Math.min(slab.tail.size(), from + ROWS_AT_ONCE));
            Effort.spend(ROWS_AT_ONCE + (long) Integer.SIZE * found);
            for (int i = 0; i < found; i++) {
                names[i] = slab.tail.name(hits[i]);
            }
            for (int i = 0; i < found; i++) {
                int slot = slots[hits[i]];
                boolean visible = sight.reaches(names[i]) && slab.tailEnds.isVisible(hits[i], sight);
                for (int link = visible ? heads[chainOf(slot)] : 0; link > 0; link = links[link - 1]) {
                    int entry = entries[link - 1];
                    if (wanted.blocks[entry] == slot >>> 6 && (wanted.open(entry) >>> slot & 1) != 0) {
                        rows[count] = hits[i];
                        handles[count++] = entry << 6 | (slot & 63);
                    }
                    if (count == most) {
                        more = more && out.accept(rows, handles, count);
                        count = 0;
                    }
                }
            }
        }
        for (int entry = 0; entry < wanted.count; entry++) {
            union[wanted.blocks[entry] & unionMask] = 0;
        }
        return more && (count == 0 || out.accept(rows, handles, count));
    }

    private void index(Wanted wanted, int blocks) {
        unionMask = 2 * Integer.highestOneBit(Math.min(blocks, 8 * wanted.count) | 8) - 1;
        union = union.length > unionMask ? union : new long[unionMask + 1];
        long members = 0;
        for (int entry = 0; entry < wanted.count; entry++) {
            union[wanted.blocks[entry] & unionMask] |= wanted.open(entry);
            members += Long.bitCount(wanted.slots[entry]);
        }
        boolean bySlot = members <= (long) FEW_MEMBERS * wanted.count;
        int length = bySlot ? (int) members : wanted.count;
        chainShift = bySlot ? 0 : 6;
        // At least a block's worth, so that no chain has an entry twice.
        chainMask = 2 * Integer.highestOneBit(length | Long.SIZE) - 1;
        heads = ArrayUtil.growNoCopy(heads, chainMask + 1);
        Arrays.fill(heads, 0, chainMask + 1, 0);
        links = ArrayUtil.growNoCopy(links, length);
        entries = ArrayUtil.growNoCopy(entries, length);
        for (int entry = 0, next = 0; entry < wanted.count; entry++) {
            for (long left = bySlot ? wanted.slots[entry] : 1; left != 0; left &= left - 1) {
                int chain = chainOf(wanted.blocks[entry] << 6 | Long.numberOfTrailingZeros(left));
                entries[next] = entry;
                links[next++] = heads[chain];
                heads[chain] = next;
            }
        }
    }

    private int chainOf(int slot) {
        return slot >>> chainShift & chainMask;
    }

    private int sift(int[] slots, int from, int to) {
        long[] bits = union;
        int mask = unionMask;
        int found = 0;
        for (int first = from; first < to; first += Long.SIZE) {
            // The bits are gathered first, so that no row waits for the one before it to be counted.
            long wantedRows = 0;
            for (int row = Math.min(to, first + Long.SIZE) - 1; row >= first; row--) {
                wantedRows = wantedRows << 1 | (bits[slots[row] >>> 6 & mask] >>> slots[row] & 1);
            }
            for (; wantedRows != 0; wantedRows &= wantedRows - 1) {
                hits[found++] = first + Long.numberOfTrailingZeros(wantedRows);
            }
        }
        return found;
    }
}
