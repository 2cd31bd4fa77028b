package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.StageSplit;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What one scan of a query did. The query's thread writes it, and any thread may read it. It outlives the scan's charge, so it keeps no keys. */
final class ScanReport {
    final Pipeline.Scan scan;
    final StageSplit split;
    final List<KeySet> keys;
    /** Whether a node declined it, so that another scan took its place. */
    volatile boolean declined;

    private volatile Supplier<Traffic> traffic = () -> Traffic.NONE;
    private final AtomicLong rows = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile long endNanos = startNanos;

    ScanReport(Pipeline.Scan scan, StageSplit split, List<KeySet> keys) {
        this.scan = scan;
        this.split = split;
        this.keys = keys;
    }

    long keysSent() {
        long sent = 0;
        for (KeySet set : keys) {
            sent += set.size();
        }
        return declined ? 0 : sent;
    }

    /** A scan has a new exchange each time that it goes on after a pause. */
    void follow(Supplier<Traffic> ofExchange) {
        Traffic earlier = traffic();
        traffic = earlier.equals(Traffic.NONE) ? ofExchange : () -> earlier.followedBy(ofExchange.get());
    }

    void received(Batch batch) {
        rows.addAndGet(batch.rows());
    }

    /** Lets go of the exchange, which has the whole fragment. */
    void ended() {
        Traffic total = traffic();
        traffic = () -> total;
        endNanos = System.nanoTime();
    }

    /** In place of all the above, for a scan that was over before it was reported. */
    void tookOneRequest(Traffic total) {
        traffic = () -> total;
        endNanos = startNanos + total.slowest().nanos();
    }

    void decline() {
        declined = true;
        ended();
    }

    long rows() {
        return rows.get();
    }

    long nanos() {
        return endNanos - startNanos;
    }

    Traffic traffic() {
        return traffic.get();
    }
}
