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
 */
record GroupMemory(Turns entries, Shares outcomes) {
    static GroupMemory in(MemoryPool pool) {
        return new GroupMemory(
                new Turns(pool), new Shares(pool.child(MemoryUse.MEMTABLES).limitBytes() / 4));
    }
}
