package io.cutline.shard.feed;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Since;

/**
 * Asks one shard for its next page.
 *
 * @param cutSeqNo the shard's number in a cut that is no older than the follower's last
 * @param mostChanges may be 0, which only keeps the position fresh
 */
@Since(9)
public record PageRequest(int shard, FeedPosition from, long cutSeqNo, int mostChanges) {
    public PageRequest {
        if (cutSeqNo < from.needsDeletesAfter()) {
            throw ErrorCode.BAD_REQUEST.error("the position lies ahead of shard ", shard);
        }
    }
}
