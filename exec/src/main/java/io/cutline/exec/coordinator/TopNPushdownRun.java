package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.Memory;
import io.cutline.exec.coordinator.JoinStrategy.Outcome;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.TopNPushdown;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Makes the tries of one {@link TopNPushdown}. For the query's own thread. */
final class TopNPushdownRun {
    /** One common key that a Bloom filter passes by mistake could fill the list of candidates. So filters get room for more keys than are expected. */
    private static final int SPARE_KEYS = 1024;

    private final TopNPushdown candidates;
    private final PhysicalPlan physicalPlan;
    private final PhysicalPlan.Table table;
    private final PipelineRunner pipelines;
    private final Scans scans;
    private final Context context;
    private final List<ScanSpec.BloomPredicate> bloomPredicates = new ArrayList<>();

    /** Whether a node has declined to sift by numbers. */
    private boolean declined;

    TopNPushdownRun(TopNPushdown candidates, PipelineRunner pipelines, Context context) {
        this.candidates = candidates;
        this.pipelines = pipelines;
        this.context = context;
        physicalPlan = pipelines.plan();
        table = physicalPlan.tables().get(candidates.table());
        scans = pipelines.scans();
    }

    /** Runs these steps on its rows, as a {@link JoinStrategy} does. */
    Outcome answer(List<Step> steps, Sink out) {
        Sink sink = context.open(steps, out);
        if (!answer(sink)) {
            return new Outcome.Declined(
                    JoinMethod.Premise.ROW_BOUNDS,
                    "The whole join ran, since its candidates did not prove its first rows");
        }
        sink.finish();
        return JoinStrategy.DONE;
    }

