package io.cutline.exec.admission;

import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;

/**
 * A node's queues. Every query starts as an ordinary one. Those that turn out to be big have a few places and a queue of their
 * own, so that light queries never wait behind them.
 */
public final class Admission {
    /** Two, so that one long query does not hold up all the others. When both are as large as they may be, one spills. */
    private static final int BIG_PLACES = 2;
    /** A query is big once it holds more than this share of the node's memory for queries. */
    private static final int LIGHT_SHARE = 32;

    final ConcurrencyLimiter limiter;
    private final AdmissionQueue ordinary;
    private final AdmissionQueue big;
    private final AdmissionQueue tasks;
    private final Memory node;
    private final long nodeBytes;

    public Admission(int maxRunning, int maxQueued, Memory node, long nodeBytes, int cores, Scheduler scheduler) {
        limiter = new ConcurrencyLimiter(cores, scheduler);
        ordinary = new AdmissionQueue(maxRunning, maxQueued);
        big = new AdmissionQueue(BIG_PLACES, maxQueued);
        tasks = new AdmissionQueue(BIG_PLACES, maxQueued);
        this.node = node;
        this.nodeBytes = nodeBytes;
    }

    public Permit forQuery() {
        return new Permit(this, ordinary, big);
    }

    /**
     * For a share of a join that some node has divided. Its coordinator waits for it in a big place, so it must never need one.
     */
    public Permit forTask() {
        return new Permit(this, tasks, tasks);
    }

    boolean isBig(Memory query) {
        return query.used() > nodeBytes / LIGHT_SHARE;
    }

    boolean isShortOfMemory() {
        return node.used() > nodeBytes / 2;
    }

    public int running() {
        return ordinary.running() + big.running() + tasks.running();
    }

    public int queued() {
        return ordinary.queued() + big.queued() + tasks.queued();
    }
}
