package io.cutline.shard.store;

import java.time.Duration;

/**
 * Time as the log's entries tell it. It follows their stamps but never runs backwards, and takes only a little of a
 * step. So it gains no more than the stamps' steps forward add up to; on a quiet shard tombstones just last longer.
 *
 * @param offsetMillis what is added to an entry's time
 */
record LogClock(long millis, long offsetMillis) {
    private static final long MAX_STEP_MILLIS = Duration.ofSeconds(20).toMillis();

    LogClock after(long wallMillis) {
        long told = Math.clamp(wallMillis + offsetMillis, millis - MAX_STEP_MILLIS, millis + MAX_STEP_MILLIS);
        return new LogClock(Math.max(millis, told), told - wallMillis);
    }
}
