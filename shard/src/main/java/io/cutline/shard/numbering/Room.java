package io.cutline.shard.numbering;

import io.cutline.shard.column.ColumnCache;
import java.util.concurrent.atomic.AtomicLong;

/** The part of the column cache's heap that a node's numberings may take, and that cache's clock. Thread-safe. */
final class Room {
    private static final int SHARE = 3;

    private final ColumnCache cache;
    private final AtomicLong usedBytes = new AtomicLong();

    Room(ColumnCache cache) {
        this.cache = cache;
    }

    ColumnCache cache() {
        return cache;
    }

    /** In about seconds. */
    long tick() {
        return cache.tick();
    }

    long budgetBytes() {
        return cache.budgetBytes() / SHARE;
    }

    long usedBytes() {
        return usedBytes.get();
    }

    /** Whether what is kept only for speed should go soon. */
    boolean isCrowded() {
        return usedBytes() > budgetBytes() / 2;
    }

    /** By more than what grows beside a sort that has taken all the room. */
    boolean isOverdrawn() {
        return usedBytes() > budgetBytes() + budgetBytes() / 4;
    }

    boolean tryCharge(long bytes) {
        long before = usedBytes.getAndUpdate(used -> used + bytes <= budgetBytes() ? used + bytes : used);
        if (before + bytes > budgetBytes()) {
            return false;
        }
        cache.chargeProjections(bytes);
        return true;
    }

    /** For what has been allocated already, or freed if negative. */
    void record(long bytes) {
        if (bytes != 0) {
            usedBytes.addAndGet(bytes);
            cache.chargeProjections(bytes);
        }
    }
}
