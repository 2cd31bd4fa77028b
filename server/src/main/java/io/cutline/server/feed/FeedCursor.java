package io.cutline.server.feed;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.feed.FeedPosition;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * How far a follower has read an index.
 *
 * @param epoch the index's. An accepted loss of writes begins another, in which numbers mean other writes
 * @param cutId that of its last page. No later page may be read at an older cut, or it would lack the rows that this one passed over
 */
public record FeedCursor(UUID index, int epoch, long cutId, List<FeedPosition> shards) {
    /** Throws unless it can go on in this index. */
    public void requireFits(IndexInfo now) {
        if (!index.equals(now.uuid())) {
            throw ChangeFeed.mustBeginAgain("the position is in another index than today's [" + now.name() + "]");
        }
        if (epoch != now.epoch()) {
            throw ChangeFeed.mustBeginAgain(
                    "a loss of writes to [" + now.name() + "] has been accepted since the position");
        }
        if (shards.size() != now.settings().shards()) {
            throw malformed();
        }
    }

    /** Opaque, and safe in a URL. It has a checksum, since a position that was altered would skip changes. */
    public String encode() {
        WireOut body = new WireOut();
        body.writeLong(index.getMostSignificantBits());
        body.writeLong(index.getLeastSignificantBits());
        body.writeCount(epoch);
        body.writeLong(cutId);
        for (FeedPosition shard : shards) {
            body.writeLong(shard.afterSeqNo());
            body.writeLong(shard.firstSeqNo());
            body.writeLong(shard.sinceMillis());
        }
        byte[] bytes = body.toBytes();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes) + "." + checksumOf(bytes);
    }

    public static FeedCursor decode(String text) {
        int dot = text.lastIndexOf('.');
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text.substring(0, dot));
            if (text.substring(dot + 1).equals(checksumOf(bytes))) {
                return read(new WireIn(bytes));
            }
        } catch (RuntimeException _) {
            throw malformed();
        }
        throw malformed();
    }

    private static FeedCursor read(WireIn in) {
        UUID index = new UUID(in.readLong(), in.readLong());
        int epoch = in.readCount();
        long cutId = in.readLong();
        List<FeedPosition> shards = new ArrayList<>();
        while (in.hasMore()) {
            shards.add(new FeedPosition(in.readLong(), in.readLong(), in.readLong()));
        }
        return new FeedCursor(index, epoch, cutId, shards);
    }

    private static String checksumOf(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return Long.toHexString(checksum.getValue());
    }

    private static RuntimeException malformed() {
        return ErrorCode.BAD_REQUEST.error("[after] must be a [position] that an earlier page gave, unchanged");
    }
}
