package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.JoinTable;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.physical.Inequality;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Dynamic filters for joins on inequalities. A row of a scan can match only if its value lies in the range of some row of the
 * table, so the scan is given the union of those ranges, and shards skip the rest. The join still tests every pair.
 */
final class RangeFilters {
    /** More ranges are joined across their smallest gaps. */
    private static final Knob MOST_RANGES = new Knob("range_filters.most_ranges", 2048, 1);

    private static final int BYTES_PER_ROW = 64;
    private static final int BYTES_PER_RANGE = 512;

    private RangeFilters() {}

    /** The scan, without some rows that the steps' joins would drop. The conditions stay charged to {@code held}. */
    static ScanSpec addTo(ScanSpec spec, List<Step> steps, Context context, Memory held) {
        if (!hasConditions(steps)) {
            return spec;
        }
        List<Expr> conditions = new ArrayList<>();
        // For each column so far, the scan's that it copies, if any.
        List<Optional<Ref>> sources = Lists.map(
                spec.output(),
                column -> Optional.of(new Ref(column, spec.columns().get(column).type())));
        for (Step step : steps) {
            List<Optional<Ref>> before = sources;
            if (step instanceof Step.Project project) {
                sources = Lists.map(project.columns(), column -> source(column, before));
            } else if (step instanceof Step.Probe probe) {
                BuildSide side = context.tables().apply(probe.table());
                if (!probe.keepsUnmatchedInput() && side instanceof JoinTable table) {
                    Inequality.of(probe, table.width()).stream()
                            .collect(Collectors.groupingBy(
                                    each -> source(each.input(), before), LinkedHashMap::new, Collectors.toList()))
                            .forEach((source, bounds) -> source.filter(
                                            column -> column.type().storage() != Type.Storage.OBJECT)
                                    .flatMap(column -> condition(column, bounds, table.rows(), context, held))
                                    .ifPresent(conditions::add));
                }
                if (probe.tracksTable()) {
                    break;
                }
                List<Optional<Ref>> others = Collections.nCopies(probe.pairs() ? side.width() : 0, Optional.empty());
                sources = probe.tableIsLeft() ? Lists.concat(others, before) : Lists.concat(before, others);
            } else if (step instanceof Step.Filter filter) {
                bound(filter.condition(), before).ifPresent(conditions::add);
            } else {
                break;
            }
        }
        return conditions.isEmpty()
                ? spec
                : spec.withFilter(Exprs.and(Lists.concat(List.of(spec.filter()), conditions)));
    }

    private static boolean hasConditions(List<Step> steps) {
        for (Step step : steps) {
            if (step instanceof Step.Filter
                    || (step instanceof Step.Probe probe && !probe.residual().equals(Expr.TRUE))) {
                return true;
            }
        }
        return false;
    }

    /** The filter of {@link BoundBuckets}, over the scan's columns. */
    private static Optional<Expr> bound(Expr condition, List<Optional<Ref>> sources) {
        return Terms.isInequality(condition)
                        && condition instanceof Expr.Call call
                        && call.arg(1) instanceof Expr.Literal
                ? source(call.arg(0), sources)
                        .map(column -> Exprs.compare(
                                call.op(),
                                column.type() == call.arg(1).type()
                                        ? column
                                        : Exprs.call(Op.CAST, call.arg(1).type(), column),
                                call.arg(1)))
                : Optional.empty();
    }

    private static Optional<Ref> source(Expr value, List<Optional<Ref>> sources) {
        return Exprs.withoutWidening(value) instanceof Ref ref ? sources.get(ref.index()) : Optional.empty();
    }

    /** Empty if there is no room to work it out, or a bound overflows, which is for the join to find. */
    private static Optional<Expr> condition(
            Ref column, List<Inequality> bounds, Batch table, Context context, Memory held) {
        try (Memory working = context.memory().part()) {
            if (!working.trySet((long) BYTES_PER_ROW * table.rows())) {
                return Optional.empty();
            }
            long[] lows = new long[table.rows()];
            long[] highs = new long[table.rows()];
            Arrays.fill(lows, Long.MIN_VALUE);
            Arrays.fill(highs, Long.MAX_VALUE);
            for (Inequality bound : bounds) {
                narrow(
                        lows,
                        highs,
                        Evaluator.compile(bound.table()).evaluate(table, context.account(working)),
                        bound.tableIsLower());
            }
            List<Range> ranges = union(lows, highs, context);
            held.add((long) BYTES_PER_RANGE * ranges.size());
            return Optional.of(Exprs.or(Lists.map(ranges, range -> range.holds(column))));
        } catch (CutlineException e) {
            if (!e.code().isAboutValues()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static void narrow(long[] lows, long[] highs, Vector bounds, boolean fromBelow) {
        long[] keys = AbbreviatedKeys.of(bounds);
        for (int row = 0; row < keys.length; row++) {
            if (bounds.isNull(row)) {
                lows[row] = Long.MAX_VALUE;
                highs[row] = Long.MIN_VALUE;
            } else if (fromBelow) {
                lows[row] = Math.max(lows[row], keys[row]);
            } else {
                highs[row] = Math.min(highs[row], keys[row]);
            }
        }
    }

    /** Rising ranges that cover all of these. */
    private static List<Range> union(long[] lows, long[] highs, Context context) {
        int[] rows = IntStream.range(0, lows.length).toArray();
        AbbreviatedKeys.sort(lows, rows, context.checkpoint());
        long[] ends = new long[lows.length];
        int count = 0;
        for (int i = 0; i < rows.length; i++) {
            long high = highs[rows[i]];
            if (lows[i] <= high && count > 0 && lows[i] <= ends[count - 1]) {
                ends[count - 1] = Math.max(ends[count - 1], high);
            } else if (lows[i] <= high) {
                lows[count] = lows[i];
                ends[count++] = high;
            }
        }
        IntToDoubleFunction gapBefore = at -> (double) lows[at] - (double) ends[at - 1];
        double closed = count <= MOST_RANGES.value()
                ? -1
                : IntStream.range(1, count).mapToDouble(gapBefore).sorted().toArray()[count - 1 - MOST_RANGES.value()];
        List<Range> ranges = new ArrayList<>();
        for (int at = 0; at < count; at++) {
            boolean joins = at > 0 && gapBefore.applyAsDouble(at) <= closed;
            ranges.add(new Range(joins ? ranges.removeLast().low : lows[at], ends[at]));
        }
        return ranges;
    }

    /** Of {@link AbbreviatedKeys}, with both ends. */
    private record Range(long low, long high) {
        Expr holds(Ref column) {
            // The bounds may be wider than the column.
            Expr value = column.type() == Type.INTEGER ? Exprs.call(Op.CAST, Type.BIGINT, column) : column;
            return Exprs.and(List.of(
                    low == Long.MIN_VALUE ? Expr.TRUE : Exprs.compare(Op.GE, value, literal(value.type(), low)),
                    high == Long.MAX_VALUE ? Expr.TRUE : Exprs.compare(Op.LE, value, literal(value.type(), high))));
        }

        private static Expr literal(Type type, long key) {
            return new Expr.Literal(AbbreviatedKeys.valuesOf(type, key));
        }
    }
}
