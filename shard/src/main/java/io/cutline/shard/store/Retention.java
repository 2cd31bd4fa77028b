package io.cutline.shard.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Decides a shard's floor: the lowest number that a reader may open at. It only rises. */
final class Retention {
    private static final Duration HISTORY = Duration.ofSeconds(10);
    /** Holders need time to hear that a replica is back, and to lease from it again. */
    private static final Duration GRACE_AFTER_OPENING = Duration.ofSeconds(60);

    /** A number that must stay readable until a time. */
    private record Hold(long seqNo, long untilNanos) {
        boolean isOver(long nowNanos) {
            return nowNanos - untilNanos >= 0;
        }
    }

    private final Map<String, Hold> leases = new HashMap<>();
    private final Deque<Hold> recent = new ArrayDeque<>();
    private long lastSeenSeqNo;
    private volatile long floor;

    Retention(long floor, long nowNanos) {
        this.floor = floor;
        this.lastSeenSeqNo = floor;
        recent.add(new Hold(floor, nowNanos + GRACE_AFTER_OPENING.toNanos()));
    }

    long floor() {
        return floor;
    }

    synchronized void lease(String holder, long seqNo, long untilNanos) {
        leases.put(holder, new Hold(seqNo, untilNanos));
    }

    /** Raises the floor as far as history and leases allow. Called about once a second. */
    synchronized void advance(long maxSeqNo, long nowNanos) {
        // The number seen last time may have been passed only just now.
        recent.add(new Hold(lastSeenSeqNo, nowNanos + HISTORY.toNanos()));
        lastSeenSeqNo = maxSeqNo;
        while (recent.getFirst().isOver(nowNanos)) {
            recent.removeFirst();
        }
        leases.values().removeIf(lease -> lease.isOver(nowNanos));
        long lowest = recent.getFirst().seqNo();
        for (Hold lease : leases.values()) {
            lowest = Math.min(lowest, lease.seqNo());
        }
        floor = Math.max(floor, lowest);
    }
}
