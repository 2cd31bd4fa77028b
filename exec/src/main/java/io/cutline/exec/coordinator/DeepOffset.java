package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A page far into a sorted scan, without fetching the rows before it. A sample of the first sort key gives two values that very
 * likely enclose the page. The shards count the rows before each, which proves or refutes that, and then send only the rows between
 * them. This is Floyd and Rivest's selection.
 */
final class DeepOffset {
    /** Fetching fewer rows costs less than two more scans. */
    private static final int MANY_ROWS = 10_000;

    /** In standard deviations of a sampled rank. */
    private static final int MARGIN = 4;

    private final Pipeline.Scan scan;
    private final List<Step> steps;
    private final int sortAt;
    private final Step.Sort sort;
    private final Step.Limit limit;
    private final SortKey order;

    /** The first sort key, among the scan's columns. */
    private final Ref key;

    private DeepOffset(Pipeline.Scan scan, List<Step> steps, int sortAt, int output) {
        this.scan = scan;
        this.steps = steps;
        this.sortAt = sortAt;
        sort = (Step.Sort) steps.get(sortAt);
        limit = (Step.Limit) steps.get(sortAt + 1);
        order = sort.keys().getFirst();
        int column = scan.spec().output().get(output);
        key = new Ref(column, scan.spec().columns().get(column).type());
    }

    /**
     * Empty unless the pipeline sorts a scan by one of its columns, and skips many rows.
     *
     * @param always whether to use it however few it skips
     */
    static Optional<DeepOffset> of(Pipeline pipeline, boolean always) {
        List<Step> steps = pipeline.steps();
        int sortAt = !steps.isEmpty() && steps.getFirst() instanceof Step.Project ? 1 : 0;
        if (!(pipeline.source() instanceof Pipeline.Scan scan
                && scan.extent().isEmpty()
                && scan.keys().isEmpty()
                && sortAt + 1 < steps.size()
                && steps.get(sortAt) instanceof Step.Sort sort
                && steps.get(sortAt + 1) instanceof Step.Limit limit
                && limit.offset() >= (always ? 1 : MANY_ROWS)
                && !sort.keys().isEmpty())) {
            return Optional.empty();
        }
        int column = sort.keys().getFirst().column();
        if (steps.getFirst() instanceof Step.Project project) {
            // A row that is skipped must still raise its error.
            if (!(project.columns().get(column) instanceof Ref ref)
                    || project.columns().stream().anyMatch(Terms::isFragile)) {
                return Optional.empty();
            }
            column = ref.index();
        }
        return Optional.of(new DeepOffset(scan, steps, sortAt, column))
                .filter(deep -> !deep.key.type().isArray());
    }

    /** Gives the sink the pipeline's rows, and finishes it. */
    void run(Scans scans, Context context, Scans.Reader reader, Sink out) {
        int earlierScans = scans.reports().size();
        // This makes the sample and the rows between the bounds about equally many.
        long stride = Math.max(2, (long) Math.cbrt(limit.offset() / 16.0));
        long lowRank = rank(limit.offset(), stride, scans.isForced() ? 0 : -MARGIN);
        long highRank = rank(limit.end(), stride, scans.isForced() ? 0 : MARGIN);
        Map<Long, Expr> bounds = sample(stride, List.of(lowRank, highRank), scans, context);
        Expr before = bounds.containsKey(lowRank) ? precedes(bounds.get(lowRank), false) : Expr.FALSE;
        Expr through = bounds.containsKey(highRank) ? precedes(bounds.get(highRank), true) : Expr.TRUE;
        Batch counts = count(through, before, scans, context);
        long skipped = (Long) counts.column(1).get(0);
        List<Expr> conditions = new ArrayList<>();
        if ((Long) counts.column(0).get(0) >= limit.end()) {
            conditions.add(through);
        }
        if (skipped > 0 && skipped <= limit.offset()) {
            conditions.add(withNulls(
                    Exprs.compare(order.descending() ? Op.LE : Op.GE, key, bounds.get(lowRank)), !order.nullsFirst()));
        } else {
            skipped = 0;
        }
        var rest = new Step.Limit(limit.offset() - skipped, limit.count());
        List<Step> narrowed = new ArrayList<>(steps);
        narrowed.set(sortAt, new Step.Sort(sort.types(), sort.keys(), rest.end()));
        narrowed.set(sortAt + 1, rest);
        scans.run(where(scan.spec(), Exprs.and(conditions)), List.of(), narrowed, context, reader, out);
        long sent = scans.reports().stream()
                .skip(earlierScans)
                .mapToLong(ScanReport::rows)
                .sum();
        scans.note(String.format(Locale.ROOT, "Deep offset: rows only counted=%,d, rows sent=%,d", skipped, sent));
    }

