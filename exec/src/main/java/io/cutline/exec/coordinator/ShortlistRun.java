package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Filling;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.Flow;
import io.cutline.plan.physical.Shortlist;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.Strategy;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Makes the tries of one {@link Shortlist}. For the query's own thread. */
final class ShortlistRun {
    /** A hot stranger that passed could fill the shortlist, so filters get room for more keys than are expected. */
    private static final int SPARE_KEYS = 1024;

    private final Shortlist shortlist;
    private final Strategy.Table table;
    private final Flows flows;
    private final Scans scans;
    private final Context context;
    private final List<ScanSpec.Sieve> sieves = new ArrayList<>();

    ShortlistRun(Shortlist shortlist, Strategy strategy, Flows flows, Scans scans, Context context) {
        this.shortlist = shortlist;
        this.table = strategy.tables().get(shortlist.table());
        this.flows = flows;
        this.scans = scans;
        this.context = context;
    }

    /** Gives the sink all its rows and says so, or gives it none. It does not finish the sink. */
    boolean answer(Sink out) {
        try (Memory held = context.memory().part()) {
            for (Shortlist.Try attempt : shortlist.tries()) {
                if (attempt.sifted() && sieves.isEmpty() && !sketch(held)) {
                    return false;
                }
                if (answer(attempt, out)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** False if a side turns out to have so few keys that they had better drive. */
    private boolean sketch(Memory held) {
        for (Shortlist.Sketch sketch : shortlist.sketches()) {
            BloomFilter filter = new BloomFilter(sketch.expectedKeys() * 3 / 2 + SPARE_KEYS);
            if (!held.trySet(held.used() + filter.sizeInBytes())) {
                return false;
            }
            AtomicLong keys = new AtomicLong();
            flows.run(sketch.hashes(), rows -> {
                filter.addHashes(((LongVector) rows.column(0)).values());
                keys.addAndGet(rows.rows());
                return true;
            });
            if (keys.get() < sketch.leastKeys()) {
                return false;
            }
            sieves.add(new ScanSpec.Sieve(sketch.column(), filter));
        }
        return true;
    }

    /** Rows that had to go to disk have lost their order, and count as a failed try. */
    private boolean answer(Shortlist.Try attempt, Sink out) {
        Step.Sort sort = lastSort(table.flow());
        Step.Sort joinedSort = lastSort(shortlist.joined());
        try (Filling best = new Filling(sort.types(), List.of(), context);
                Filling joined = new Filling(joinedSort.types(), List.of(), context)) {
            List<Step> steps = List.of(new Step.Sort(sort.types(), sort.keys(), attempt.rows()));
            scans.run((Flow.Scan) table.flow().source(), attempt.sifted() ? sieves : List.of(), steps, context, best);
            if (!(best.table() instanceof JoinTable listed)) {
                return false;
            }
            flows.runWith(shortlist.table(), best, shortlist.joined(), joined);
            boolean nothingLeftOut = listed.rows().rows() < attempt.rows();
            if (joined.table() instanceof JoinTable found
                    && (nothingLeftOut || endsBefore(found.rows(), joinedSort, listed.rows(), sort))) {
                context.emit(found.rows(), out);
                return true;
            }
            return false;
        }
    }

    /** A row that was left out may tie with the last of the shortlist, so only what is strictly before that is safe. */
    private static boolean endsBefore(Batch found, Step.Sort foundOrder, Batch listed, Step.Sort listedOrder) {
        if (found.rows() < foundOrder.keep()) {
            return false;
        }
        for (int i = 0; i < listedOrder.keys().size(); i++) {
            SortKey key = listedOrder.keys().get(i);
            Vector ours = found.column(foundOrder.keys().get(i).column());
            int order = RowOrder.compare(key, ours, found.rows() - 1, listed.column(key.column()), listed.rows() - 1);
            if (order != 0) {
                return order < 0;
            }
        }
        return foundOrder.keys().isEmpty();
    }

    private static Step.Sort lastSort(Flow flow) {
        return (Step.Sort) flow.steps().getLast();
    }
}
