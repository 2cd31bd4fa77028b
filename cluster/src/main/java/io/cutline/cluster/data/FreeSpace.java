package io.cutline.cluster.data;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IOSupplier;

/** A disk's free space, for threads that must not hang with that disk. One reading is under way at a time. Thread-safe. */
final class FreeSpace {
    /** Far less is written in this time than a disk keeps in reserve. */
    static final Duration FRESH_FOR = Duration.ofMillis(20);

    /** A sound disk answers in microseconds. After this, the last reading serves. */
    private static final Duration PATIENCE = Duration.ofMillis(2);

    private static final Executor READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("free-space").daemon().factory());

    private final IOSupplier<Long> disk;
    private final LongSupplier nanoTime;
    private final AtomicBoolean reading = new AtomicBoolean();
    private volatile long bytes;
    private volatile long readAtNanos;

    FreeSpace(IOSupplier<Long> disk, LongSupplier nanoTime) {
        this.disk = disk;
        this.nanoTime = nanoTime;
        read();
    }

    /** 0 if the disk fails. */
    long bytes() {
        if (nanoTime.getAsLong() - readAtNanos >= FRESH_FOR.toNanos() && reading.compareAndSet(false, true)) {
            CountDownLatch done = new CountDownLatch(1);
            READERS.execute(() -> {
                read();
                done.countDown();
            });
            var _ = Uninterruptibles.awaitUninterruptibly(done, PATIENCE);
        }
        return bytes;
    }

    private void read() {
        try {
            bytes = disk.get();
        } catch (IOException _) {
            bytes = 0;
        } finally {
            readAtNanos = nanoTime.getAsLong();
            reading.set(false);
        }
    }
}
