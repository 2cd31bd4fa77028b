package io.cutline.net.health;

import io.cutline.metadata.ClusterState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells when enough of the metadata's voters have answered to meet every majority of them. Only a majority that ran while a lease lapsed can
 * act on that, so one of those voters has a clock that shows it. Thread-safe. See journal/bugs/706-suspended-nodes-use-lapsed-leases.md.
 */
final class VoterClocks {
    /** Among more, the voters could not answer for every write and query. */
    private static final int MOST_NODES_OF_A_SMALL_CLUSTER = 16;

    /**
     * @param others the voters, but for this node
     * @param needed of those
     * @param hasAliases or views, which are names whose meaning can move
     */
    record Voters(ClusterState state, List<String> others, int needed, boolean hasAliases) {
        boolean isClusterSmall() {
            return state.nodes().size() <= MOST_NODES_OF_A_SMALL_CLUSTER;
        }

        boolean vouchForQueries() {
            return isClusterSmall() || hasAliases;
        }

        /** Whether any so many peers have enough voters among them. */
        boolean areAmongAny(int peers) {
            int withoutVote = state.nodes().size() - 1 - others.size();
            return needed == 0 || withoutVote + needed <= peers;
        }
    }

    private final String self;

    /** By node, when the last call was sent that it has answered. */
    private final Map<String, Long> answeredNanos = new ConcurrentHashMap<>();

    private volatile Voters last;

    VoterClocks(String self) {
        this.self = self;
        last = of(ClusterState.EMPTY);
    }

    @SuppressWarnings("ReferenceEquality") // A state is the same object until it changes.
    Voters in(ClusterState state) {
        Voters known = last;
        if (known.state() != state) {
            known = of(state);
            last = known;
        }
        return known;
    }

    private Voters of(ClusterState state) {
        List<String> all = state.metadata().members();
        List<String> others = all.stream().filter(node -> !node.equals(self)).toList();
        int meetingEveryMajority = (all.size() + 1) / 2;
        boolean hasAliases = !state.views().isEmpty()
                || state.indices().values().stream()
                        .anyMatch(index -> !index.aliases().isEmpty());
        return new Voters(state, others, meetingEveryMajority - (all.size() - others.size()), hasAliases);
    }

    void hear(String node, long sentNanos) {
        answeredNanos.merge(node, sentNanos, Math::max);
    }

    /** Whether enough have answered calls that were sent at that time or later. */
    boolean vouchFor(long nanos, Voters voters) {
        return haveAnswered(answeredNanos, nanos, voters);
    }

    /** The latest time that they {@link #vouchFor}. */
    long vouchedNanos(Voters voters) {
        return voters.needed() == 0
                ? Long.MAX_VALUE
                : voters.others().stream()
                        .map(voter -> answeredNanos.getOrDefault(voter, Long.MIN_VALUE))
                        .sorted(Comparator.reverseOrder())
                        .toList()
                        .get(voters.needed() - 1);
    }

    static boolean haveAnswered(Map<String, Long> sentNanos, long nanos, Voters voters) {
        int missing = voters.needed();
        for (String voter : voters.others()) {
            missing -= sentNanos.getOrDefault(voter, Long.MIN_VALUE) >= nanos ? 1 : 0;
        }
        return missing <= 0;
    }

    /** Those that have answered nothing since that time. The likeliest to answer come first. */
    List<String> silentSince(long nanos, Voters voters) {
        Map<String, Long> heard = new HashMap<>();
        voters.others().forEach(voter -> heard.put(voter, answeredNanos.getOrDefault(voter, Long.MIN_VALUE)));
        return voters.others().stream()
                .filter(voter -> heard.get(voter) < nanos)
                .sorted(Comparator.<String, Long>comparing(heard::get).reversed())
                .toList();
    }
}
