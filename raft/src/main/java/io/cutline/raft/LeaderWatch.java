package io.cutline.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Ends a leadership or a candidacy that is holding its group up, in three cases that Ratis lets go on. Checked several times a second. */
final class LeaderWatch {
    /** Ten election timeouts. It counts checks and not time, so that a pause is not taken for a failure. */
    private static final int MOST_IDLE_CHECKS = 50;

    private final String self;
    private final ElectionTimeout timeout;
    private final HandOver handOver;
    private int idleChecks;
    private boolean lackedQuorum;
    private long awaitedIndex = -1;
    private long awaitedSinceNanos;

    LeaderWatch(String self, ElectionTimeout timeout, HandOver handOver) {
        this.self = self;
        this.handOver = handOver;
        this.timeout = timeout;
    }

    void check(RatisRun run) throws IOException {
        checkQuorum(run);
        checkDisk(run);
        checkElection(run);
    }

    /** An election that cannot store its term just ends. The replica would stay a candidate, and win each recovery election in vain. */
    private void checkElection(RatisRun run) throws IOException {
        idleChecks = run.isIdleCandidate() ? idleChecks + 1 : 0;
        if (idleChecks > MOST_IDLE_CHECKS) {
            throw new IOException("an election stopped after an error, which Ratis has logged");
        }
    }

    /**
     * Ratis looks at this only when it is idle, which a leader under load never is. It must be seen twice running, so that
     * a node that wakes from a pause first reads the replies that are waiting.
     */
    private void checkQuorum(RatisRun run) throws IOException {
        List<String> inTouch = Stream.concat(
                        Stream.of(self),
                        run.replicators().stream()
                                .filter(follower -> follower.isInTouch(timeout.longest()))
                                .map(Replicator::node))
                .toList();
        boolean lacksQuorum = run.isLeader() && !run.voters().isQuorum(inTouch);
        if (lacksQuorum && lackedQuorum) {
            run.handOver(Optional.empty());
        }
        lackedQuorum = lacksQuorum;
    }

    /**
     * Ratis commits nothing that the leader has not synced. The measure is what a quorum of followers has synced, so a
     * disk that is slow for everyone causes no election. This finds one that passes its probes, but is too narrow for the log.
     */
    private void checkDisk(RatisRun run) {
        long synced = run.syncedIndex();
        List<Replicator> ahead = run.replicators().stream()
                .filter(follower -> follower.matchIndex() > synced)
                .toList();
        List<String> nodes = ahead.stream().map(Replicator::node).toList();
        if (!run.voters().isQuorum(nodes)) {
            awaitedIndex = -1;
        } else if (synced >= awaitedIndex) {
            awaitedIndex =
                    ahead.stream().mapToLong(Replicator::matchIndex).min().orElseThrow();
            awaitedSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - awaitedSinceNanos > timeout.longest().toNanos()) {
            awaitedIndex = -1;
            handOver.abdicateInFavourOf(nodes);
        }
    }
}
