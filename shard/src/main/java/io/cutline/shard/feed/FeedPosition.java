package io.cutline.shard.feed;

import io.cutline.core.wire.Since;

/**
 * How far a follower has read one shard. It means the same on every replica.
 *
 * @param afterSeqNo the end of its last page, or -1
 * @param firstSeqNo the shard's newest number when it began. No page is read below it, so it never had what was deleted by then
 * @param sinceMillis by the log's clock, no delete that it still needs is older
 */
@Since(9)
public record FeedPosition(long afterSeqNo, long firstSeqNo, long sinceMillis) {
    /** It needs every delete above this number. */
    public long needsDeletesAfter() {
        return Math.max(afterSeqNo, firstSeqNo);
    }
}
