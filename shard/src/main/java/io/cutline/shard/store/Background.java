package io.cutline.shard.store;

/** Where a store's own work runs. A shard queues at most one flush, two merges, and a task for each reader that it closes. A projection queues one. */
interface Background extends AutoCloseable {
    void everySecond(Runnable task);

    void flush(Runnable task);

    /** For memtables with wide documents, whose wait for one another must not take the threads of other flushes. */
    void flushWide(Runnable task);

    /** Apart from flushes, which must not wait behind a long merge. */
    void merge(Runnable task);

    @Override
    void close();
}
