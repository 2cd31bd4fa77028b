package io.cutline.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** How Ratis is set up. */
final class RatisProperties {
    /** The most that one append carries. */
    static final int BATCH_BYTES = 4 * EntryChunk.MAX_BYTES;

    private RatisProperties() {}

    static RaftProperties of(RaftSettings settings, Path folder) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisLink.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
        setTimes(properties, settings);
        setSizes(properties, settings);
        return properties;
    }

    private static void setTimes(RaftProperties properties, RaftSettings settings) {
        Rpc.setTimeoutMin(properties, time(settings.electionTimeout()));
        Rpc.setTimeoutMax(properties, time(settings.longestElectionTimeout()));
        // A replica stands at once and waits at the gate, so that it leads the moment a recovery election chooses it.
        setFirstElectionTimeout(properties, Duration.ofMillis(10));
        // By default a leader that lost touch sits out ten seconds, and a server that was paused for a minute closes.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, time(settings.longestElectionTimeout()));
        RaftServerConfigKeys.setCloseThreshold(properties, time(Duration.ofDays(10_000)));
        RaftServerConfigKeys.setStagingTimeout(properties, time(Duration.ofSeconds(15)));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 100);
        // Nothing is ever retried, so these two caches only hold memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
        RaftServerConfigKeys.Read.ReadAfterWriteConsistent.setWriteIndexCacheExpiryTime(
                properties, TimeDuration.ONE_SECOND);
    }

    /** Ratis reads this anew for each wait, until the replica first meets a leader or a candidate. */
    static void setFirstElectionTimeout(RaftProperties properties, Duration timeout) {
        Rpc.setFirstElectionTimeoutMax(properties, time(timeout));
        Rpc.setFirstElectionTimeoutMin(properties, time(timeout));
    }

    private static void setSizes(RaftProperties properties, RaftSettings settings) {
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(settings.segmentBytes()));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(Math.min(settings.segmentBytes(), 1 << 20)));
        Log.setSegmentCacheNumMax(properties, 1);
        Log.setPurgeGap(properties, 1);
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(EntryChunk.MAX_BYTES + 1024));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(EntryChunk.MAX_BYTES + 2048));
        // Proposals has the limits that count. Ratis's must never bind, for it would block or refuse half an entry.
        SizeInBytes unbounded = SizeInBytes.valueOf(4L * Proposals.MAX_BYTES);
        RaftServerConfigKeys.Write.setByteLimit(properties, unbounded);
        RaftServerConfigKeys.Write.setElementLimit(properties, 4 * Proposals.MAX_COUNT);
        Log.setQueueByteLimit(properties, unbounded);
        Log.setQueueElementLimit(properties, 4 * Proposals.MAX_COUNT);
    }

    private static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
