package io.cutline.core.memory;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One budget for something that each of many holders keeps, and can only drop for itself. While there is room, any may take it.
 * Once there is none, those that hold more than an equal share must shrink. Thread-safe.
 */
public final class Shares {
    private final ChildPool budget;
    private final AtomicInteger holders = new AtomicInteger();

    public Shares(ChildPool budget) {
        this.budget = budget;
    }

    /** Its holder resizes it to 0 in the end. */
    public Share newShare() {
        return new Share();
    }

    public final class Share {
        private long heldBytes;

        private Share() {}

        /** Notes what the holder has now, and says whether it may keep that. */
        public synchronized boolean resize(long bytes) {
            budget.record(bytes - heldBytes);
            int count = holders.addAndGet(Long.signum(bytes) - Long.signum(heldBytes));
            heldBytes = bytes;
            return Math.min(budget.usedBytes(), bytes * count) <= budget.limitBytes();
        }
    }
}
