package io.cutline.exec.exchange;

import io.cutline.core.cpu.Team;
import io.cutline.net.health.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Chooses a replica for each split in turn: the one that would finish it soonest, given what the others already got. It runs
 * for every scan, so it reads the clock once and each node's health once.
 */
final class ReplicaSelector {
    /** Each further node must decode and look up the keys, and is one more that may be slow. So light scans use few. */
    private static final double NEW_NODE_NANOS = 4e6;

    /** That figure suits up to so many sets of replicas. */
    private static final int FEW_SETS = 2;

    /** Small nodes have no core to spare for a second request. */
    private static final double NEW_SMALL_NODE_NANOS = 25e6;

    /** Where every node has a queue, their waits differ by chance, and spreading a scan only lengthens them all. */
    private static final double NEW_NODE_WAITS = 4;

    /** Enough to keep light scans away. A heavy one gains more from another node than it loses to a cold one. */
    private static final double ON_TRIAL_NANOS = 1e8;

    /** More than any queue. Where the others are full, a query that waits in vain takes up room at the door that they need. */
    private static final double MISSED_NANOS = 1e11;

    private static final double SETBACK_NANOS = 1e12;
    private static final double SUSPECT_NANOS = 1e13;

    private static final class Candidate {
        final String node;
        final boolean self;
        final List<Split> given = new ArrayList<>();
        double busyNanos;
        /** How many of the splits that have no node yet it could take. */
        int splitsLeft;

        Candidate(String node, boolean self) {
            this.node = node;
            this.self = self;
        }
    }

    private record Choice(Split split, List<Candidate> candidates) {}

    private final ExchangeManager exchanges;
    private final Team team;
    private final boolean sparing;
    private final boolean asGuest;
    private final double nanosPerShard;
    private final double newNodeNanos;
    private final long nowNanos;
    private final Map<String, Candidate> candidates = new HashMap<>();
    private final List<Candidate> chosen = new ArrayList<>();
    private final List<String> onTrial = new ArrayList<>();

    /**
     * @param nanosPerShard how much longer a node takes for each shard that it is given
     * @param asGuest whether this node has the index only to save calls. Such a scan costs it about what asking would, so its own
     *     queue is no reason to ask
     */
    ReplicaSelector(ExchangeManager exchanges, Team team, double nanosPerShard, boolean asGuest) {
        this.asGuest = asGuest;
        this.team = team;
        this.exchanges = exchanges;
        sparing = exchanges.health.timings().areSparing();
        newNodeNanos = Math.max(
                sparing ? NEW_SMALL_NODE_NANOS : NEW_NODE_NANOS, NEW_NODE_WAITS * (double) exchanges.usualWait.nanos());
        this.nanosPerShard = nanosPerShard;
        nowNanos = exchanges.scheduler.nanoTime();
    }

    /** Says whether each had a replica that could be asked. This node's own come first, so that it is likely to be among the few. */
    boolean addAll(List<Split> splits) {
        Deque<Choice> choices = new ArrayDeque<>(splits.size());
        for (Split split : splits) {
            Choice choice = new Choice(split, new ArrayList<>(split.nodes().size()));
            boolean own = false;
            for (String node : split.nodes()) {
                Candidate candidate = candidates.computeIfAbsent(node, this::candidate);
                candidate.splitsLeft++;
                own |= candidate.self;
                choice.candidates.add(candidate);
            }
            if (own) {
                choices.addFirst(choice);
            } else {
                choices.addLast(choice);
            }
        }
        boolean all = true;
        for (int left = choices.size(); left > 0; left--) {
            all &= choose(choices.removeFirst(), left);
        }
        return all;
    }

    /** For work that is no split. Of equals it gives the first. */
    Optional<String> quickestOf(List<String> nodes) {
        return nodes.stream()
                .map(this::candidate)
                .min(Comparator.comparingDouble(candidate -> candidate.busyNanos))
                .map(candidate -> candidate.node);
    }

