package io.cutline.cluster.data;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;

/**
 * The heap that replicas take however idle they are. The slack beside the pool bears about a node's limit on groups. A rebuild may pass
 * that, so the rest comes out of the pool. Thread-safe.
 */
final class IdleHeap {
    private static final long BYTES_PER_REPLICA = 160 << 10;

    private final ChildPool pool;
    private final long slackBytes;
    private long chargedBytes;

    IdleHeap(MemoryPool whole) {
        pool = whole.child(MemoryUse.SEGMENTS);
        slackBytes = (long) (2.5 * (double) whole.child(MemoryUse.MEMTABLES).limitBytes());
    }

    synchronized void resize(int replicas) {
        long bytes = Math.max(0, replicas * BYTES_PER_REPLICA - slackBytes);
        if (bytes > chargedBytes) {
            pool.insist(bytes - chargedBytes);
        } else {
            pool.release(chargedBytes - bytes);
        }
        chargedBytes = bytes;
    }
}
