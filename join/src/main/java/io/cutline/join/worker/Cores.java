package io.cutline.join.worker;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that scan. A request gets one at once, so a light query never queues behind a heavy one. Work that has
 * gone on for long must take turns, with no more such threads running than there are cores.
 */
final class Cores implements AutoCloseable {
    private static final int MOST_THREADS = 512;
    private static final long LIGHT_NANOS = Duration.ofMillis(50).toNanos();
    private static final long TURN_NANOS = Duration.ofMillis(5).toNanos();

    private final int count;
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
        turns = new Semaphore(count, true);
    }

    int count() {
        return count;
    }

    int free() {
        return turns.availablePermits();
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
        private long sinceNanos = System.nanoTime();
        private boolean held;

        Turn(boolean heavy) {
            allowedNanos = heavy ? 0 : LIGHT_NANOS;
        }

        /** Waits for the next turn if this one is over. */
        void renew() {
            if (System.nanoTime() - sinceNanos >= allowedNanos) {
                close();
                turns.acquireUninterruptibly();
                held = true;
                sinceNanos = System.nanoTime();
                allowedNanos = TURN_NANOS;
            }
        }

        @Override
        public void close() {
            if (held) {
                held = false;
                turns.release();
            }
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
