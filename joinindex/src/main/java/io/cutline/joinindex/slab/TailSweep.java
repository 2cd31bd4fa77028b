package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;

/**
 * Finds the rows of many members in a tail by reading the slot of every row, the newest first. Unlike a chain, that waits for no cache
 * miss. For one thread.
 */
final class TailSweep {
    /** Takes one row for one member, and says whether to go on. */
    interface Taker {
        boolean accept(int row, int handle);
    }

    // By block, from the first that is wanted: the slots that are, and the last entry with any, plus one. The place
    // after the last
    // stands for every other block. Both are all 0 between sweeps.
    private long[] slotsOfBlock = {};
    private int[] lastEntries = {};

    /** By entry, the one before of its block, plus one. */
    private int[] earlierEntries = {};

    private final int[] candidates = new int[TailZones.ZONE_ROWS];

    /**
     * @param hits by entry, the slots that are wanted
     * @param zones says which of the {@link TailZones} to read
     */
    void run(LooseRows tail, Wanted wanted, long[] hits, IntPredicate zones, Taker out) {
        int first = Integer.MAX_VALUE;
        for (int entry = 0; entry < wanted.count; entry++) {
            first = Math.min(first, wanted.blocks[entry]);
        }
        int blocks = wanted.blockLimit() - first;
        slotsOfBlock = ArrayUtil.growNoCopy(slotsOfBlock, blocks + 1);
        lastEntries = ArrayUtil.growNoCopy(lastEntries, blocks + 1);
        earlierEntries = ArrayUtil.growNoCopy(earlierEntries, wanted.count);
        for (int entry = 0; entry < wanted.count; entry++) {
            int block = wanted.blocks[entry] - first;
            slotsOfBlock[block] |= hits[entry];
            earlierEntries[entry] = lastEntries[block];
            lastEntries[block] = entry + 1;
        }
        try {
            boolean more = true;
            for (int zone = (tail.size() - 1) / TailZones.ZONE_ROWS; zone >= 0 && more; zone--) {
                more = !zones.test(zone)
                        || give(tail.keys(), findCandidates(tail, zone, first, blocks), first, hits, out);
            }
        } finally {
            Arrays.fill(slotsOfBlock, 0, blocks, 0);
            Arrays.fill(lastEntries, 0, blocks, 0);
        }
    }

    private int findCandidates(LooseRows tail, int zone, int firstBlock, int blocks) {
        int[] slots = tail.keys();
        long[] wanted = slotsOfBlock;
        int found = 0;
        for (int row = TailZones.ZONE_ROWS * zone, end = Math.min(tail.size(), row + TailZones.ZONE_ROWS);
                row < end;
                row++) {
            int slot = slots[row];
            candidates[found] = row;
            found += (int) (wanted[Math.min(((slot >>> 6) - firstBlock) & Integer.MAX_VALUE, blocks)] >>> slot) & 1;
        }
        Effort.spend(TailZones.ZONE_ROWS);
        return found;
    }

    private boolean give(int[] slots, int found, int firstBlock, long[] hits, Taker out) {
        for (int i = found - 1; i >= 0; i--) {
            int row = candidates[i];
            int slot = slots[row];
            for (int entry = lastEntries[(slot >>> 6) - firstBlock] - 1;
                    entry >= 0;
                    entry = earlierEntries[entry] - 1) {
                if ((hits[entry] >>> slot & 1) != 0 && !out.accept(row, entry << 6 | (slot & 63))) {
                    return false;
                }
            }
        }
        return true;
    }
}
