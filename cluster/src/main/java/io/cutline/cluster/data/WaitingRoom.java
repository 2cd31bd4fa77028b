package io.cutline.cluster.data;

import io.cutline.core.memory.ChildPool;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the writes and real-time reads that wait at this node hold, whatever their index: each a connection with its thread, and its request's memory.
 * Those that wait for a group that has stopped must leave some of both to the others. Thread-safe.
 */
final class WaitingRoom {
    /** Well below the connections that a port takes. */
    private static final int MANY_BULKS = 1024;

    /** Half of those connections. Up to this many may wait out a failover. */
    private static final int MOST_BULKS = 4096;

    private final ChildPool requests;
    private final AtomicInteger bulks = new AtomicInteger();

    WaitingRoom(ChildPool requests) {
        this.requests = requests;
    }

    void enter() {
        bulks.incrementAndGet();
    }

    void leave() {
        bulks.decrementAndGet();
    }

    /** Whether no more may wait for this group of the window's index. */
    boolean isClosedTo(WriteWindow window, UUID group) {
        int count = bulks.get();
        boolean crowded =
                count >= MOST_BULKS || isShortOfMemory() || (count >= MANY_BULKS && window.outlastsFailover(group));
        return crowded && window.pilesUpAt(group);
    }

    boolean isShortOfMemory() {
        return requests.usedBytes() > requests.allowanceBytes() / 3 * 2;
    }
}
