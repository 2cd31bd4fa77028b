package io.cutline.exec.exchange;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs tasks one at a time and never one inside another, on whichever thread brings a task while none is running. */
final class SerialExecutor implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();
    private final Consumer<Throwable> onFailure;
    private volatile Thread runner;

    SerialExecutor(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinished.getAndIncrement() == 0) {
            do {
                runner = Thread.currentThread();
                try {
                    tasks.remove().run();
                } catch (RuntimeException | Error e) {
                    onFailure.accept(e);
                }
                runner = null;
            } while (unfinished.decrementAndGet() > 0);
        }
    }

    /** Whether the caller is one of its tasks. */
    boolean isCurrent() {
        return Thread.currentThread().equals(runner);
    }
}
