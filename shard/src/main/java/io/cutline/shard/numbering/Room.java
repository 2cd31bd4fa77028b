package io.cutline.shard.numbering;

import io.cutline.core.knob.Knob;
import io.cutline.shard.column.ColumnCache;
import java.util.concurrent.atomic.AtomicLong;

/** The part of the column cache's heap that a node's numberings may take, and that cache's clock. Thread-safe. */
final class Room {
    private static final int SHARE = 3;

    /** To lay out a column of so many slots takes a good part of a second. */
    private static final Knob MANY_SLOTS = new Knob("room.many_slots", 1 << 17, 1);

    /** More than one, so that at least a whole second passes. */
    private static final int TICKS_AFTER_LARGE_LAYOUT = 2;

    private final ColumnCache cache;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long nextLayoutTick;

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

    /**
     * The thread that lays out fetched columns also keeps the node's join indices up. A burst of writes makes all shards' columns due at
     * once, so the large ones take turns with that.
     */
    boolean mayLayOut(int slots) {
        return slots < MANY_SLOTS.value() || tick() >= nextLayoutTick;
    }

    void noteLaidOut(int slots) {
        if (slots >= MANY_SLOTS.value()) {
            nextLayoutTick = tick() + TICKS_AFTER_LARGE_LAYOUT;
        }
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
