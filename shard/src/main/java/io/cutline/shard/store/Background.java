package io.cutline.shard.store;

import java.time.Duration;

/** Where a store's own work runs. A shard queues at most one flush, two merges, one weighing of its history, and a task for each reader that it closes. A projection queues one. */
public interface Background extends AutoCloseable {
    void everySecond(Runnable task);

    void flush(Runnable task);

    /** For memtables with wide documents, whose wait for one another must not take the threads of other flushes. */
    void flushWide(Runnable task);

    /** Apart from flushes, which must not wait behind a long merge. It may be put off while queries need the cores. */
    void merge(Runnable task);

    /** For columns and projections. Queries are slow without them, so they wait behind no merge. */
    void build(Runnable task);

    /** For the columns of large segments, on every core, and so that no projection waits behind them. */
    default void warm(Runnable task) {
        build(task);
    }

    /** The clock by which pauses pass. */
    long nanoTime();

    /** Holds up the caller, so that the work here can catch up. */
    void pause(Duration duration);

    /** Starts long work that takes only the cores that queries leave idle. */
    void whenIdle(Runnable task);

    @Override
    void close();
}
