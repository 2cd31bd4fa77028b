package io.cutline.shard.store;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A background with no threads, and the clock that goes with it. Nothing happens until the test says so. */
final class ManualBackground implements Background {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong nanos = new AtomicLong(Long.MAX_VALUE - 30_000_000_000L);
    private final AtomicInteger wideFlushes = new AtomicInteger();
    private final AtomicLong pausedNanos = new AtomicLong();
    private Runnable tick;

    final AtomicInteger tasksForIdleCores = new AtomicInteger();

    @Override
    public long nanoTime() {
        return nanos.get();
    }

    void pass(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nanos.addAndGet(1_000_000_000);
            tick.run();
        }
    }

    boolean runOne() {
        Runnable task = tasks.poll();
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    void runAll() {
        boolean ran = true;
        while (ran) {
            ran = runOne();
        }
    }

    @Override
    public void everySecond(Runnable task) {
        tick = task;
    }

    @Override
    public void flush(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void flushWide(Runnable task) {
        wideFlushes.incrementAndGet();
        tasks.add(task);
    }

    int wideFlushes() {
        return wideFlushes.get();
    }

    @Override
    public void merge(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void build(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void pause(Duration duration) {
        pausedNanos.addAndGet(duration.toNanos());
    }

    /** In all. The clock takes no notice of pauses. */
    long pausedNanos() {
        return pausedNanos.get();
    }

    @Override
    public void whenIdle(Runnable task) {
        tasksForIdleCores.incrementAndGet();
        tasks.add(task);
    }

    @Override
    public void close() {}
}
