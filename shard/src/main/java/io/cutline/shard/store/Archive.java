package io.cutline.shard.store;

import io.cutline.shard.ShardPins;
import java.util.List;

/**
 * A segment of superseded rows that a merge has dropped and pins still see. All were superseded between the same two pins, so it needs
 * no end versions: a reader at the first of those, or at any earlier pin, sees the rows up to its own number.
 *
 * @param source the segment that the rows were copied from, or "". While that is among a reader's parts, this one is not
 * @param sights for each pin that saw any of its rows when it was written, rising. The last sees them all
 * @param bufferBytes what it takes to read
 */
record Archive(long number, String source, List<Sight> sights, int bufferBytes, long bytes, List<String> files) {
    record Sight(long seqNo, int rows) {}

    int rows() {
        return sights.getLast().rows;
    }

    int rowsSeenAt(long seqNo) {
        return sights.stream()
                .filter(sight -> sight.seqNo == seqNo)
                .mapToInt(Sight::rows)
                .sum();
    }

    /** Of the pins that are left, the last that can see any of it. */
    long keeperAmong(PinnedNumbers pins) {
        return pins.lastBefore(sights.getLast().seqNo + 1);
    }

    ShardPins.Cost costAt(long seqNo) {
        return new ShardPins.Cost(rowsSeenAt(seqNo), bytes * rowsSeenAt(seqNo) / rows());
    }
}
