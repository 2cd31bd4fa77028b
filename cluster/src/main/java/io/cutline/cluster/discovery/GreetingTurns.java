package io.cutline.cluster.discovery;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeHash;
import io.cutline.metadata.Timings;
import java.time.Duration;

/**
 * The rounds in which a node that is no voter greets. They are fewer if such nodes are many, or may be, as all greet the same few. Seeds
 * that are swamped cannot say so. So silence makes a node wait longer each time, for answers and for its next turn. Not thread-safe.
 */
final class GreetingTurns {
    static final int MANY = 40;

    /** More small newcomers than this at one seed stop greeting the others. */
    static final int FEW = 16;

    static final Duration USUAL_PATIENCE = Duration.ofSeconds(1);

    /** The most rounds from one greeting to the next. They must take less time than a sole voter listens for. */
    static final int MAX_STRIDE = 5;

    private static final int GREETINGS_PER_ROUND = 20;

    /** The longest rest after one silence. It doubles up to half a minute. */
    private static final int FIRST_REST_ROUNDS = 20;

    private static final int MOST_DOUBLINGS = 3;

    private final String self;
    private final boolean startedEmpty;
    private int roundsAdrift;
    private int newcomers;
    private int mostNewcomers;
    private int smallNodesOnDisk;
    private boolean isSeed;
    private boolean isGuided;
    private int silences;
    private int restRounds;

    GreetingTurns(String self, boolean startedEmpty) {
        this.self = self;
        this.startedEmpty = startedEmpty;
    }

    /** Takes the state that the node's last process knew. After a power cut, all that it lists start together. */
    void recall(ClusterState stored) {
        smallNodesOnDisk = smallNodesIn(stored);
    }

    void hear(DiscoveryRound round) {
        isSeed = isSeed || round.isSeed();
        round.newcomers().ifPresent(this::hearOf);
    }

    /** Whether it has {@link Guides}. Its state may then be from when few had joined. */
    void noteGuided(boolean has) {
        isGuided = has;
    }

    /** Takes the answer to a single greeting. */
    void hear(Hello answer) {
        hearOf(answer.newcomers());
    }

    /** Takes the answer of the one seed that was greeted, of so many. Only the first few newcomers have greeted them all. */
    void hearOneOf(int seeds, Hello answer) {
        hearOf(answer.newcomers() + Math.max(0, answer.newcomers() - FEW) * (seeds - 1));
    }

    /** Whether it should greet one seed before it greets all, in case they are too many for that. Every third silence, it tries them all. */
    boolean mayScout(ClusterState state) {
        return state.version() == 0 && mayHoldBack(state) && silences % 3 != 2;
    }

    /** Seeds forget a newcomer a minute after it has had their answer, and it may not have joined by then. */
    private void hearOf(int count) {
        newcomers = count;
        mostNewcomers = Math.max(mostNewcomers, count);
    }

    /** @param silent whether no node answered, and it had to wait to find that out. A refusal costs a seed nothing */
    void greeted(boolean silent) {
        silences = silent ? silences + 1 : 0;
        restRounds = silent
                ? NodeHash.of(self + " " + silences, FIRST_REST_ROUNDS << Math.min(silences - 1, MOST_DOUBLINGS))
                : 0;
    }

    /** How many nodes may be looking for the metadata's leader, though the state in view does not list them. */
    int unlisted(ClusterState state) {
        return state.version() > 0 && !isGuided ? newcomers : Math.max(mostNewcomers, smallNodesOnDisk);
    }

    Duration patience(ClusterState state) {
        return USUAL_PATIENCE.multipliedBy(mayHoldBack(state) ? 1L << Math.min(silences, MOST_DOUBLINGS) : 1);
    }

    /** Counts a round, and says whether it is this node's turn. */
    boolean next(boolean following, ClusterState state) {
        if (restRounds > 0 && mayHoldBack(state)) {
            restRounds--;
            return false;
        }
        int stride = stride(state);
        boolean isItsTurn = roundsAdrift % stride == (stride > MAX_STRIDE ? NodeHash.of(self, stride) : stride - 1);
        roundsAdrift = following ? 0 : roundsAdrift + 1;
        return following || isItsTurn;
    }

    /** It knows nothing that a sole voter must hear, or enough others know the same. */
    private boolean mayHoldBack(ClusterState state) {
        return (state.version() == 0 || isGuided)
                && !isSeed
                && (startedEmpty || smallNodesOnDisk > MAX_STRIDE * GREETINGS_PER_ROUND);
    }

    private int stride(ClusterState state) {
        boolean joined = state.version() > 0;
        int usual = Math.min(1 + (joined ? state.nodes().size() / MANY : roundsAdrift / 10), MAX_STRIDE);
        // Among hundreds, enough greet in each round anyway, and small voters could not bear more.
        int many = Math.max(mayHoldBack(state) ? unlisted(state) : 0, smallNodesIn(state));
        return Math.max(usual, many / GREETINGS_PER_ROUND);
    }

    private static int smallNodesIn(ClusterState state) {
        return Timings.of(state).areSparing() ? state.nodes().size() : 0;
    }
}
