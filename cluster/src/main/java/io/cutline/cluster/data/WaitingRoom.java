package io.cutline.cluster.data;

import io.cutline.core.memory.ChildPool;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the writes that wait at this node hold, whatever their index: each a connection with its thread, and its request's memory.
 * Those that wait for a group that has stopped must leave some of both to the others. Thread-safe.
 */
final class WaitingRoom {
    /** Well below the connections that a port takes. */
    private static final int MANY_BULKS = 1024;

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

    boolean isCrowded() {
        return bulks.get() >= MANY_BULKS || requests.usedBytes() > requests.allowanceBytes() / 3 * 2;
    }
}