    private Candidate candidate(String node) {
        Peer peer = exchanges.health.peer(node);
        Candidate candidate = new Candidate(node, node.equals(exchanges.transport.self()));
        boolean suspect = peer.isSuspect();
        double waitNanos = asGuest && candidate.self ? 0 : peer.waitNanos(team, nowNanos);
        candidate.busyNanos = waitNanos + (suspect ? SUSPECT_NANOS : 0);
        if (sparing) {
            // A small node that only stalled is needed again at once, since one twin cannot do the work of three.
            candidate.busyNanos += !candidate.self && peer.sitsOut(nowNanos) ? ON_TRIAL_NANOS : 0;
            return candidate;
        }
        if (!candidate.self && exchanges.shadowTraffic.isOnTrial(node, peer, nowNanos)) {
            candidate.busyNanos += ON_TRIAL_NANOS;
            if (!suspect) {
                onTrial.add(node);
            }
        }
        if (!candidate.self && exchanges.shadowTraffic.hasJustMissed(node, nowNanos)) {
            candidate.busyNanos += MISSED_NANOS;
        }
        return candidate;
    }

    private boolean choose(Choice choice, int splitsLeft) {
        Split split = choice.split;
        Candidate best = null;
        double least = Double.POSITIVE_INFINITY;
        double furtherNanos = furtherNodeNanos(choice);
        for (Candidate candidate : choice.candidates) {
            double cost = cost(split, candidate, splitsLeft) + (candidate.given.isEmpty() ? furtherNanos : 0);
            if (cost < least && split.mayAsk(candidate.node, nowNanos)) {
                best = candidate;
                least = cost;
            }
            candidate.splitsLeft--;
        }
        if (best == null) {
            return false;
        }
        if (best.given.isEmpty()) {
            chosen.add(best);
        }
        best.given.add(split);
        best.busyNanos += split.cursors().size() * nanosPerShard;
        return true;
    }

    /**
     * What it costs to ask another of a split's nodes where one is asked already. That shortens the scan only if every other set
     * of nodes does the same, so it costs as many requests as there are sets.
     */
    private double furtherNodeNanos(Choice choice) {
        int sets = candidates.size() / Math.max(1, choice.candidates.size());
        return sets <= FEW_SETS
                        || sparing
                        || choice.split.isRange()
                        || choice.candidates.stream().allMatch(node -> node.given.isEmpty())
                ? 0
                : NEW_NODE_NANOS * (sets - FEW_SETS);
    }

    private double cost(Split split, Candidate candidate, int splitsLeft) {
        // A small node that could relay two ranges must not get both for that.
        boolean sharesARequest = !(sparing && split.isRange());
        return candidate.busyNanos
                + (candidate.given.isEmpty() && sharesARequest ? newNodeCost(candidate, splitsLeft) : 0)
                + (split.wasSetBackBy(candidate.node) ? SETBACK_NANOS : 0);
    }

    /** Splits that a node lacks will need yet another. This node needs no message. */
    private double newNodeCost(Candidate candidate, int splitsLeft) {
        double shareLacked = 1 - (double) candidate.splitsLeft / splitsLeft;
        return newNodeNanos * (shareLacked + (candidate.self ? 0.5 : 1));
    }

    /** A node's groups go in one request, and each range in one of its own. */
    void forEachRequest(BiConsumer<String, List<Split>> send) {
        for (Candidate candidate : chosen) {
            List<Split> groups = new ArrayList<>(candidate.given.size());
            for (Split split : candidate.given) {
                if (split.isRange()) {
                    send.accept(candidate.node, List.of(split));
                } else {
                    groups.add(split);
                }
            }
            if (!groups.isEmpty()) {
                send.accept(candidate.node, groups);
            }
        }
    }

    /** The candidates that answer again after being away, and have yet to show that they can scan in good time. */
    List<String> onTrial() {
        return onTrial;
    }
}
