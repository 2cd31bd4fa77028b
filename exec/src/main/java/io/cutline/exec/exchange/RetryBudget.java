package io.cutline.exec.exchange;

import io.cutline.net.state.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Bounds the requests that one node sends for work that it has asked for already. Answers earn it, so a cluster that answers
 * less is asked less. Leaving a node that is dead or silent costs nothing, since that adds no load. Thread-safe.
 *
 * <p>Among small nodes each destination has a bound of its own as well, earned only by answers that it could have given. Otherwise all
 * that twenty sets of replicas earn would be spent on the one that is behind, and triple its load.
 */
final class RetryBudget {
    private static final double EARNED_BY_AN_ANSWER = 0.1;
    private static final double MOST_SAVED = 50;
    /** Only for leaving a suspect node. */
    private static final double RESERVE = MOST_SAVED / 2;

    /** Among small nodes it is also all that is saved above the reserve, since every coordinator and relay may spend as much at once. */
    private static final double MOST_SAVED_FOR_ONE = 5;

    /** Where all refuse nothing is earned, and somebody must find out when that is over. */
    private static final long FREE_RETRY_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private final Map<String, Long> freeRetryNanos = new HashMap<>();

    /** By destination, what is spent and not yet earned back. */
    private final Map<String, Double> spent = new HashMap<>();

    private final Supplier<Timings> timings;
    private double saved = MOST_SAVED;

    RetryBudget(Supplier<Timings> timings) {
        this.timings = timings;
    }

    /** @param replicas the nodes that could have given the answer */
    synchronized void earn(List<String> replicas) {
        saved = Math.min(
                timings.get().areSparing() ? RESERVE + MOST_SAVED_FOR_ONE : MOST_SAVED, saved + EARNED_BY_AN_ANSWER);
        double each = EARNED_BY_AN_ANSWER / Math.max(1, replicas.size() - 1);
        replicas.forEach(node -> spent.computeIfPresent(node, (_, before) -> before > each ? before - each : null));
    }

    /** For a hedge that is to go to this node. */
    synchronized boolean spendOnHedge(String node, boolean leavingSuspect) {
        if (leavingSuspect ? saved < 1 : saved < RESERVE || spent.getOrDefault(node, 0.0) >= MOST_SAVED_FOR_ONE) {
            return false;
        }
        saved--;
        if (timings.get().areSparing()) {
            spent.merge(node, 1.0, (before, one) -> Math.min(MOST_SAVED_FOR_ONE + 1, before + one));
        }
        return true;
    }

    /** For work that an overloaded node has refused, and that is to go to this one. */
    synchronized boolean spendOnRetry(String node, long nowNanos) {
        if (nowNanos - freeRetryNanos.getOrDefault(node, nowNanos) >= 0) {
            freeRetryNanos.put(node, nowNanos + FREE_RETRY_GAP_NANOS);
            return true;
        }
        return spendOnHedge(node, false);
    }
}
