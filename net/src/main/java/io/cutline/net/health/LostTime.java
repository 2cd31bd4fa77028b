package io.cutline.net.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The times at which another clock was found to have gone further than this node's. Any thread may read, and one at a time may add. */
final class LostTime {
    /** Less is left to add up. Clocks that drift apart reach it every few minutes. */
    static final long LEAST_NANOS = Duration.ofMillis(10).toNanos();

    private static final int STEPS_KEPT = 32;
    private static final long MOST_NANOS = Duration.ofDays(365).toNanos();

    /** This much went by, uncounted, between two readings of this node's clock. */
    private record Step(long fromNanos, long toNanos, long lostNanos) {}

    private volatile List<Step> steps = List.of();

    private final AtomicLong totalNanos = new AtomicLong();

    void add(long fromNanos, long toNanos, long lostNanos) {
        List<Step> next = new ArrayList<>(steps);
        next.add(new Step(fromNanos, toNanos, Math.min(lostNanos, MOST_NANOS)));
        if (next.size() > STEPS_KEPT) {
            Step first = next.removeFirst();
            Step second = next.removeFirst();
            long both = Math.min(first.lostNanos() + second.lostNanos(), MOST_NANOS);
            next.addFirst(new Step(first.fromNanos(), second.toNanos(), both));
        }
        steps = next;
        totalNanos.addAndGet(next.getLast().lostNanos());
    }

    /** Unlike {@link #since}, it only advances. Like a clock's reading, it may overflow. */
    long total() {
        return totalNanos.get();
    }

    /** All that may have been lost after that reading. Errs high. */
    long since(long nanos) {
        List<Step> known = steps;
        long lost = 0;
        for (int i = known.size() - 1; i >= 0 && known.get(i).toNanos() >= nanos; i--) {
            lost += known.get(i).lostNanos();
        }
        return lost;
    }

    /** Whether time may have been lost before that reading, and was found only after it. */
    boolean wasUnknownAt(long nanos) {
        return since(nanos) > 0 && steps.stream().anyMatch(step -> step.fromNanos() < nanos && nanos <= step.toNanos());
    }
}
