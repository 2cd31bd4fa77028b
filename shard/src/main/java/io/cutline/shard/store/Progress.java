package io.cutline.shard.store;

import io.cutline.shard.Shard;
import java.time.Duration;

/**
 * Where a shard stands between two log entries. Copies that applied the same entries stand at the same place.
 *
 * @param clockMillis the latest time on any entry, so it never runs backwards
 */
record Progress(long logIndex, long maxSeqNo, long documents, long clockMillis) {
    static final Progress START = new Progress(-1, -1, 0, 0);

    /** The promised ten minutes, and one more for leaders whose clocks differ. */
    private static final Duration TOMBSTONE_LIFE = Duration.ofMinutes(11);

    /** Tombstones made at or before this time are forgotten, whether or not a merge has removed them. */
    long expiredThroughMillis() {
        return clockMillis - TOMBSTONE_LIFE.toMillis();
    }

    Progress entering(Shard.Stamp stamp) {
        return new Progress(stamp.logIndex(), maxSeqNo, documents, Math.max(clockMillis, stamp.timeMillis()));
    }

    Progress afterWrite(int documentsAdded) {
        return new Progress(logIndex, maxSeqNo + 1, documents + documentsAdded, clockMillis);
    }
}
