package io.cutline.shard.projection;

/**
 * What is so of a run for every reader at or past some numbers. It spares them a row's origin and mark, which are three cache misses.
 *
 * @param rows this many of the first had been written
 * @param superseded a bit for each row
 */
record LiveRows(int rows, long[] superseded) {
    /** Knows of no supersession. */
    LiveRows(int rows) {
        this(rows, new long[0]);
    }

    boolean isSuperseded(int row) {
        return row >>> 6 < superseded.length && (superseded[row >>> 6] >>> row & 1) != 0;
    }
}
