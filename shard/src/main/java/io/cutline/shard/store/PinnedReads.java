package io.cutline.shard.store;

import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.column.ColumnCache;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a node's readers at pins share: a small cache of their own, which is emptied soon after the last has ended. So nothing that they ask
 * for enters the dictionaries of other scans, is built for new segments, or outlasts them.
 */
final class PinnedReads {
    static final int TICKS_UNTIL_IDLE = 60;

    /** It has one part in this many of what the node's own columns may have. */
    private static final int SHARE = 6;

    private final ColumnCache cache;
    private final AtomicInteger readers = new AtomicInteger();
    private final AtomicBoolean maintaining = new AtomicBoolean();
    private volatile long usedAtTick;
    private volatile boolean inUse;

    PinnedReads(ColumnCache others, MemoryPool pool) {
        cache = others.aside(pool.child(MemoryUse.SEGMENTS).part(others.budgetBytes() / SHARE));
    }

    ColumnCache cache() {
        noteUse();
        return cache;
    }

    long bytes() {
        return cache.bytes();
    }

    void begin() {
        noteUse();
        readers.incrementAndGet();
    }

    void end() {
        noteUse();
        readers.decrementAndGet();
    }

    private void noteUse() {
        usedAtTick = cache.tick();
        inUse = true;
    }

    boolean areIdle() {
        return readers.get() == 0 && cache.tick() - usedAtTick >= TICKS_UNTIL_IDLE;
    }

    /** About once a second. The work may wait for a column that is being built, so it is a task of its own. */
    void tick(Executor background) {
        if (inUse && maintaining.compareAndSet(false, true)) {
            background.execute(this::maintain);
        }
    }

    private void maintain() {
        try {
            cache.advance();
            inUse = false;
            if (areIdle()) {
                cache.empty();
            } else {
                inUse = true;
            }
            cache.tidy();
        } finally {
            maintaining.set(false);
        }
    }
}
