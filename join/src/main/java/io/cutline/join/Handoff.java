package io.cutline.join;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Carries batches from the thread that runs a query to the one that reads it, and holds back the first for the second. */
final class Handoff {
    private static final int MOST_BATCHES = 4;

    /** Not a monitor: the reader is a virtual thread, which a monitor wakes only by way of a third thread. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Condition changed = lock.newCondition();
    private final Deque<Batch> batches = new ArrayDeque<>();
    private boolean ended;
    private CutlineException failure;

    /** @param beforeWaiting run if the reader is behind */
    void put(Batch batch, Runnable beforeWaiting) {
        change(() -> {
            while (failure == null && batches.size() == MOST_BATCHES) {
                beforeWaiting.run();
                changed.awaitUninterruptibly();
            }
            throwIfFailed();
            batches.add(batch);
        });
    }

    Optional<Batch> take() {
        lock.lock();
        try {
            while (failure == null && batches.isEmpty() && !ended) {
                changed.await();
            }
            throwIfFailed();
            changed.signalAll();
            return Optional.ofNullable(batches.poll());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            fail(ErrorCode.CANCELLED.error("the query's thread was interrupted"));
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    void end() {
        change(() -> ended = true);
    }

    /** The first failure stands. Rows not yet read are dropped. */
    void fail(CutlineException cause) {
        change(() -> {
            if (failure == null) {
                failure = cause;
                batches.clear();
            }
        });
    }

    private void change(Runnable change) {
        lock.lock();
        try {
            change.run();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
