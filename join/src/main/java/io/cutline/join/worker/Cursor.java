package io.cutline.join.worker;

/**
 * What remains of one shard's scan: in this key batch the rows above {@code afterSeqNo}, and all of every later batch.
 *
 * @param cutSeqNo the number as of which the shard is read
 */
public record Cursor(int shard, long cutSeqNo, int batch, long afterSeqNo) {
    public static Cursor start(int shard, long cutSeqNo) {
        return new Cursor(shard, cutSeqNo, 0, -1);
    }

    Cursor after(long seqNo) {
        return new Cursor(shard, cutSeqNo, batch, seqNo);
    }

    Cursor nextBatch() {
        return new Cursor(shard, cutSeqNo, batch + 1, -1);
    }
}
