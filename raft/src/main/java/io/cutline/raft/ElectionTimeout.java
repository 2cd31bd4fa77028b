package io.cutline.raft;

import java.time.Duration;

/**
 * A replica's election timeout. Among voters that are all slow to answer one another, as when they are starved of CPU, no candidate
 * would hear its votes in time, and no leader its followers. So it grows with their round trip. Beside any two that are prompt it is as
 * set, and a slow or dead node is replaced as soon as ever. Thread-safe. See journal/bugs/761-no-leader-among-slow-voters.md.
 */
final class ElectionTimeout {
    /** A pre-vote takes two, and they vary. */
    private static final int ROUND_TRIPS = 4;

    private final RaftSettings settings;
    private volatile RaftSettings inForce;

    ElectionTimeout(RaftSettings settings) {
        this.settings = settings;
        inForce = settings;
    }

    /** @param roundTrip as {@link io.cutline.net.health.PeerHealth#roundTripIfAllAreSlow} gives it */
    void fitTo(Duration roundTrip) {
        Duration needed = roundTrip.multipliedBy(ROUND_TRIPS);
        inForce = needed.compareTo(settings.electionTimeout()) > 0 ? settings.withElectionTimeout(needed) : settings;
    }

    Duration least() {
        return inForce.electionTimeout();
    }

    Duration longest() {
        return inForce.longestElectionTimeout();
    }
}
