package io.cutline.exec.exchange;

import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Bounds the requests that one node sends for work that it has asked for already. Answers earn it, so a cluster that answers
 * less is asked less. Leaving a node that is dead or silent costs nothing, since that adds no load. Thread-safe.
 *
 * <p>Among small nodes each set of replicas, or of a range's relays, has a small bound of its own as well. Otherwise all that twenty of
 * them earn would be spent on the one that is behind. A hedge of a range repeats all its work, on the same nodes.
 */
final class RetryBudget {
    private static final double EARNED_BY_AN_ANSWER = 0.1;
    private static final double MOST_SAVED = 50;
    /** Only for leaving a suspect node. */
    private static final double RESERVE = MOST_SAVED / 2;

    /** Small, since each of dozens of askers may spend as much at once. */
    private static final double MOST_OWED_FOR_ONE = 1.5;

    private static final double MOST_OWED_FOR_A_SUSPECT = 4;
    private static final double REPAID_BY_AN_ANSWER = 0.05;

    /** Where all refuse nothing is earned, and somebody must find out when that is over. */
    private static final long FREE_RETRY_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private final Map<String, Long> freeRetryNanos = new HashMap<>();

    /** By the nodes that could do the work, what is spent and not yet earned back. */
    private final Map<List<String>, Double> owed = new HashMap<>();

    private final Supplier<Timings> timings;
    private double saved = MOST_SAVED;

    RetryBudget(Supplier<Timings> timings) {
        this.timings = timings;
    }

    /** @param replicas the nodes that could have given the answer */
    synchronized void earn(List<String> replicas) {
        saved = Math.min(MOST_SAVED, saved + EARNED_BY_AN_ANSWER);
        owed.computeIfPresent(
                replicas, (_, before) -> before > REPAID_BY_AN_ANSWER ? before - REPAID_BY_AN_ANSWER : null);
    }

    /** For a hedge that is to go to one of these nodes. */
    synchronized boolean spendOnHedge(List<String> replicas, boolean leavingSuspect) {
        double owing = owed.getOrDefault(replicas, 0.0) + 1;
        if (leavingSuspect
                ? saved < 1 || owing > MOST_OWED_FOR_A_SUSPECT
                : saved < RESERVE || owing > MOST_OWED_FOR_ONE) {
            return false;
        }
        saved--;
        if (timings.get().areSparing()) {
            owed.put(replicas, owing);
        }
        return true;
    }

    /** For work that an overloaded node has refused, and that is to go to this one. */
    synchronized boolean spendOnRetry(String node, List<String> replicas, long nowNanos) {
        if (nowNanos - freeRetryNanos.getOrDefault(node, nowNanos) >= 0) {
            freeRetryNanos.put(node, nowNanos + FREE_RETRY_GAP_NANOS);
            return true;
        }
        return spendOnHedge(replicas, false);
    }
}
