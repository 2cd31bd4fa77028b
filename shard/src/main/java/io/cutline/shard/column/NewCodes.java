package io.cutline.shard.column;

/** Of codes that count up as they come, tells those that came so lately that other nodes are unlikely to have heard of them. */
final class NewCodes {
    private static final int NEW_TICKS = 16;

    /** Where the codes ended at each of the last ticks, as a ring. For the thread that ticks. */
    private final int[] earlierEnds = new int[NEW_TICKS];

    private volatile int first;

    int first() {
        return first;
    }

    /** @param end one more than the highest code so far */
    void advance(long tick, int end) {
        int slot = (int) (tick % NEW_TICKS);
        first = earlierEnds[slot];
        earlierEnds[slot] = end;
    }
}
