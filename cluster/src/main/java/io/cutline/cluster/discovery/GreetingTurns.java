package io.cutline.cluster.discovery;

import io.cutline.net.state.ClusterState;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.Timings;

/** The rounds in which a node that is no voter greets. They are fewer if such nodes are many, or may be, as all greet the same few. Not thread-safe. */
final class GreetingTurns {
    static final int MANY = 40;

    /** The most rounds from one greeting to the next. They must take less time than a sole voter listens for. */
    private static final int MAX_STRIDE = 5;

    private static final int GREETINGS_PER_ROUND = 20;

    private final String self;
    private int roundsAdrift;
    private int fellowNewcomers;
    private boolean isSeed;

    GreetingTurns(String self) {
        this.self = self;
    }

    void hear(DiscoveryRound round) {
        isSeed = isSeed || round.isSeed();
        if (round.self().roster().isEmpty() && round.newcomers() > 0) {
            fellowNewcomers = round.newcomers();
        }
    }

    /** Counts a round, and says whether it is this node's turn. */
    boolean next(boolean following, ClusterState state) {
        int stride = stride(state);
        boolean isItsTurn =
                roundsAdrift % stride == (stride > MAX_STRIDE ? IndexInfo.shardOf(self, stride) : stride - 1);
        roundsAdrift = following ? 0 : roundsAdrift + 1;
        return following || isItsTurn;
    }

    private int stride(ClusterState state) {
        boolean joined = state.version() > 0;
        int usual = Math.min(1 + (joined ? state.nodes().size() / MANY : roundsAdrift / 10), MAX_STRIDE);
        // Among hundreds, enough greet in each round anyway, and small voters could not bear more.
        int small = Timings.of(state).areSparing() ? state.nodes().size() : 0;
        // These know nothing that a sole voter must hear.
        int newcomers = joined || isSeed ? 0 : fellowNewcomers;
        return Math.max(usual, Math.max(small, newcomers) / GREETINGS_PER_ROUND);
    }
}
