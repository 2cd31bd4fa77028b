package io.cutline.cut;

import io.cutline.metadata.LeaderTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;

/** How one child in the tree has lately closed its gates. The order and the length of waits depend on it. */
final class ClosingRecord {
    private static final int SAMPLES = 16;

    private final Deque<Long> tookNanos = new ArrayDeque<>();
    private boolean hasLeader = true;
    private boolean overdue;
    private Map<UUID, LeaderTime> givenUp = Map.of();

    void noteClosed(long nanos, CutCalls.Turnout turnout) {
        tookNanos.addLast(nanos);
        if (tookNanos.size() > SAMPLES) {
            tookNanos.removeFirst();
        }
        hasLeader = turnout.hasLeader();
        givenUp = turnout.givenUp();
        overdue = false;
    }

    void noteMissed() {
        overdue = true;
    }

    /** Whether it was waited for in vain, and has closed no gate since. */
    boolean isOverdue() {
        return overdue;
    }

    /** As it last said. It stands in for a reply that is not waited for. */
    Map<UUID, LeaderTime> givenUp() {
        return givenUp;
    }

    /** True too until it has said. */
    boolean hasLeader() {
        return hasLeader;
    }

    /** The longer of its last time and its upper quartile. So a node that has turned slow counts as that at once, and one stall for one round. */
    OptionalLong usualNanos() {
        if (tookNanos.isEmpty()) {
            return OptionalLong.empty();
        }
        long[] sorted = tookNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        return OptionalLong.of(Math.max(tookNanos.getLast(), sorted[sorted.length * 3 / 4]));
    }
}