    /** Gives the sink all its rows and says so, or gives it none. It does not finish the sink. */
    private boolean answer(Sink out) {
        try (Memory held = context.memory().part()) {
            Deque<TopNPushdown.Try> tries = new ArrayDeque<>(candidates.tries());
            while (!tries.isEmpty()) {
                TopNPushdown.Try attempt = tries.remove();
                boolean needsSketch = attempt.bloomFiltered() && bloomPredicates.isEmpty();
                Optional<Boolean> answered = needsSketch ? answerByNumbers(attempt, out) : Optional.empty();
                if (answered.isEmpty() && needsSketch) {
                    if (declined && answersUnsifted(tries, out)) {
                        return true;
                    } else if (!sketch(held)) {
                        return false;
                    }
                }
                if (answered.orElseGet(() -> answer(attempt, out))) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Takes the next such try out of its turn, which was priced for numbers. Sketches in their place cost many times as much. */
    private boolean answersUnsifted(Deque<TopNPushdown.Try> tries, Sink out) {
        Optional<TopNPushdown.Try> next =
                tries.stream().filter(attempt -> !attempt.bloomFiltered()).findFirst();
        next.ifPresent(tries::remove);
        return next.isPresent() && answer(next.get(), out);
    }

    /** False if a side turns out to have so few keys that they had better drive. */
    private boolean sketch(Memory held) {
        for (TopNPushdown.Sketch sketch : candidates.sketches()) {
            BloomFilter filter = new BloomFilter(sketch.expectedKeys() * 3 / 2 + SPARE_KEYS);
            if (!held.trySet(held.used() + filter.sizeInBytes())) {
                return false;
            }
            AtomicLong keys = new AtomicLong();
            pipelines.run(sketch.hashes(), rows -> {
                filter.addHashes(((LongVector) rows.column(0)).values());
                keys.addAndGet(rows.rows());
                return true;
            });
            if (keys.get() < sketch.leastKeys()) {
                return false;
            }
            bloomPredicates.add(new ScanSpec.BloomPredicate(sketch.column(), filter));
        }
        return true;
    }

    /** A try whose candidates a join index finds, in place of the sketches. Empty if none can. */
    private Optional<Boolean> answerByNumbers(TopNPushdown.Try attempt, Sink out) {
        var sorted = new Pipeline(table.pipeline().source(), List.of(sortOf(attempt)));
        return scans.choose(
                        physicalPlan,
                        attempt,
                        () -> Optional.of((Pipeline.Scan) sorted.source())
                                .filter(_ -> scans.mayNumber())
                                .flatMap(scan ->
                                        NumberedJoin.sifting(scan, candidates.sketches(), sorted.steps(), scans)))
                .flatMap(join -> {
                    Optional<HashBuilder> best = collect(join, sorted);
                    declined = best.isEmpty();
                    return best;
                })
                .map(best -> {
                    try (best) {
                        return join(attempt, best, Optional.empty(), out);
                    }
                });
    }

    /** All the join's rows, or empty if a node declines. Each try fills a table of its own, so the steps need not hold rows back. */
    private Optional<HashBuilder> collect(NumberedJoin join, Pipeline sorted) {
        AtomicReference<HashBuilder> collected = new AtomicReference<>();
        JoinStrategy strategy = JoinOffers.certain(attempt -> {
            HashBuilder rows = new HashBuilder(table.types(), List.of(), context);
            try {
                new NumberedJoinRun(join, sorted, physicalPlan, attempt.numbered(), PipelineRunner.Observer.NONE)
                        .answer(attempt.context(), rows);
            } catch (RuntimeException e) {
                rows.close();
                throw e;
            }
            collected.set(rows);
        });
        new JoinDriver(scans).attempt(JoinMethod.BY_NUMBERS, strategy, context, _ -> true);
        return Optional.ofNullable(collected.get());
    }

    private Step.Sort sortOf(TopNPushdown.Try attempt) {
        Step.Sort sort = lastSort(table.pipeline());
        return new Step.Sort(sort.types(), sort.keys(), attempt.rows());
    }

    private boolean answer(TopNPushdown.Try attempt, Sink out) {
        Step.Sort sort = sortOf(attempt);
        var scan = (Pipeline.Scan) table.pipeline().source();
        try (HashBuilder best = new HashBuilder(sort.types(), List.of(), context)) {
            Optional<Vector> bound =
                    attempt.bloomFiltered() ? Optional.empty() : SampledBound.of(scan, sort, scans, context);
            scans.run(
                    scan,
                    attempt.bloomFiltered() ? bloomPredicates : List.of(),
                    List.of(sort),
                    context,
                    new Scans.Reader(0, bound.map(value -> new Expr.Literal(value.type(), value.get(0)))),
                    best);
            return join(attempt, best, bound, out);
        }
    }

    /** Rows that had to go to disk have lost their order, and count as a failed try. */
    private boolean join(TopNPushdown.Try attempt, HashBuilder best, Optional<Vector> bound, Sink out) {
        Step.Sort sort = lastSort(table.pipeline());
        Step.Sort joinedSort = lastSort(candidates.joined());
        try (HashBuilder joined = new HashBuilder(joinedSort.types(), List.of(), context)) {
            if (!(best.table() instanceof JoinTable listed)) {
                return false;
            }
            pipelines.runWith(candidates.table(), best, candidates.joined(), joined);
            boolean nothingLeftOut = listed.rows().rows() < attempt.rows();
            if (joined.table() instanceof JoinTable found
                    && (nothingLeftOut || endsBefore(found.rows(), joinedSort, listed.rows(), sort))
                    && bound.stream().allMatch(value -> endsWithin(found.rows(), joinedSort, value))) {
                context.emit(found.rows(), out);
                return true;
            }
            return false;
        }
    }

    /** Only rows that come strictly after the bound were left out for it. */
    private static boolean endsWithin(Batch found, Step.Sort order, Vector bound) {
        SortKey key = order.keys().getFirst();
        return found.rows() >= order.keep()
                && (found.rows() == 0
                        || RowOrder.compare(key, found.column(key.column()), found.rows() - 1, bound, 0) <= 0);
    }

    /** A row that was left out may tie with the last candidate, so only what is strictly before that is safe. */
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

    private static Step.Sort lastSort(Pipeline pipeline) {
        return (Step.Sort) pipeline.steps().getLast();
    }
}
