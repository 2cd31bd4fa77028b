package io.cutline.core.memory;

import java.util.concurrent.Semaphore;

/**
 * Bounds the memory of one kind of work that cannot be refused, such as applying what a log has committed, by making it wait.
 * Thread-safe. Whoever holds a turn must not wait for another of the same kind, nor for a lock under which one is awaited.
 *
 * <p>Small jobs and large ones have a lane each, so that no small one waits for a queue of large ones. Every turn is charged to
 * the pool, where caches give way. A job that is wider than its lane, or for which the pool has no room, runs alone in its lane.
 */
public final class Turns {
    /** A job of up to this size takes no turn. */
    private static final long TRIFLING_BYTES = 1 << 20;

    private static final int LANES_PER_POOL = 6;
    private static final int SMALL_JOBS_PER_LANE = 4;

    private final ChildPool pool;
    private final int laneBytes;
    private final Semaphore small;
    private final Semaphore large;
    private final Semaphore aside = new Semaphore(1, true);

    public Turns(MemoryPool memory) {
        pool = memory.child(MemoryUse.WIDE_DOCUMENTS);
        laneBytes = Math.clamp(pool.limitBytes() / LANES_PER_POOL, 1, Integer.MAX_VALUE);
        small = new Semaphore(laneBytes, true);
        large = new Semaphore(laneBytes, true);
    }

    /** Waits until there is room for a job of about this size. */
    public Turn take(long bytes) {
        Turn turn = new Turn();
        turn.growTo(bytes);
        return turn;
    }

    /** For a job that would keep even large ones waiting too long. Such jobs run one at a time, in no lane, and are charged in full. */
    public Turn takeAside(long bytes) {
        Turn turn = new Turn();
        turn.enter(aside, 1);
        turn.charge(bytes);
        return turn;
    }

    /** For one thread. */
    public final class Turn implements AutoCloseable {
        private Semaphore lane = small;
        private int permits;
        private long chargedBytes;

        private Turn() {}

        /** For a job that finds its size as it goes. A small one queues again. A large one holds too much to wait, and is charged. */
        public void growTo(long bytes) {
            if (bytes <= Math.max(TRIFLING_BYTES, chargedBytes)) {
                return;
            }
            if (lane.equals(small)) {
                close();
                Semaphore own = bytes <= laneBytes / SMALL_JOBS_PER_LANE ? small : large;
                enter(own, (int) Math.min(bytes, laneBytes));
                if (permits < laneBytes && !pool.makeRoom(bytes)) {
                    close();
                    enter(own, laneBytes);
                }
            }
            charge(bytes - chargedBytes);
        }

        /** Whether another job waits in its lane. */
        public boolean isAwaited() {
            return permits > 0 && lane.hasQueuedThreads();
        }

        private void enter(Semaphore into, int count) {
            lane = into;
            permits = count;
            lane.acquireUninterruptibly(count);
        }

        private void charge(long bytes) {
            if (bytes > 0) {
                pool.insist(bytes);
                chargedBytes += bytes;
            }
        }

        @Override
        public void close() {
            pool.release(chargedBytes);
            lane.release(permits);
            chargedBytes = 0;
            permits = 0;
        }
    }
}
