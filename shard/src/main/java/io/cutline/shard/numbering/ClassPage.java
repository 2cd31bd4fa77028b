package io.cutline.shard.numbering;

import io.cutline.core.wire.Since;

/**
 * The classes of consecutive numbers of one shard, as of one sequence number.
 *
 * @param extent all the numbers that had been given by then
 * @param runs for each stretch of numbers from {@code from} on that have one class, its length, or the complement of that if they have no row
 * @param classes a row for each run that has rows
 */
@Since(9)
public record ClassPage(Extent extent, long seqNo, int from, int[] runs, ClassRows classes) {
    /** The first number that it says nothing of. */
    public int to() {
        int to = from;
        for (int run : runs) {
            to += run < 0 ? ~run : run;
        }
        return to;
    }
}
