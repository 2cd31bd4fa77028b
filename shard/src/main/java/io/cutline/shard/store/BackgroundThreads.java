package io.cutline.shard.store;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Deferrable;
import io.cutline.core.cpu.Priority;
import io.cutline.core.rpc.ThreadScheduler;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The background of a real node. Its threads are few, so that a burst of merges leaves cores for queries. */
final class BackgroundThreads implements Background {
    /** Longer than a returning node needs to warm up. A node that is always full merges as much as ever, this much later. */
    static final Duration MERGES_WAIT = Duration.ofSeconds(60);

    private final CpuScheduler cpu;
    private final LongSupplier nanoTime;
    private final ThreadScheduler clock = new ThreadScheduler("shard-clock");
    private final ExecutorService flushes = pool("shard-flush-");
    private final ExecutorService wideFlushes = pool("shard-flush-wide-");
    private final ExecutorService merges = pool("shard-merge-");
    private final ExecutorService builds = pool("shard-build-");
    private final ExecutorService warming =
            pool("shard-warm-", Runtime.getRuntime().availableProcessors());

    BackgroundThreads(CpuScheduler cpu, LongSupplier nanoTime) {
        this.cpu = cpu;
        this.nanoTime = nanoTime;
    }

    @Override
    public void everySecond(Runnable task) {
        clock.repeat(Duration.ofSeconds(1), task);
    }

    @Override
    public void flush(Runnable task) {
        flushes.execute(task);
    }

    @Override
    public void flushWide(Runnable task) {
        wideFlushes.execute(task);
    }

    @Override
    public void merge(Runnable task) {
        long dueNanos = nanoTime.getAsLong() + MERGES_WAIT.toNanos();
        merges.execute(new Deferrable(cpu, () -> nanoTime.getAsLong() - dueNanos >= 0, task));
    }

    @Override
    public void build(Runnable task) {
        builds.execute(task);
    }

    @Override
    public void warm(Runnable task) {
        warming.execute(task);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void pause(Duration duration) {
        LockSupport.parkNanos(duration.toNanos());
    }

    @Override
    public void whenIdle(Runnable task) {
        cpu.executor(Priority.BACKGROUND).execute(task);
    }

    @Override
    public void close() {
        clock.close();
        flushes.shutdown();
        wideFlushes.shutdown();
        merges.shutdown();
        builds.shutdown();
        warming.shutdown();
    }

    private static ExecutorService pool(String name) {
        return pool(name, Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4));
    }

    private static ExecutorService pool(String name, int threads) {
        // Work that arrives after closing is for shards that are closed too.
        return new ScheduledThreadPoolExecutor(
                threads, Thread.ofPlatform().name(name, 0).daemon().factory(), (_, _) -> {});
    }
}
