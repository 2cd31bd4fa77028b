package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.JoinTable;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Inequality;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * For a join such as {@code input.time < table.time}, where each row meets half the table. The table's bounds cut the input's values
 * into buckets, and all the rows of a bucket meet the same rows of the table. So they can be aggregated, or cut down to their first
 * few, before the join.
 *
 * @param column the one of the input's columns that the residual reads
 * @param bucket over the input's columns
 * @param filter drops the rows that are NULL or beyond every bound
 */
record BoundBuckets(Ref column, Expr bucket, Step.Filter filter) {
    private static final int LEAST_ROWS_PER_KEY = 16;
    private static final int MOST_ROWS = 20_000;

    /** With more pairs of a key and a bucket, few rows would share one. */
    private static final Knob MOST_GROUPS = new Knob("bound_buckets.most_groups", 200_000, 16);

    /** Empty unless the join is of that kind. */
    static Optional<BoundBuckets> of(Step.Probe probe, Context context) {
        if (!probe.pairs()
                || probe.keepsUnmatchedInput()
                || probe.residual().equals(Expr.TRUE)
                || !(context.tables().apply(probe.table()) instanceof JoinTable table)) {
            return Optional.empty();
        }
        List<Inequality> bounds = Inequality.of(probe, table.width());
        int rows = table.rows().rows();
        if (bounds.size() != 1
                || Exprs.conjuncts(probe.residual()).size() != 1
                || !(Exprs.withoutWidening(bounds.getFirst().input()) instanceof Ref column)
                || column.type().storage() == Type.Storage.OBJECT
                || rows < (long) LEAST_ROWS_PER_KEY * table.keyCount()
                || rows > MOST_ROWS
                || (long) rows * table.keyCount() > MOST_GROUPS.value()) {
            return Optional.empty();
        }
        try (Memory held = context.memory().part()) {
            Vector values = Evaluator.compile(bounds.getFirst().table()).evaluate(table.rows(), held);
            // Each bound has a bucket to itself, so it does not matter whether the comparison is strict.
            long[] keys = AbbreviatedKeys.of(values);
            long[] thresholds = IntStream.range(0, rows)
                    .filter(row -> !values.isNull(row))
                    .mapToLong(row -> keys[row])
                    .flatMap(key -> LongStream.of(key, key == Long.MAX_VALUE ? key : key + 1))
                    .sorted()
                    .distinct()
                    .toArray();
            if (thresholds.length == 0) {
                return Optional.empty();
            }
            Inequality bound = bounds.getFirst();
            Expr furthest = new Expr.Literal(AbbreviatedKeys.valuesOf(
                    values.type(), thresholds[bound.tableIsLower() ? 0 : thresholds.length - 1]));
            Expr array = new Expr.Literal(
                    values.type().array(), new SqlArray(AbbreviatedKeys.valuesOf(values.type(), thresholds)));
            return Optional.of(new BoundBuckets(
                    column,
                    Exprs.call(Op.WIDTH_BUCKET, Type.INTEGER, bound.input(), array),
                    new Step.Filter(Exprs.compare(bound.tableIsLower() ? Op.GE : Op.LE, bound.input(), furthest))));
        } catch (CutlineException e) {
            if (!e.code().isAboutValues()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** If such a join is followed by a limit for each of the table's rows, the same limit is first applied to each bucket. */
    static List<Step> limitEarly(List<Step> steps, Context context) {
        for (int at = 0; at + 2 < steps.size(); at++) {
            int sortAt = steps.get(at + 1) instanceof Step.Project && at + 3 < steps.size() ? at + 2 : at + 1;
            if (steps.get(at) instanceof Step.Probe probe
                    && steps.get(sortAt) instanceof Step.Sort sort
                    && steps.get(sortAt + 1) instanceof Step.GroupLimit each
                    && each.limit().end() < Step.ALL) {
                IntFunction<Expr> values = steps.get(at + 1) instanceof Step.Project project
                        ? project.columns()::get
                        : column -> new Ref(column, sort.types().get(column));
                int inputStart = probe.tableIsLeft()
                        ? context.tables().apply(probe.table()).width()
                        : 0;
                Optional<List<Step>> early = inputOrder(probe, inputStart, sort, each, values)
                        .flatMap(order -> of(probe, context)
                                .map(buckets -> buckets.firstOfEach(
                                        probe, order, each.limit().end())));
                if (early.isPresent()) {
                    return Lists.concat(
                            steps.subList(0, at), Lists.concat(early.get(), steps.subList(at, steps.size())));
                }
            }
        }
        return steps;
    }

    /** The order among the rows that meet one row of the table. Empty if they may fall in several groups, or it is computed. */
    private static Optional<List<SortKey>> inputOrder(
            Step.Probe probe, int inputStart, Step.Sort sort, Step.GroupLimit each, IntFunction<Expr> values) {
        List<SortKey> order = new ArrayList<>();
        for (SortKey key : sort.keys()) {
            if (!(values.apply(key.column()) instanceof Ref ref)) {
                return Optional.empty();
            }
            int column = ref.index() - inputStart;
            if (column >= 0 && column < probe.types().size()) {
                if (each.groupBy().contains(key.column())) {
                    return Optional.empty();
                }
                order.add(new SortKey(column, key.descending(), key.nullsFirst()));
            }
        }
        return Optional.of(order);
    }

    private List<Step> firstOfEach(Step.Probe probe, List<SortKey> order, long count) {
        List<Expr> columns = IntStream.range(0, probe.types().size())
                .<Expr>mapToObj(at -> new Ref(at, probe.types().get(at)))
                .toList();
        List<Integer> groups = Lists.concat(probe.keys(), List.of(columns.size()));
        return List.of(
                filter,
                new Step.Project(Lists.concat(columns, List.of(bucket))),
                new Step.Sort(
                        Lists.concat(probe.types(), List.of(Type.INTEGER)),
                        Lists.concat(Lists.map(groups, at -> new SortKey(at, false, false)), order),
                        Step.ALL),
                new Step.GroupLimit(groups, new Step.Limit(0, count)),
                new Step.Project(columns));
    }
}
