package io.cutline.exec.task;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that scan. A request's first turn comes from one queue and its later turns from another, so a light query
 * does not wait for a heavy one. Each queue runs about as many threads as there are cores: hundreds at once would starve
 * the writes, and the compiler that could end the overload.
 */
final class Cores implements AutoCloseable {
    private static final int MOST_THREADS = 512;
    private static final int LEAST_FIRST_TURNS = 4;
    private static final long LIGHT_NANOS = Duration.ofMillis(50).toNanos();
    private static final long TURN_NANOS = Duration.ofMillis(5).toNanos();

    private final int count;
    private final Semaphore firstTurns;
    private final Semaphore turns;
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            MOST_THREADS,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("scan-", 0).daemon().factory());

    Cores(int count) {
        this.count = count;
        firstTurns = new Semaphore(Math.max(count, LEAST_FIRST_TURNS), true);
        turns = new Semaphore(count, true);
    }

    int count() {
        return count;
    }

    /** How many more threads one request may use. None while others wait for their first turn. */
    int free() {
        return firstTurns.hasQueuedThreads() ? 0 : turns.availablePermits();
    }

    /** Says whether there was a thread for it. */
    boolean tryRun(Runnable task) {
        try {
            threads.execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    /** One thread's use of a core. */
    final class Turn implements AutoCloseable {
        private long allowedNanos;
        private long sinceNanos;
        private Semaphore held;

        /** Waits for the turn. */
        Turn(boolean heavy) {
            take(heavy ? turns : firstTurns, heavy ? TURN_NANOS : LIGHT_NANOS);
        }

        /** Waits for the next turn if this one is over. */
        void renew() {
            if (System.nanoTime() - sinceNanos >= allowedNanos) {
                close();
                take(turns, TURN_NANOS);
            }
        }

        private void take(Semaphore queue, long nanos) {
            queue.acquireUninterruptibly();
            held = queue;
            sinceNanos = System.nanoTime();
            allowedNanos = nanos;
        }

        @Override
        public void close() {
            held.release();
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
