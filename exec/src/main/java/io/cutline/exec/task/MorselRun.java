package io.cutline.exec.task;

import com.google.common.collect.Iterables;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.LargestGroupsOperator;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.SharedKeys;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.Step;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Takes the morsels of one range through a fragment's steps. It starts on one thread, and spreads over the idle cores if it turns
 * out to be long. Each thread has operators of its own, and takes the next morsel that is left. Where the steps only
 * total the rows, or ask which places have any, the join index does that itself.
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

    /** Null if the steps are no such thing, and once the join index has given up on it. */
    private volatile ScanAggregate totals;

    /** Null unless the steps ask only which places have rows. */
    private final AtomicLongArray matched;

    private final AtomicInteger next = new AtomicInteger();
    private final LongAdder visited = new LongAdder();
    /** Those that no thread is using. */
    private final Deque<Lane> lanes = new ConcurrentLinkedDeque<>();

    private volatile boolean overflowed;
    private volatile boolean hasTooManyPairs;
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
            totals = ScanAggregate.of(steps, groups.sums()).orElse(null);
        } else {
            steps = all;
            largest = Optional.empty();
            totals = fragment.endsInAggregate()
                    ? ScanAggregate.of(all.subList(0, all.size() - 1), (Step.Aggregate) all.getLast())
                            .orElse(null)
                    : null;
        }
        matched = all.equals(List.of(new Step.DistinctPlaces(0, true, false)))
                        && fragment.fragment().numbers().orElse(null) instanceof ByNumbers.Join join
                        && join.joins().getFirst().match() == IndexJoin.Match.MEMBER_ONCE
                ? new AtomicLongArray(Math.ceilDiv(join.joins().getFirst().size(), Long.SIZE))
                : null;
    }

    void scan() {
        long start = System.nanoTime();
        while (next.get() < morsels.count()
                && (System.nanoTime() - start < ALONE_NANOS || 2 * next.get() > morsels.count())) {
            takeNext();
        }
        CpuScheduler.forEach(Math.max(0, morsels.count() - next.get()), _ -> takeNext());
    }

    private void takeNext() {
        int morsel = next.getAndIncrement();
        if (wanted && !overflowed && !hasTooManyPairs) {
            Lane lane = Objects.requireNonNullElseGet(lanes.pollLast(), Lane::new);
            lane.take(morsel);
            lanes.addLast(lane);
        }
    }

    /** What one thread at a time works with. Each part is null until it is needed. */
    private final class Lane {
        private final Memory held = reading.part();
        private Totaller totaller;
        private Feed states;
        private Feed rows;

        void take(int morsel) {
            context.checkpoint().run();
            ScanAggregate aggregate = totals;
            if (matched != null) {
                visited.add(morsels.mark(morsel, matched, context.account(held)));
                held.set(0);
            } else if ((aggregate == null || !total(morsel, aggregate)) && !hasTooManyPairs) {
                scan(morsel);
            }
        }

        /** False if the join index cannot. */
        private boolean total(int morsel, ScanAggregate aggregate) {
            if (totaller == null) {
                totaller = morsels.totaller(aggregate.request(), context.account(held))
                        .orElse(null);
            }
            double above = aggregate.ranksByFirstCall() ? negligibleSum() : Double.NEGATIVE_INFINITY;
            Batch found = totaller == null
                    ? null
                    : totaller.total(morsel, above).map(aggregate::states).orElse(null);
            if (found == null && totaller != null && makesTooManyPairs(aggregate)) {
                hasTooManyPairs = true;
            } else if (found == null) {
                totals = null;
            } else if (largest.isPresent()) {
                addSums(List.of(found));
            } else {
                states = states != null
                        ? states
                        : newFeed(List.of(aggregate.step().fromStates()));
                context.emit(found, states::accept);
                noteEnd(states);
            }
            return found != null;
        }

        /** The one that gave up is of no more use. */
        private boolean makesTooManyPairs(ScanAggregate aggregate) {
            return morsels.totaller(aggregate.request(), context.account(held))
                    .filter(Totaller::makesTooManyPairs)
                    .isPresent();
        }

        private void scan(int morsel) {
            rows = rows != null ? rows : newFeed(steps);
            visited.add(morsels.scan(morsel, fragment.firstSortKey(), rows));
            rows.endScan();
            noteEnd(rows);
            if (largest.isPresent()) {
                addSums(rows.finish());
                rows.release();
                rows = null;
            }
        }

        void addFeedsTo(List<Feed> feeds) {
            if (states != null) {
                feeds.add(states);
            }
            if (rows != null) {
                feeds.add(rows);
            }
        }
    }

    private void noteEnd(Feed feed) {
        if (feed.isFull()) {
            overflowed = true;
        } else if (!feed.wanted) {
            wanted = false;
        }
    }

    /** The places of one key must be in one range for its bound to hold, so the sums of a morsel never count as too many. */
    private Feed newFeed(List<Step> first) {
        Context own = context.part();
        long mostBytes = largest.isPresent() ? Long.MAX_VALUE : pageBytes;
        return new Feed(
                fragment,
                own,
                reading.part(),
                mostBytes,
                out -> own.open(
                        first, largest.map(bounds -> bounds.openSums(own, out)).orElse(out)));
    }

    private synchronized double negligibleSum() {
        return largest.map(LargestGroupsOperator::negligible).orElse(Double.NEGATIVE_INFINITY);
    }

    private synchronized void addSums(List<Batch> sums) {
        CpuScheduler.keepingCore(() -> sums.forEach(largest.orElseThrow()::accept));
    }

    long visited() {
        long rows = visited.sum();
        for (Lane lane : lanes) {
            rows += lane.totaller == null ? 0 : lane.totaller.visited();
        }
        return rows;
    }

    /** Whether it has given up, since the join index could not total rows that would make very many pairs. */
    boolean hasTooManyPairs() {
        return hasTooManyPairs;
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
        if (matched != null) {
            return List.of(matchedWords());
        }
        List<Feed> feeds = new ArrayList<>(2);
        for (Lane lane : lanes) {
            lane.addFeedsTo(feeds);
        }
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

    /** As {@link Step.DistinctPlaces} gives them. */
    private Batch matchedWords() {
        long[] words = LongStream.range(0, matched.length())
                .filter(word -> matched.get((int) word) != 0)
                .toArray();
        long[] bits = Arrays.stream(words).map(word -> matched.get((int) word)).toArray();
        return new Batch(
                words.length,
                List.of(new LongVector(Type.INTEGER, words, null), new LongVector(Type.BIGINT, bits, null)));
    }
}
