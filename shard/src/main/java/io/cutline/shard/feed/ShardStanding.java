package io.cutline.shard.feed;

import io.cutline.core.wire.Since;

/**
 * Where a shard stood between two entries of its log.
 *
 * @param clockMillis the log's
 */
@Since(9)
public record ShardStanding(long seqNo, long clockMillis, long documents, Seal seal) {
    /** For a follower that has nothing. */
    public FeedPosition beginning() {
        return new FeedPosition(-1, seqNo, clockMillis);
    }

    /** For a follower that has all that the shard had. */
    public FeedPosition end() {
        return new FeedPosition(seqNo, seqNo, clockMillis);
    }
}
