package io.cutline.net.health;

import java.util.List;

/** When the last call was sent that some node has answered, and the last time after which two nodes have been called and have answered. */
final class LatestTwo {
    private String latestNode = "";
    private List<String> pair = List.of();
    private volatile long latestNanos = Long.MIN_VALUE;
    private volatile long secondNanos = Long.MIN_VALUE;

    /** One thread at a time may add. */
    void add(String node, long sentNanos) {
        if (!node.equals(latestNode) && Math.min(sentNanos, latestNanos) > secondNanos) {
            secondNanos = Math.min(sentNanos, latestNanos);
            pair = List.of(latestNode, node);
        }
        if (sentNanos > latestNanos) {
            latestNode = node;
            latestNanos = sentNanos;
        }
    }

    /** The two whose answers last raised the second time, if any have. */
    List<String> pair() {
        return pair;
    }

    /** Takes the second for no earlier than this. */
    void raiseSecondTo(long nanos) {
        secondNanos = Math.max(secondNanos, nanos);
    }

    /** @param nodes 1 or 2 */
    long byAtLeast(int nodes) {
        return nodes > 1 ? secondNanos : latestNanos;
    }
}
