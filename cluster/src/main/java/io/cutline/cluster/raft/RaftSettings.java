package io.cutline.cluster.raft;

import java.time.Duration;

/**
 * The settings of a node's Raft replicas.
 *
 * @param electionTimeout the least silence after which a follower stands. Other timeouts derive from it
 * @param segmentBytes the size of a log file. A replica keeps about two on the heap
 * @param spareSegments how many files are kept behind the durable state, so that a short absence needs no snapshot
 */
public record RaftSettings(Duration electionTimeout, int segmentBytes, int spareSegments) {
    public static final RaftSettings DEFAULT = new RaftSettings(Duration.ofSeconds(1), 4 << 20, 8);

    Duration longestElectionTimeout() {
        return electionTimeout.multipliedBy(7).dividedBy(5);
    }

    Duration heartbeat() {
        return electionTimeout.dividedBy(5);
    }
}
