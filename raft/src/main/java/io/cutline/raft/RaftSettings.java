package io.cutline.raft;

import io.cutline.core.settings.NodeSetting;
import java.time.Duration;

/**
 * The settings of a node's Raft replicas.
 *
 * @param electionTimeout the least silence after which a follower stands. Other timeouts derive from it
 * @param segmentBytes the size of a log file. A replica keeps about two on the heap while there is room
 * @param spareSegments how many files are kept behind the durable state, so that a short absence needs no snapshot
 * @param cacheBytes the room on the heap for all the replicas' logs
 */
public record RaftSettings(Duration electionTimeout, int segmentBytes, int spareSegments, long cacheBytes) {
    public static final RaftSettings DEFAULT = new RaftSettings(Duration.ofSeconds(1), 4 << 20, 8);

    public RaftSettings(Duration electionTimeout, int segmentBytes, int spareSegments) {
        this(electionTimeout, segmentBytes, spareSegments, NodeSetting.MEMORY.value() / 8);
    }

    RaftSettings withElectionTimeout(Duration timeout) {
        return new RaftSettings(timeout, segmentBytes, spareSegments, cacheBytes);
    }

    Duration longestElectionTimeout() {
        return electionTimeout.multipliedBy(7).dividedBy(5);
    }

    Duration heartbeat() {
        return electionTimeout.dividedBy(5);
    }
}
