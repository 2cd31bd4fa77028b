package io.cutline.harness.check.seen;

/**
 * One state of a probe document, as an acknowledgement, a {@code GET} or a row showed it.
 *
 * @param token what the document holds, which tells the write that it came from
 */
public record Version(Key key, int shardNumber, long seqNo, long token) {
    public static final long DELETED = -1;

    public Shard shard() {
        return new Shard(key.index(), shardNumber);
    }

    public boolean isDeleted() {
        return token == DELETED;
    }
}
