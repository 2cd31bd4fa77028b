package io.cutline.shard.part;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A part's superseded rows in the order of the writes that ended them, so that finding the latest costs nothing for the
 * rest. One thread writes while others read.
 */
public final class EndVersionLog {
    private static final int[] NONE = {};

    private final EndVersions endVersions;
    private volatile int[] rows = NONE;
    private volatile int size;

    /** Rows that were superseded up to this number are not listed. */
    private volatile long inheritedThrough = -1;

    EndVersionLog(EndVersions endVersions) {
        this.endVersions = endVersions;
    }

    /** Supersedes a row at the shard's newest number. */
    public void add(int row, long at) {
        endVersions.mark(row, at);
        int count = size;
        if (count == rows.length) {
            rows = Arrays.copyOf(rows, Math.max(8, 2 * count));
        }
        rows[count] = row;
        size = count + 1;
    }

    /** Supersedes a row of a part that is not yet served, as it was where the row came from. */
    public void inherit(int row, long at) {
        endVersions.mark(row, at);
        inheritedThrough = Math.max(at, inheritedThrough);
    }

    /** The rows superseded after one number and by another, in rising order. */
    public int[] between(long afterSeqNo, long throughSeqNo) {
        if (afterSeqNo < inheritedThrough) {
            IntStream.Builder found = IntStream.builder();
            endVersions.forEachThrough(throughSeqNo, (row, at) -> {
                if (at > afterSeqNo) {
                    found.add(row);
                }
            });
            return found.build().toArray();
        }
        int to = size;
        int[] listed = rows;
        while (to > 0 && endVersions.isVisible(listed[to - 1], throughSeqNo)) {
            to--;
        }
        int from = to;
        while (from > 0 && endVersions.isVisible(listed[from - 1], afterSeqNo)) {
            from--;
        }
        int[] found = from == to ? NONE : Arrays.copyOfRange(listed, from, to);
        Arrays.sort(found);
        return found;
    }
}
