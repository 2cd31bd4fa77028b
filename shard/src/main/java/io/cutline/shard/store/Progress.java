package io.cutline.shard.store;

import io.cutline.shard.Shard;
import java.time.Duration;

/** Where a shard stands between two log entries. Replicas that applied the same entries stand at the same place. */
record Progress(long logIndex, long maxSeqNo, long documents, LogClock clock) {
    static final Progress START = new Progress(-1, -1, 0, new LogClock(0, 0));

    /** The promised ten minutes, and one more for a few steps of the leaders' clocks. */
    private static final Duration TOMBSTONE_LIFE = Duration.ofMinutes(11);

    /** Tombstones made at or before this time are forgotten, whether or not a merge has removed them. */
    long expiredThroughMillis() {
        return clock.millis() - TOMBSTONE_LIFE.toMillis();
    }

    Progress entering(Shard.Stamp stamp) {
        return new Progress(stamp.logIndex(), maxSeqNo, documents, clock.after(stamp.timeMillis()));
    }

    Progress afterWrite(int documentsAdded) {
        return new Progress(logIndex, maxSeqNo + 1, documents + documentsAdded, clock);
    }
}
