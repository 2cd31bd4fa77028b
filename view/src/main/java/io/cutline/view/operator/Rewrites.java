package io.cutline.view.operator;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the plans that views ask the engine to run, and turns plans into equal ones that are easier to maintain. */
final class Rewrites {
    private Rewrites() {}

    static List<Integer> positions(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    static List<Expr> refs(List<Type> types, List<Integer> columns) {
        return columns.stream()
                .<Expr>map(column -> new Expr.Ref(column, types.get(column)))
                .toList();
    }

    static AggregateCall countRows() {
        return new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
    }

    static Plan filtered(Plan plan, Expr condition) {
        if (plan instanceof Plan.Scan scan) {
            Expr both = Exprs.and(List.of(scan.filter(), Exprs.remap(condition, scan.output()::get)));
            return new Plan.Scan(scan.index(), scan.columns(), both, scan.output());
        }
        return condition.equals(Expr.TRUE) ? plan : new Plan.Filter(plan, condition);
    }

    /** The plan's rows whose key columns have the values of one of these rows. NULL matches NULL. */
    static Plan withKeys(Plan plan, List<Integer> columns, Collection<List<Object>> keys) {
        if (columns.isEmpty()) {
            return plan;
        }
        List<Type> types = columns.stream().map(plan.types()::get).toList();
        List<Integer> positions = positions(types.size());
        List<List<Expr>> rows = keys.stream()
                .map(key -> positions.stream()
                        .<Expr>map(i -> new Expr.Literal(types.get(i), key.get(i)))
                        .toList())
                .toList();
        List<Plan.Join.Key> on = positions.stream()
                .map(i -> new Plan.Join.Key(columns.get(i), i, true))
                .toList();
        return new Plan.Join(Plan.Join.Kind.SEMI, plan, new Plan.Values(types, rows), on, Expr.TRUE);
    }

    /** A semi or anti join of the right side to the left. */
    static Plan flipped(Plan.Join join, Plan.Join.Kind kind, Expr residual) {
        int left = join.left().types().size();
        int right = join.right().types().size();
        List<Plan.Join.Key> keys = join.keys().stream()
                .map(key -> new Plan.Join.Key(/* left= */ key.right(), /* right= */ key.left(), key.nullsMatch()))
                .toList();
        return new Plan.Join(
                kind,
                /* left= */ join.right(),
                /* right= */ join.left(),
                keys,
                Exprs.remap(residual, column -> column < left ? column + right : column - left));
    }

    static Plan withoutFull(Plan.Join join) {
        List<Type> right = join.right().types();
        List<Expr> padded = new ArrayList<>();
        join.left().types().forEach(type -> padded.add(new Expr.Literal(type, null)));
        padded.addAll(refs(right, positions(right.size())));
        return new Plan.UnionAll(List.of(
                new Plan.Join(Plan.Join.Kind.LEFT, join.left(), join.right(), join.keys(), join.residual()),
                new Plan.Project(flipped(join, Plan.Join.Kind.ANTI, join.residual()), padded)));
    }

    /** If all its calls are DISTINCT over the same values, one aggregate drops the repeats and a plain one follows. */
    static Plan.Aggregate withoutDistinct(Plan.Aggregate aggregate) {
        List<AggregateCall> calls = aggregate.calls();
        if (calls.isEmpty()
                || !calls.stream()
                        .allMatch(call -> call.distinct()
                                && call.filter() < 0
                                && call.args().equals(calls.getFirst().args()))) {
            return aggregate;
        }
        List<Integer> columns = new ArrayList<>(aggregate.groupBy());
        columns.addAll(calls.getFirst().args());
        Plan.Aggregate distinct = new Plan.Aggregate(aggregate.input(), columns, List.of());
        int keys = aggregate.groupBy().size();
        List<AggregateCall> plain = calls.stream()
                .map(call -> new AggregateCall(call.kind(), call.type(), List.of(keys), false, -1))
                .toList();
        return Measure.isRepeatable(distinct) ? new Plan.Aggregate(distinct, positions(keys), plain) : aggregate;
    }
}