    /** Where a row falls in the sample, give or take so many standard deviations. */
    private static long rank(long row, long stride, int deviations) {
        double expected = (double) row / (double) stride;
        return Math.max(0, (long) (expected + deviations * Math.sqrt(expected)));
    }

    /** The key at each of two rising ranks among every so many rows, unless it is NULL or there are too few. */
    private Map<Long, Expr> sample(long stride, List<Long> ranks, Scans scans, Context context) {
        List<Column> columns = Lists.concat(
                scan.spec().columns(),
                List.of(Column.SEQ_NO.in(Column.nestingOf(scan.spec().columns()))));
        Expr phase = Exprs.call(
                Op.MODULO,
                Type.BIGINT,
                new Ref(columns.size() - 1, Type.BIGINT),
                new Expr.Literal(Type.BIGINT, stride));
        var spec = new ScanSpec(columns, scan.spec().filter(), List.of(), List.of(key.index()));
        List<Long> wanted = limit.end() == Step.ALL ? ranks.subList(0, 1) : ranks;
        var first = new Step.Sort(
                List.of(key.type()),
                List.of(new SortKey(0, order.descending(), order.nullsFirst())),
                wanted.getLast() + 1);
        Map<Long, Expr> found = new HashMap<>();
        AtomicLong seen = new AtomicLong();
        Expr sampled = Exprs.compare(Op.EQ, phase, new Expr.Literal(Type.BIGINT, 0L));
        scans.run(where(spec, sampled), List.of(), List.of(first), context, Scans.Reader.PLAIN, rows -> {
            long start = seen.getAndAdd(rows.rows());
            for (long rank : wanted) {
                if (rank >= start && rank < seen.get() && !rows.column(0).isNull((int) (rank - start))) {
                    found.put(rank, new Expr.Literal(key.type(), rows.column(0).get((int) (rank - start))));
                }
            }
            return true;
        });
        return found;
    }

    /** One row: how many pass a condition, and how many of those pass another. */
    private Batch count(Expr outer, Expr inner, Scans scans, Context context) {
        var spec = new ScanSpec(scan.spec().columns(), scan.spec().filter(), List.of(), List.of(key.index()));
        List<AggregateCall> calls = Lists.map(
                List.of(-1, 0),
                filter -> new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, filter));
        List<Step> counting = List.of(
                new Step.Project(List.of(Exprs.remap(inner, _ -> 0))),
                new Step.Aggregate(Step.Aggregate.Phase.WHOLE, List.of(Type.BOOLEAN), List.of(), calls));
        RowCollector counts = new RowCollector(context.memory());
        scans.run(where(spec, outer), List.of(), counting, context, Scans.Reader.PLAIN, counts);
        return counts.batches().getFirst();
    }

    private Expr precedes(Expr bound, boolean orTies) {
        Op op = orTies ? Op.LE : Op.LT;
        return withNulls(Exprs.compare(order.descending() ? op.flipped() : op, key, bound), order.nullsFirst());
    }

    private Expr withNulls(Expr condition, boolean pass) {
        return pass ? Exprs.or(List.of(condition, Terms.isNull(key))) : condition;
    }

    private Pipeline.Scan where(ScanSpec spec, Expr condition) {
        ScanSpec narrower = spec.withFilter(Exprs.and(List.of(spec.filter(), condition)));
        return new Pipeline.Scan(scan.index(), narrower, List.of(), scan.estimate(), Optional.empty());
    }
}
