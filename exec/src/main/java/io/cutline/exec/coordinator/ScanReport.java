package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.exec.exchange.FanOut;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.Flow;
import io.cutline.plan.physical.Split;
import java.util.concurrent.atomic.AtomicLong;

/** What one scan of a query did. The query's thread writes it, and any thread may read it. */
final class ScanReport {
    final Flow.Scan scan;
    final Split split;
    final SentKeys keys;
    private final FanOut fanOut;
    private final AtomicLong rows = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile long endNanos = startNanos;

    ScanReport(Flow.Scan scan, Split split, SentKeys keys, FanOut fanOut) {
        this.scan = scan;
        this.split = split;
        this.keys = keys;
        this.fanOut = fanOut;
    }

    void received(Batch batch) {
        rows.addAndGet(batch.rows());
    }

    void ended() {
        endNanos = System.nanoTime();
    }

    long rows() {
        return rows.get();
    }

    long nanos() {
        return endNanos - startNanos;
    }

    Traffic traffic() {
        return fanOut.traffic();
    }
}
