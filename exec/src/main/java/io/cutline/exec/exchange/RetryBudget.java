package io.cutline.exec.exchange;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the requests that one node sends for work that it has asked for already. Answers earn it, so a cluster that answers
 * less is asked less. Leaving a node that is dead or silent costs nothing, since that adds no load. Thread-safe.
 */
final class RetryBudget {
    private static final double EARNED_BY_AN_ANSWER = 0.1;
    private static final double MOST_SAVED = 50;
    /** Only for leaving a suspect node. */
    private static final double RESERVE = MOST_SAVED / 2;

    /** Where all refuse nothing is earned, and somebody must find out when that is over. */
    private static final long FREE_RETRY_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private final Map<String, Long> freeRetryNanos = new HashMap<>();
    private double saved = MOST_SAVED;

    synchronized void earn() {
        saved = Math.min(MOST_SAVED, saved + EARNED_BY_AN_ANSWER);
    }

    synchronized boolean spendOnHedge(boolean leavingSuspect) {
        if (saved < (leavingSuspect ? 1 : RESERVE)) {
            return false;
        }
        saved--;
        return true;
    }

    /** For work that an overloaded node has refused, and that is to go to this one. */
    synchronized boolean spendOnRetry(String node, long nowNanos) {
        if (nowNanos - freeRetryNanos.getOrDefault(node, nowNanos) >= 0) {
            freeRetryNanos.put(node, nowNanos + FREE_RETRY_GAP_NANOS);
            return true;
        }
        return spendOnHedge(false);
    }
}
