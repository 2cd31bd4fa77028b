package io.cutline.cluster.discovery;

import io.cutline.core.wire.WireLevel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node out of its cluster while that is below {@link WireLevel#LEAST_SHARED}. Meanwhile the node opens and stores nothing, so the
 * earlier build can have the folder back. A peer at that level ends the wait. So does a full stop: a node that finds no earlier build
 * running, and most of the metadata's voters on this one, puts the level in force by itself. Silence alone may be a partition. Only
 * {@link #doubt} and {@link #confirmAlone} are for any thread. See journal/one-path-for-peers.md.
 */
final class LevelFloor {
    /** How long a silent seed, or an earlier build that has fallen silent, is taken to be running. */
    static final Duration SILENCE = Duration.ofSeconds(10);

    private final WireLevel level;
    private long quietSinceNanos;
    private volatile boolean awaitsVoters;
    private volatile boolean isConfirmedAlone;
    private volatile Optional<String> earlier = Optional.empty();

    LevelFloor(WireLevel level, long nowNanos) {
        this.level = level;
        quietSinceNanos = nowNanos;
    }

    /**
     * Takes in the levels that a round showed. Gives whether the node may act on the rest of it.
     *
     * @param peers those of this node's cluster, or of the one that it should join
     * @param hasSeedOfOtherVersion whether a seed refuses this build's protocol, as those of formats 4 and 5 do
     */
    boolean admits(DiscoveryRound round, List<Hello> peers, boolean hasSeedOfOtherVersion, long nowNanos) {
        // An empty folder has not seen the upgrade, and may yet be sent entries from before it.
        if (round.self().roster().isEmpty() && peers.stream().anyMatch(Hello::skipsNine)) {
            level.noteSkippingNine();
        }
        peers.forEach(peer -> level.raiseTo(peer.level()));
        if (isReached() || round.cluster().isEmpty()) {
            return true;
        }
        Optional<String> running = peers.stream()
                .filter(peer -> peer.newestLevel() <= WireLevel.LEAST_SHARED)
                .map(peer -> "node " + peer.name())
                .findFirst()
                .or(() -> Optional.of("a seed").filter(_ -> hasSeedOfOtherVersion));
        if (running.isPresent()) {
            earlier = running;
            quietSinceNanos = nowNanos;
        }
        boolean isQuiet =
                (earlier.isEmpty() && round.everySeedAnswered()) || nowNanos - quietSinceNanos > SILENCE.toNanos();
        // An empty folder has no cluster to speak for.
        boolean mayRise = isQuiet && round.self().roster().isPresent();
        awaitsVoters = mayRise && !isConfirmedAlone && !hasMostVoters(round.self(), peers);
        if (mayRise && !awaitsVoters) {
            level.raiseTo(WireLevel.LEAST_SHARED);
        }
        return isReached();
    }

    private static boolean hasMostVoters(Hello self, List<Hello> peers) {
        List<String> voters = self.roster().orElseThrow().group().members();
        long present = voters.stream()
                .filter(voter -> voter.equals(self.name())
                        || peers.stream().anyMatch(peer -> peer.name().equals(voter)))
                .count();
        return 2 * present > voters.size();
    }

    /** Takes an operator's word that the voters which are silent are gone for good. */
    void confirmAlone() {
        isConfirmedAlone = true;
    }

    private boolean isReached() {
        return level.inForce() >= WireLevel.LEAST_SHARED;
    }

    /** What the operator must do, if this node is kept out. */
    Optional<String> doubt() {
        if (isReached()) {
            return Optional.empty();
        }
        return awaitsVoters
                ? Optional.of("this node's folder is below wire level " + WireLevel.LEAST_SHARED
                        + ", and most of the metadata's voters are silent, so they may run an earlier build. Start them, or mend the"
                        + " network. Only if they are gone for good, run on this node: cutline admin confirm-alone")
                : earlier.map(WireLevel::describeEarlierPeer);
    }
}
