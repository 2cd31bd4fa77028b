package io.cutline.shard.store;

import io.cutline.shard.Pins;
import io.cutline.shard.Shard;
import io.cutline.shard.feed.KeptDeletes;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.numbering.Epochs;
import java.time.Duration;

/**
 * Where a shard stands between two log entries. Replicas that applied the same entries stand at the same place.
 *
 * @param expiredThroughMillis tombstones made at or before this time are forgotten, whether or not a merge has removed them.
 *     It never falls, even when they are to be kept longer, or replicas would differ by what they had merged
 * @param writesDigest the {@link WriteDigest} of all that the shard has taken from its log
 */
record Progress(
        long logIndex,
        long maxSeqNo,
        long documents,
        LogClock clock,
        long expiredThroughMillis,
        Epochs epochs,
        Pins pins,
        KeptDeletes keptDeletes,
        Seal seal,
        long writesDigest) {
    /** The promised ten minutes, and one more for a few steps of the leaders' clocks. */
    static final long TOMBSTONE_MILLIS = Duration.ofMinutes(11).toMillis();

    static final Progress START = new Progress(-1, -1, 0, new LogClock(0, 0), -TOMBSTONE_MILLIS, Epochs.NONE);

    Progress(long logIndex, long maxSeqNo, long documents, LogClock clock, long expiredThroughMillis, Epochs epochs) {
        this(
                logIndex,
                maxSeqNo,
                documents,
                clock,
                expiredThroughMillis,
                epochs,
                Pins.NONE,
                KeptDeletes.none(expiredThroughMillis),
                Seal.NONE,
                0);
    }

    /** @param keepDeletesMillis how long tombstones are to last, if that is longer than usual */
    Progress entering(Shard.Stamp stamp, long keepDeletesMillis) {
        LogClock now = clock.after(stamp.timeMillis());
        long expired = Math.max(expiredThroughMillis, now.millis() - Math.max(TOMBSTONE_MILLIS, keepDeletesMillis));
        return new Progress(
                stamp.logIndex(),
                maxSeqNo,
                documents,
                now,
                expired,
                epochs,
                pins,
                keptDeletes.at(now.millis(), expired),
                seal,
                writesDigest);
    }

    Progress afterWrite(int documentsAdded) {
        return new Progress(
                logIndex,
                maxSeqNo + 1,
                documents + documentsAdded,
                clock,
                expiredThroughMillis,
                epochs,
                pins,
                keptDeletes,
                seal,
                writesDigest);
    }

    Progress with(Epochs next) {
        return new Progress(
                logIndex,
                maxSeqNo,
                documents,
                clock,
                expiredThroughMillis,
                next,
                pins,
                keptDeletes,
                seal,
                writesDigest);
    }

    Progress with(Pins next) {
        return new Progress(
                logIndex,
                maxSeqNo,
                documents,
                clock,
                expiredThroughMillis,
                epochs,
                next,
                keptDeletes,
                seal,
                writesDigest);
    }

    Progress with(KeptDeletes next) {
        return new Progress(
                logIndex, maxSeqNo, documents, clock, expiredThroughMillis, epochs, pins, next, seal, writesDigest);
    }

    Progress with(Seal next) {
        return new Progress(
                logIndex,
                maxSeqNo,
                documents,
                clock,
                expiredThroughMillis,
                epochs,
                pins,
                keptDeletes,
                next,
                writesDigest);
    }

    Progress withWritesDigest(long next) {
        return new Progress(
                logIndex, maxSeqNo, documents, clock, expiredThroughMillis, epochs, pins, keptDeletes, seal, next);
    }

    /** See {@link Shard#digest}. */
    long digest() {
        return WriteDigest.then(WriteDigest.then(writesDigest, maxSeqNo), documents);
    }
}
