package io.cutline.shard.store;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts the rows and tombstones that a shard's writes have left behind: an insert none, an update one, a delete two. Thread-safe. */
final class Churn {
    /** Samples lie this part of the whole apart, so a long history has only a few hundred. */
    private static final int SPACING = 16;

    private final NavigableMap<Long, Long> totalBySeqNo = new TreeMap<>();
    private long total;

    synchronized void sample(long floorSeqNo, long maxSeqNo, long documents) {
        total = maxSeqNo + 1 - documents;
        totalBySeqNo.headMap(floorSeqNo).clear();
        if (!totalBySeqNo.isEmpty() && totalBySeqNo.lastEntry().getValue() == total) {
            // The later of two equal samples serves for both.
            totalBySeqNo.pollLastEntry();
            totalBySeqNo.put(maxSeqNo, total);
        } else if (totalBySeqNo.isEmpty() || since(totalBySeqNo.lastKey()) > since(floorSeqNo) / SPACING) {
            totalBySeqNo.put(maxSeqNo, total);
        }
    }

    /** It errs low, by what came before the next sample. */
    synchronized long since(long seqNo) {
        Map.Entry<Long, Long> next = totalBySeqNo.ceilingEntry(seqNo);
        return next == null ? 0 : Math.max(0, total - next.getValue());
    }
}
