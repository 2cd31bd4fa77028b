package io.cutline.exec.task;

import io.cutline.core.knob.Knob;

/**
 * Guesses how many places of a join to read at once. A range counts only if all its result fits in a page, and some keys have
 * thousands of times the rows of others. Thread-safe.
 */
final class PlaceRanges {
    /** For a first try at a join whose rows all leave the node. */
    private static final Knob FIRST_STREAMED = new Knob("place_ranges.first_streamed", 8192, 2);

    private static final int RANGES_PER_PAGE = 3;
    private static final int MOST_GROWTH = 8;
    private static final int SHRINKING = 4;

    /** 0 until it has learnt anything. */
    private long atOnce;
    /** The end of the last range that did not fit. */
    private int overflowedAt;

    /** Where the next range should end. */
    synchronized int next(int from, int end, boolean streams) {
        long count = atOnce > 0 ? atOnce : streams ? FIRST_STREAMED.value() : end;
        if (from < overflowedAt) {
            count = Math.min(count, Math.ceilDiv(overflowedAt - from, SHRINKING));
        }
        return (int) Math.min(end, from + count);
    }

    synchronized void overflowed(int to) {
        overflowedAt = to;
    }

    /** A range that was kept short, to close in on a large key, says little of those after it. */
    synchronized void fitted(int from, int to, long bytes, long pageBytes) {
        double scale = (double) pageBytes / RANGES_PER_PAGE / (double) Math.max(1, bytes);
        long count = (long) Math.ceil((to - from) * Math.min(MOST_GROWTH, scale));
        atOnce = from < overflowedAt ? Math.max(atOnce, count) : count;
    }
}
