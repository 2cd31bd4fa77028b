package io.cutline.harness.load;

import io.cutline.tools.util.Threads;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/** A bounded set of running tasks. */
public final class InFlight {
    private final int limit;
    private final Semaphore room;
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    public InFlight(int limit) {
        this.limit = limit;
        room = new Semaphore(limit);
    }

    /** Starts the task, unless the set is full. */
    public boolean offer(Runnable task) {
        if (!room.tryAcquire()) {
            return false;
        }
        Threads.start(task).whenComplete((_, thrown) -> {
            failure.compareAndSet(null, thrown);
            room.release();
        });
        return true;
    }

    /** Waits for all the tasks, and throws if any did. */
    public void drain() {
        room.acquireUninterruptibly(limit);
        room.release(limit);
        if (failure.get() != null) {
            throw new CompletionException(failure.get());
        }
    }
}
