package io.cutline.shard.feed;

import com.google.common.hash.Hashing;
import io.cutline.core.wire.Since;
import java.util.List;

/** Of the ids, versions and sources of some documents, whatever their order and their shards. */
@Since(9)
public record RowDigest(long documents, long sum) {
    public static final RowDigest NONE = new RowDigest(0, 0);

    /** Deletes count for nothing. */
    public static RowDigest of(List<Change> changes) {
        long documents = 0;
        long sum = 0;
        for (Change change : changes) {
            if (change.source().isPresent()) {
                documents++;
                sum += Hashing.murmur3_128()
                        .newHasher()
                        .putLong(change.version())
                        .putInt(change.id().length())
                        .putUnencodedChars(change.id())
                        .putBytes(change.source().get())
                        .hash()
                        .asLong();
            }
        }
        return new RowDigest(documents, sum);
    }

    public RowDigest plus(RowDigest other) {
        return new RowDigest(documents + other.documents, sum + other.sum);
    }
}
