package io.cutline.cluster.data;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How wide the brackets were that a node was lately asked about, which is how long its leaders had to hold their replies. Not thread-safe.
 */
final class BracketWidths {
    /** An assembler that is slow has been replaced by then. One that stays is far away, or this node is slow itself. */
    private static final long LASTING_NANOS = Duration.ofSeconds(2).toNanos();

    /**
     * An assembler that turns slow is silent for about as long as its brackets widen. A silence that is longer by this much was an
     * election, and the last assembler's brackets say nothing of how far away the new one is.
     */
    private static final long ELECTION_NANOS = Duration.ofSeconds(1).toNanos();

    private record Asked(long atNanos, long widthNanos) {}

    private final Deque<Asked> recent = new ArrayDeque<>();

    /** The width that held when the recent ones began. */
    private long earlierNanos;

    void add(long nowNanos, long widthNanos) {
        if (!recent.isEmpty() && nowNanos - recent.getLast().atNanos() > widthNanos + ELECTION_NANOS) {
            recent.clear();
            earlierNanos = widthNanos;
        }
        recent.addLast(new Asked(nowNanos, widthNanos));
        while (nowNanos - recent.getFirst().atNanos() > LASTING_NANOS) {
            earlierNanos = recent.removeFirst().widthNanos();
        }
    }

    /** A width that no bracket has been under for some time. */
    long lastingNanos() {
        return recent.stream().mapToLong(Asked::widthNanos).reduce(earlierNanos, Math::min);
    }
}
