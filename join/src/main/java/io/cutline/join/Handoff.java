package io.cutline.join;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** Carries batches from the thread that runs a query to the one that reads it, and holds back the first for the second. */
final class Handoff {
    private static final int MOST_BATCHES = 4;

    private final Deque<Batch> batches = new ArrayDeque<>();
    private boolean ended;
    private CutlineException failure;

    /** @param beforeWaiting run if the reader is behind */
    synchronized void put(Batch batch, Runnable beforeWaiting) {
        while (failure == null && batches.size() == MOST_BATCHES) {
            beforeWaiting.run();
            awaitChange();
        }
        throwIfFailed();
        batches.add(batch);
        notifyAll();
    }

    synchronized Optional<Batch> take() {
        while (failure == null && batches.isEmpty() && !ended) {
            awaitChange();
        }
        throwIfFailed();
        notifyAll();
        return Optional.ofNullable(batches.poll());
    }

    synchronized void end() {
        ended = true;
        notifyAll();
    }

    /** The first failure stands. Rows not yet read are dropped. */
    synchronized void fail(CutlineException cause) {
        if (failure == null) {
            failure = cause;
            batches.clear();
            notifyAll();
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    @SuppressWarnings("WaitNotInLoop")
    private void awaitChange() {
        try {
            wait();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            fail(ErrorCode.CANCELLED.error("the query's thread was interrupted"));
        }
    }
}
