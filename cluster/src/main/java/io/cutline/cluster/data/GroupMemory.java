package io.cutline.cluster.data;

import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.memory.Shares;
import io.cutline.core.memory.Turns;

/**
 * What a node's replicas share, so that their memory does not grow with their number.
 *
 * @param entries for the entries that they are applying
 * @param outcomes for their {@link RecentOutcomes}
 * @param touches for the keys that their leaders' lines remember
 * @param supersededRows how many they may keep for old cuts
 */
record GroupMemory(Turns entries, Shares outcomes, Shares touches, long supersededRows) {
    /** Its number, its mark, its id's bits in a filter, and its place in a commit's side table. */
    private static final int BYTES_PER_SUPERSEDED_ROW = 64;

    static GroupMemory in(MemoryPool pool) {
        long memtableBytes = pool.child(MemoryUse.MEMTABLES).limitBytes();
        return new GroupMemory(
                new Turns(pool),
                new Shares(pool.child(MemoryUse.LOGS).part(memtableBytes / 4)),
                new Shares(pool.child(MemoryUse.LOGS).part(memtableBytes / 16)),
                memtableBytes / BYTES_PER_SUPERSEDED_ROW);
    }
}
