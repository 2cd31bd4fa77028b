package io.cutline.shard.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IORunnable;

/**
 * Has those of a node's flushes that can wait run one at a time. Several at once would take the cores from queries, and until
 * Lucene's code is compiled each would also take much more CPU. Nothing's correctness depends on it. Thread-safe.
 */
final class FlushTurn {
    /** One slow flush must not hold up the checkpoints of every other group. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final ReentrantLock lock = new ReentrantLock(true);

    /** Does nothing if another thread has the turn. */
    void runIfFree(IORunnable flush) throws IOException {
        if (lock.tryLock()) {
            try {
                flush.run();
            } finally {
                lock.unlock();
            }
        }
    }

    /** Takes the turn, or returns without it if that takes too long. */
    void await() {
        try {
            var _ = lock.tryLock(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Ends this thread's turn, if it has one. */
    void passOn() {
        if (lock.isHeldByCurrentThread()) {
            lock.unlock();
        }
    }
}
