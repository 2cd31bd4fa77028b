package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Carries batches from the thread that runs a query to the one that reads it, and holds back the first for the second. */
final class OutputBuffer {
    private static final int MOST_BATCHES = 4;
    private static final long MOST_BYTES = 4L * Batch.TARGET_BYTES;

    /** A row is held, and written out whole into a buffer that doubles. */
    private static final int REPLICAS_OF_A_ROW = 3;

    private record Charged(Batch rows, long bytes) {}

    /** Not a monitor: the reader is a virtual thread, which a monitor wakes only by way of a third thread. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Condition changed = lock.newCondition();
    private final Deque<Charged> batches = new ArrayDeque<>();
    private final Memory memory;

    /** What is charged for the batch that the reader has. */
    private long takenBytes;

    private boolean ended;
    private CutlineException failure;

    /** @param memory is charged for wide rows until the reader is done with them, which may be long after the query has ended */
    OutputBuffer(Memory memory) {
        this.memory = memory;
    }

    /** @param beforeWaiting run if the reader is behind */
    void put(Batch batch, Runnable beforeWaiting) {
        long bytes = batch.sizeInBytes();
        if (bytes <= MOST_BYTES) {
            put(new Charged(batch, bytes > Batch.TARGET_BYTES / 2 ? bytes : 0), beforeWaiting);
            return;
        }
        for (Batch piece : batch.split(MOST_BYTES)) {
            put(new Charged(piece, piece.sizeInBytes() * (piece.rows() == 1 ? REPLICAS_OF_A_ROW : 1)), beforeWaiting);
        }
    }

    private void put(Charged batch, Runnable beforeWaiting) {
        if (!offer(batch, false)) {
            beforeWaiting.run();
            CpuScheduler.waiting(() -> offer(batch, true));
        }
    }

    private boolean offer(Charged batch, boolean wait) {
        lock.lock();
        try {
            while (failure == null && (batches.size() == MOST_BATCHES || memory.used() > MOST_BYTES)) {
                if (!wait) {
                    return false;
                }
                changed.awaitUninterruptibly();
            }
            throwIfFailed();
            memory.add(batch.bytes());
            batches.add(batch);
            changed.signalAll();
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** A reader that is itself a task gives up its core meanwhile. */
    Optional<Batch> take() {
        return CpuScheduler.waiting(this::takeNext);
    }

    private Optional<Batch> takeNext() {
        lock.lock();
        try {
            memory.add(-takenBytes);
            takenBytes = 0;
            changed.signalAll();
            while (failure == null && batches.isEmpty() && !ended) {
                changed.await();
            }
            throwIfFailed();
            changed.signalAll();
            Optional<Charged> next = Optional.ofNullable(batches.poll());
            takenBytes = next.map(Charged::bytes).orElse(0L);
            return next.map(Charged::rows);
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
                memory.close();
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
