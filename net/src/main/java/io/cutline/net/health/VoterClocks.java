package io.cutline.net.health;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells when enough of the metadata's voters have answered to meet every majority of them. Only a majority that ran while a lease lapsed can
 * act on that, so one of those voters has a clock that shows it. Where they are away, it tells which other peers are in reach.
 * Any thread may read, and one at a time may change it. See journal/bugs/706-suspended-nodes-use-lapsed-leases.md.
 */
final class VoterClocks {
    /** Among more, the voters could not answer for every write and query. */
    private static final int MOST_NODES_OF_A_SMALL_CLUSTER = 16;

    /** So all leaders together ask the voters at most 4,000 times a second. */
    private static final Duration ROUND_GAP_PER_NODE = Duration.ofNanos(250_000);

    /**
     * @param others the voters, but for this node
     * @param needed of those
     * @param witnesses those whose word will do if the voters are away
     * @param hasAliases or views, which are names whose meaning can move
     */
    record Voters(ClusterState state, List<String> others, int needed, List<String> witnesses, boolean hasAliases) {
        boolean isClusterSmall() {
            return state.nodes().size() <= MOST_NODES_OF_A_SMALL_CLUSTER;
        }

        boolean isCrowd() {
            return state.nodes().size() > Timings.CROWD;
        }

        /** The least time between a node's probes for the replies of its leaders. */
        Duration roundGap() {
            return isClusterSmall()
                    ? Duration.ZERO
                    : ROUND_GAP_PER_NODE.multipliedBy(state.nodes().size());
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

    private static final class Witness {
        /** When the last call was sent that it has answered, by a clock that reaches back far enough. */
        volatile long answeredNanos = Long.MIN_VALUE;

        /** When the first probe was sent that no such answer has followed. */
        volatile OptionalLong askedNanos = OptionalLong.empty();

        /** What its last probe took, unless another call has been quicker since. */
        volatile long lagNanos;

        volatile boolean isDead;

        /** When its first clock was first heard. A later one has taken over from a clock that may have known more. */
        OptionalLong metNanos = OptionalLong.empty();

        long sinceNanos = Long.MIN_VALUE;

        boolean isSilentAt(long nanos) {
            return nanos - askedNanos.orElse(nanos) >= OtherClocks.CATCH_UP_PATIENCE.toNanos();
        }
    }

    private final String self;
    private final Map<String, Witness> byNode = new ConcurrentHashMap<>();
    private volatile Voters last;

    /** A clock that has been known since this time misses no stop that matters. */
    private long accountedNanos = Long.MIN_VALUE;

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
        List<String> witnesses = state.nodes().size() > MOST_NODES_OF_A_SMALL_CLUSTER
                ? others
                : state.nodes().keySet().stream()
                        .filter(node -> !node.equals(self))
                        .toList();
        boolean hasAliases = !state.views().isEmpty()
                || state.indices().values().stream()
                        .anyMatch(index -> !index.aliases().isEmpty());
        return new Voters(state, others, meetingEveryMajority - (all.size() - others.size()), witnesses, hasAliases);
    }

    private Witness witness(String node) {
        Witness known = byNode.get(node);
        return known != null ? known : byNode.computeIfAbsent(node, _ -> new Witness());
    }

    /** @param sinceNanos when the clock in its answer was first heard */
    void hear(String node, long sinceNanos, long sentNanos, long tookNanos, boolean isProbe, Voters voters) {
        Witness witness = witness(node);
        witness.isDead = false;
        witness.lagNanos = isProbe ? tookNanos : Math.min(witness.lagNanos, tookNanos);
        witness.sinceNanos = sinceNanos;
        if (witness.metNanos.isEmpty()) {
            witness.metNanos = OptionalLong.of(sinceNanos);
        }
        if (isTooNew(witness) && voters.needed() > 0) {
            accountedNanos = Math.max(accountedNanos, vouchedNanos(voters));
        }
        if (!isTooNew(witness) || !voters.others().contains(node)) {
            witness.answeredNanos = Math.max(witness.answeredNanos, sentNanos);
            witness.askedNanos = OptionalLong.empty();
        }
    }

    private boolean isTooNew(Witness witness) {
        return witness.sinceNanos > Math.max(accountedNanos, witness.metNanos.orElse(Long.MIN_VALUE));
    }

    /**
     * Lets new clocks take over, if the voters have long been unable to vouch without them. Says whether it has, and the time between is then
     * unknown.
     *
     * @param renewedNanos no lease from before this counts any longer
     */
    boolean takeOverAt(long renewedNanos, Voters voters) {
        List<Witness> all = voters.others().stream().map(this::witness).toList();
        boolean isNeeded =
                all.stream().filter(voter -> !voter.isSilentAt(renewedNanos)).count() < voters.needed()
                        && all.stream().anyMatch(voter -> isTooNew(voter) && voter.sinceNanos <= renewedNanos);
        accountedNanos = isNeeded ? renewedNanos : accountedNanos;
        return isNeeded;
    }

    /** @param isDead whether its machine refuses connections */
    void noteProbe(String node, long nowNanos, boolean isDead) {
        Witness witness = witness(node);
        witness.askedNanos = OptionalLong.of(witness.askedNanos.orElse(nowNanos));
        witness.isDead = isDead;
    }

    /** Whether enough have answered calls that were sent at that time or later. */
    boolean vouchFor(long nanos, Voters voters) {
        int missing = voters.needed();
        for (String voter : voters.others()) {
            missing -= witness(voter).answeredNanos >= nanos ? 1 : 0;
        }
        return missing <= 0;
    }

    /** The latest time that they {@link #vouchFor}. */
    long vouchedNanos(Voters voters) {
        return voters.needed() == 0
                ? Long.MAX_VALUE
                : voters.others().stream()
                        .map(voter -> witness(voter).answeredNanos)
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

    /**
     * Whether every witness has answered since that time, but for those that are dead or too slow.
     *
     * @param passesSilent also those that have long been probed in vain
     */
    boolean allInReachVouchFor(long nanos, long mostLagNanos, boolean passesSilent, long nowNanos, Voters voters) {
        return voters.witnesses().stream()
                .map(this::witness)
                .allMatch(witness -> witness.answeredNanos >= nanos
                        || witness.isDead
                        || witness.lagNanos > mostLagNanos
                        || (passesSilent && witness.isSilentAt(nowNanos)));
    }

    boolean isDead(String node) {
        return witness(node).isDead;
    }

    boolean isOutOfReach(String node, long nowNanos) {
        Witness witness = witness(node);
        return witness.isDead
                || witness.isSilentAt(nowNanos)
                || witness.lagNanos > OtherClocks.CATCH_UP_PATIENCE.toNanos();
    }

    /** Those that have answered nothing since that time. The likeliest to answer come first. */
    List<String> silentSince(long nanos, List<String> nodes) {
        Map<String, Long> heard = new HashMap<>();
        nodes.forEach(node -> heard.put(node, witness(node).answeredNanos));
        return nodes.stream()
                .filter(node -> heard.get(node) < nanos)
                .sorted(Comparator.<String, Long>comparing(heard::get).reversed())
                .toList();
    }
}
