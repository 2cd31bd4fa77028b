package io.cutline.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * What a leader has sent to one follower, and the follower has yet to apply. A follower can log entries far faster than it applies
 * them, and would otherwise keep the difference in its memory. Used only by that follower's {@link Replicator}.
 */
final class ApplyBacklog {
    /** Enough to keep the follower busy between two heartbeats. */
    static final long MOST_BYTES = 4 << 20;

    /** With no other follower in reach, every write waits for this one's log, and should not wait for its shards as well. */
    private static final long MOST_BYTES_ALONE = 64 << 20;

    private record Sent(long lastIndex, long bytes) {}

    private final Deque<Sent> unapplied = new ArrayDeque<>();
    private long bytes;

    void sent(long lastIndex, long size) {
        unapplied.addLast(new Sent(lastIndex, size));
        bytes += size;
    }

    void applied(long index) {
        while (!unapplied.isEmpty() && unapplied.getFirst().lastIndex() <= index) {
            bytes -= unapplied.removeFirst().bytes();
        }
    }

    /** For a follower whose log may no longer hold what it was sent. */
    void forget() {
        applied(Long.MAX_VALUE);
    }

    /**
     * Whether to send no entries for now. Only while the follower has committed ones to get on with: entries that are not
     * committed may need later ones before they can be.
     */
    boolean isFull(long commitIndex, BooleanSupplier alone) {
        return bytes > MOST_BYTES
                && (bytes > MOST_BYTES_ALONE || !alone.getAsBoolean())
                && unapplied.getFirst().lastIndex() <= commitIndex;
    }
}
