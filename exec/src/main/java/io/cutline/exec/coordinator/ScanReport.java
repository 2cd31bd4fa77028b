package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.exec.exchange.Exchange;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.StageSplit;
import java.util.concurrent.atomic.AtomicLong;

/** What one scan of a query did. The query's thread writes it, and any thread may read it. */
final class ScanReport {
    final Pipeline.Scan scan;
    final StageSplit split;
    final SentKeys keys;
    private final Exchange<Packed> exchange;
    private final AtomicLong rows = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile long endNanos = startNanos;

    ScanReport(Pipeline.Scan scan, StageSplit split, SentKeys keys, Exchange<Packed> exchange) {
        this.scan = scan;
        this.split = split;
        this.keys = keys;
        this.exchange = exchange;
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
        return exchange.traffic();
    }
}
