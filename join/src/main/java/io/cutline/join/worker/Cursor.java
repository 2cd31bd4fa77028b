package io.cutline.join.worker;

import io.cutline.core.PlantedBug;

/**
 * What remains of one shard's scan: in this key batch the rows above {@code afterSeqNo}, and all of every later batch.
 *
 * @param cutSeqNo the number as of which the shard is read
 */
public record Cursor(int shard, long cutSeqNo, int batch, long afterSeqNo) {
    public static Cursor start(int shard, long cutSeqNo) {
        return new Cursor(shard, cutSeqNo, 0, -1);
    }

    /** The number to which a copy that is ahead of the cut goes back. */
    public long rewindTo() {
        return PlantedBug.REWIND_TOO_FAR.isPlanted() ? Math.max(-1, cutSeqNo - 1) : cutSeqNo;
    }

    Cursor after(long seqNo) {
        return new Cursor(shard, cutSeqNo, batch, seqNo);
    }

    Cursor nextBatch() {
        return new Cursor(shard, cutSeqNo, batch + 1, -1);
    }
}
