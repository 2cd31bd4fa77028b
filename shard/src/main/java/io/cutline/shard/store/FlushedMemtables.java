package io.cutline.shard.store;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.part.Memtable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Accounts for the memtables that a node has flushed, and that readers of older views still hold. Writers do not wait for those
 * readers. Past the limit the oldest memtables are discarded instead, and a scan that then needs one fails. Thread-safe.
 */
final class FlushedMemtables {
    private final ChildPool pool;

    /** How many views that have been replaced, and are still read, hold each memtable. It may not have been flushed yet. */
    private final Map<Memtable, Integer> holders = new HashMap<>();

    /** The oldest first. */
    private final SequencedMap<Memtable, Long> chargedBytes = new LinkedHashMap<>();

    FlushedMemtables(ChildPool pool) {
        this.pool = pool;
    }

    /** For a view that has been replaced, and whose frozen memtables are now segments. The caller has yet to release it. */
    synchronized void track(View old) {
        List<Memtable> memtables = old.memtables();
        memtables.forEach(memtable -> holders.merge(memtable, 1, Integer::sum));
        old.lucene().getReaderCacheHelper().addClosedListener(_ -> release(memtables));
        // Before the new ones are added, since even the quickest scan may be reading those.
        while (pool.usedBytes() > pool.limitBytes()) {
            Map.Entry<Memtable, Long> oldest = chargedBytes.pollFirstEntry();
            oldest.getKey().discard();
            pool.release(oldest.getValue());
        }
        for (Memtable memtable : old.frozenMemtables()) {
            long bytes = memtable.bytes();
            chargedBytes.put(memtable, bytes);
            pool.record(bytes);
        }
    }

    private synchronized void release(List<Memtable> memtables) {
        for (Memtable memtable : memtables) {
            if (holders.compute(memtable, (_, count) -> count == 1 ? null : count - 1) == null
                    && chargedBytes.containsKey(memtable)) {
                pool.release(chargedBytes.remove(memtable));
            }
        }
    }
}
