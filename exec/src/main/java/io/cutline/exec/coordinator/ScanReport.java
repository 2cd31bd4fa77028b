package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.StageSplit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What one scan of a query did. The query's thread writes it, and any thread may read it. It outlives the scan's charge, so it keeps no keys. */
final class ScanReport {
    record FilterSize(int keys, long bytes) {}

    /** A table that went as numbers, and how many columns it then had. */
    record Joined(int table, int width, long keys, long bytes) {}

    final Pipeline.Scan scan;
    final StageSplit split;
    final Map<KeyFilter, Integer> lists;
    final Map<KeyFilter, FilterSize> filters = new HashMap<>();
    final Set<KeyFilter> numbered;
    final List<Joined> joined;
    final long keysSent;
    /** Whether a node declined it, so that another scan took its place. */
    volatile boolean declined;

    private volatile Supplier<Traffic> traffic = () -> Traffic.NONE;
    private final AtomicLong rows = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private volatile long endNanos = startNanos;

    ScanReport(Pipeline.Scan scan, StageSplit split, SentKeys keys, List<Joined> joined) {
        this.joined = joined;
        this.scan = scan;
        this.split = split;
        lists = keys.lists();
        numbered = keys.numbered();
        keys.filters()
                .forEach((key, filter) -> filters.put(
                        key, new FilterSize(filter.keys(), filter.bits().sizeInBytes())));
        keysSent = keys.total() + joined.stream().mapToLong(Joined::keys).sum();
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
