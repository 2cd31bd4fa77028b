package io.cutline.exec.task;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.QueueDelay;

/** Times one request: by the clock from when it arrived, and by how long its first thread has a core. */
record Stopwatch(long arrivedNanos, long startHeldNanos) {
    /** On the request's first thread. */
    static Stopwatch since(long arrivedNanos) {
        return new Stopwatch(arrivedNanos, CpuScheduler.heldNanos());
    }

    long elapsedNanos() {
        return System.nanoTime() - arrivedNanos;
    }

    ScanReply.Work work(long docsVisited, QueueDelay queue) {
        long heldNanos = CpuScheduler.heldNanos() - startHeldNanos;
        return new ScanReply.Work(docsVisited, elapsedNanos(), heldNanos, queue);
    }
}
