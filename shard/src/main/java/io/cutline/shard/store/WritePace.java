package io.cutline.shard.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IORunnable;

/**
 * Slows a node's writers to the pace of its flushes, while their memtables still have room. Thread-safe.
 *
 * <p>Writers that ran freely until the memtables were full would then stop for seconds, and cuts with them. Many short pauses free
 * the cores for the flushes as well, and show in the answers' delay, by which further writes are refused.
 */
final class WritePace {
    /** Flushes begin at a half. If they keep up, memtables get little fuller than that, and nobody pauses. */
    private static final double FROM_FILL = 0.625;

    private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    /** How much of their weight the earlier flushes keep when one more ends. */
    private static final double FADING = 0.875;

    private final Background background;
    private final BooleanSupplier hasRoom;
    private final AtomicInteger pausing = new AtomicInteger();
    private final AtomicInteger flushing = new AtomicInteger();
    private double flushedBytes;
    private double flushNanos;

    /** @param hasRoom whether the node's memtables together are far from full. Writers may then go as fast as all the flushes under way */
    WritePace(Background background, BooleanSupplier hasRoom) {
        this.hasRoom = hasRoom;
        this.background = background;
    }

    /** Runs the flush of a memtable of this size, and notes how long it took. */
    void time(long bytes, IORunnable flush) throws IOException {
        long startNanos = background.nanoTime();
        flushing.incrementAndGet();
        try {
            flush.run();
        } finally {
            flushing.decrementAndGet();
        }
        flushed(bytes, background.nanoTime() - startNanos);
    }

    private synchronized void flushed(long bytes, long nanos) {
        flushedBytes = flushedBytes * FADING + bytes;
        flushNanos = flushNanos * FADING + nanos;
    }

    /**
     * For a writer that has just added these bytes. Halfway from the first pause to full, all writers together go as fast as one
     * flush. A pause goes by the writer's own bytes, so a small write hardly waits for a flood beside it.
     *
     * @param fill see {@link MemtableMemory#fill}
     */
    void pauseAfter(long bytes, double fill) {
        if (fill <= FROM_FILL || bytes <= 0) {
            return;
        }
        int writers = pausing.incrementAndGet();
        try {
            int flushes = hasRoom.getAsBoolean() ? Math.max(1, flushing.get()) : 1;
            double slowness = (fill - FROM_FILL) / Math.max(1 - fill, Double.MIN_NORMAL);
            long nanos = (long) (nanosToFlush(bytes) * writers * slowness / flushes);
            background.pause(Duration.ofNanos(Math.min(nanos, LONGEST_PAUSE_NANOS)));
        } finally {
            pausing.decrementAndGet();
        }
    }

    private synchronized double nanosToFlush(long bytes) {
        return flushedBytes == 0 ? 0 : bytes * flushNanos / flushedBytes;
    }
}
