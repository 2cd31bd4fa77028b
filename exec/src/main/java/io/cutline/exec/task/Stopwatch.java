package io.cutline.exec.task;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Times one platform thread, by the clock and on a core. */
record Stopwatch(long startNanos, long startCpuNanos) {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    static Stopwatch start() {
        return new Stopwatch(System.nanoTime(), THREADS.getCurrentThreadCpuTime());
    }

    ScanReply.Work work(long docsVisited) {
        return new ScanReply.Work(
                docsVisited, System.nanoTime() - startNanos, THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    }
}
