package io.cutline.plan.physical;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;

/**
 * What remains of one shard's scan: in this key batch the rows above {@code afterSeqNo}, and all of every later batch.
 *
 * @param cutSeqNo the number as of which the shard is read
 */
public record ShardCursor(int shard, long cutSeqNo, int batch, long afterSeqNo) {
    /** By hand, since a request has hundreds of them. */
    public static final Codec<ShardCursor> CODEC = new Codec<>() {
        @Override
        public void write(WireOut out, ShardCursor cursor) {
            out.writeCount(cursor.shard);
            out.writeLong(cursor.cutSeqNo);
            out.writeCount(cursor.batch);
            out.writeLong(cursor.afterSeqNo);
        }

        @Override
        public ShardCursor read(WireIn in) {
            return new ShardCursor(in.readCount(), in.readLong(), in.readCount(), in.readLong());
        }
    };

    public static ShardCursor start(int shard, long cutSeqNo) {
        return new ShardCursor(shard, cutSeqNo, 0, -1);
    }

    public ShardCursor after(long seqNo) {
        return new ShardCursor(shard, cutSeqNo, batch, seqNo);
    }

    public ShardCursor nextBatch() {
        return atBatch(batch + 1);
    }

    public ShardCursor atBatch(int other) {
        return new ShardCursor(shard, cutSeqNo, other, -1);
    }
}
