package io.cutline.raft;

import java.time.Duration;

/** Spaces out the snapshot bytes that a node sends and receives, so that recovery leaves room for queries. */
final class Throttle {
    private final long bytesPerSecond;
    private long freeAtNanos = System.nanoTime();

    /** @param bytesPerSecond 0 for no limit */
    Throttle(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond == 0 ? Long.MAX_VALUE : bytesPerSecond;
    }

    void pass(int bytes) throws InterruptedException {
        Thread.sleep(reserve(bytes));
    }

    private synchronized Duration reserve(int bytes) {
        long now = System.nanoTime();
        long waitNanos = Math.max(0, freeAtNanos - now);
        freeAtNanos = now + waitNanos + bytes * 1_000_000_000L / bytesPerSecond;
        return Duration.ofNanos(waitNanos);
    }
}
