package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.Step;
import io.cutline.shard.join.Totaller;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * A partial aggregate that a join index can compute as it scans: counts, and sums and means of integers, by at most one column.
 *
 * @param summedAt for each call, its position among the request's summed columns, or -1 if it counts rows
 */
public record ScanAggregate(Step.Aggregate step, Totaller.Request request, List<Integer> summedAt) {
    /** @param before the steps between the scan and the aggregate */
    public static Optional<ScanAggregate> of(List<Step> before, Step.Aggregate step) {
        OptionalInt groupBy = step.groupBy().isEmpty()
                ? OptionalInt.empty()
                : OptionalInt.of(sourceOf(step.groupBy().getFirst(), before));
        if (step.phase() != Step.Aggregate.Phase.PARTIAL
                || step.groupBy().size() > 1
                || groupBy.orElse(0) < 0
                || !Lists.all(before, ScanAggregate::keepsEveryRow)
                || !Lists.all(step.calls(), call -> isTotal(call, step.types()))) {
            return Optional.empty();
        }
        List<Integer> summed = new ArrayList<>();
        List<Integer> summedAt = new ArrayList<>();
        for (AggregateCall call : step.calls()) {
            Integer source = call.args().isEmpty() ? null : sourceOf(call.args().getFirst(), before);
            if (source != null && !summed.contains(source)) {
                summed.add(source);
            }
            summedAt.add(summed.indexOf(source));
        }
        return summed.contains(-1)
                ? Optional.empty()
                : Optional.of(new ScanAggregate(step, new Totaller.Request(groupBy, summed), summedAt));
    }

    private static boolean keepsEveryRow(Step step) {
        return step instanceof Step.Project project && !Lists.any(project.columns(), Exprs::canFail);
    }

    private static boolean isTotal(AggregateCall call, List<Type> types) {
        return NumberedJoin.isTotal(call)
                && Lists.all(call.args(), column -> types.get(column).isInteger());
    }

    /** The scan's column that this one copies, or -1. */
    private static int sourceOf(int output, List<Step> steps) {
        int column = output;
        for (Step step : steps.reversed()) {
            column = column >= 0
                            && step instanceof Step.Project project
                            && Exprs.withoutWidening(project.columns().get(column)) instanceof Expr.Ref ref
                    ? ref.index()
                    : -1;
        }
        return column;
    }

    /** Whether the first call is what {@link Totaller#total} leaves groups out by. */
    boolean ranksByFirstCall() {
        return request.summed().isEmpty() || step.calls().getFirst().kind() == AggregateCall.Kind.SUM;
    }

    /** What the step would give for the rows of these totals. A sum's state is its count, its low word and how often that has wrapped. */
    Batch states(Batch totals) {
        int rows = step.groupBy().size();
        List<Vector> columns = new ArrayList<>(totals.columns().subList(0, rows));
        for (int call = 0; call < summedAt.size(); call++) {
            int count = summedAt.get(call) < 0 ? rows : rows + 1 + 2 * summedAt.get(call);
            columns.add(totals.column(count));
            if (step.calls().get(call).kind() != AggregateCall.Kind.COUNT) {
                columns.add(totals.column(count + 1));
                columns.add(new LongVector(Type.BIGINT, new long[totals.rows()], null));
            }
        }
        return new Batch(totals.rows(), columns);
    }
}
