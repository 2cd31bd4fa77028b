package io.cutline.exec.task;

import com.google.common.collect.Iterables;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.LargestGroupsOperator;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.SharedKeys;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.Step;
import io.cutline.shard.join.Morsels;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Takes the morsels of one range through a fragment's steps. It starts on one thread, and spreads over the idle cores if it turns
 * out to be long. Each thread has operators of its own, and takes the next morsel that is left.
 */
final class MorselRun {
    private static final long ALONE_NANOS = Duration.ofMillis(1).toNanos();

    private final OpenFragment fragment;
    private final Morsels morsels;
    private final Context context;
    private final Memory reading;
    private final long pageBytes;
    private final List<Step> steps;
    private final RowCollector output;
    /** Present if the fragment ends in bounds on sums. Those are tightest if one operator sees the sums of all morsels. */
    private final Optional<LargestGroupsOperator> largest;

    private final AtomicInteger next = new AtomicInteger();
    private final LongAdder visited = new LongAdder();
    /** Those that no thread is using. */
    private final Queue<Feed> feeds = new ConcurrentLinkedQueue<>();

    private volatile boolean overflowed;
    private volatile boolean wanted = true;

    MorselRun(OpenFragment fragment, Morsels morsels, Context context, Memory reading, long pageBytes) {
        this.fragment = fragment;
        this.morsels = morsels;
        this.context = context;
        this.reading = reading;
        this.pageBytes = pageBytes;
        output = new RowCollector(context.memory());
        List<Step> all = fragment.fragment().steps();
        int at = Iterables.indexOf(all, Step.LargestGroups.class::isInstance);
        if (at >= 0) {
            var groups = (Step.LargestGroups) all.get(at);
            steps = all.subList(0, at);
            Sink rest = context.open(all.subList(at + 1, all.size()), output);
            largest = Optional.of(new LargestGroupsOperator(groups, new SharedKeys(morsels.repeats()), context, rest));
        } else {
            steps = all;
            largest = Optional.empty();
        }
    }

    void scanOn(int cores) {
        long start = System.nanoTime();
        scanWhile(() -> System.nanoTime() - start < ALONE_NANOS || 2 * next.get() > morsels.count());
        CpuScheduler.forEach(Math.clamp(morsels.count() - (long) next.get(), 0, cores), _ -> scanWhile(() -> true));
    }

    private void scanWhile(BooleanSupplier goOn) {
        Feed feed = feeds.poll();
        for (int morsel; goOn.getAsBoolean() && (morsel = next.getAndIncrement()) < morsels.count(); ) {
            feed = feed == null ? newFeed() : feed;
            if (!scan(morsel, feed)) {
                next.set(morsels.count());
            } else if (largest.isPresent()) {
                addSums(feed.finish());
                feed.release();
                feed = null;
            }
        }
        if (feed != null) {
            feeds.add(feed);
        }
    }

    /** Says whether to go on. */
    private boolean scan(int morsel, Feed feed) {
        try {
            visited.add(morsels.scan(morsel, fragment.firstSortKey(), feed));
        } catch (RuntimeException | Error e) {
            next.set(morsels.count());
            throw e;
        }
        feed.endScan();
        if (feed.isFull()) {
            overflowed = true;
        } else if (!feed.wanted) {
            wanted = false;
        }
        return wanted && !overflowed;
    }

    /** The places of one key must be in one range for its bound to hold, so the sums of a morsel never count as too many. */
    private Feed newFeed() {
        Context own = context.part();
        long mostBytes = largest.isPresent() ? Long.MAX_VALUE : pageBytes;
        return new Feed(
                fragment,
                own,
                reading.part(),
                mostBytes,
                out -> own.open(
                        steps, largest.map(bounds -> bounds.openSums(own, out)).orElse(out)));
    }

    private synchronized void addSums(List<Batch> sums) {
        CpuScheduler.keepingCore(() -> sums.forEach(largest.orElseThrow()::accept));
    }

    long visited() {
        return visited.sum();
    }

    boolean overflowed() {
        return overflowed;
    }

    /** False if the steps have reached the query's LIMIT. */
    boolean wanted() {
        return wanted;
    }

    /** The result, unless it has overflowed. The threads' results are merged, so that less travels. */
    List<Batch> finish() {
        Sink merge = largest.map(Sink.class::cast)
                .orElseGet(() ->
                        context.open(feeds.size() > 1 ? fragment.fragment().merge() : List.of(), output));
        boolean more = true;
        for (Feed feed : feeds) {
            for (Batch rows : feed.finish()) {
                more = more && merge.accept(rows);
            }
            feed.release();
        }
        merge.finish();
        return output.batches();
    }
}
