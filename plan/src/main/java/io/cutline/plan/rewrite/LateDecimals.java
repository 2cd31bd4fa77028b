package io.cutline.plan.rewrite;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Makes numerics of stored decimals as late as it can. Until then they are bigints, which are joined, grouped, summed and sorted by
 * whatever does that fastest for a {@code long} field. A sum of bigints is a numeric, and so cannot overflow.
 *
 * @param plan gives some columns as their whole numbers of units
 * @param scales of those columns, by position
 */
record LateDecimals(Plan plan, Map<Integer, Integer> scales) {
    static Plan rewrite(Plan plan) {
        return of(plan).restored(_ -> true).plan;
    }

    private static LateDecimals of(Plan plan) {
        Effort.step();
        return switch (plan) {
            case Plan.Project project -> of(project.input()).project(project.columns());
            case Plan.Filter filter -> {
                LateDecimals input = of(filter.input());
                yield input.under(rows -> new Plan.Filter(rows, input.read(filter.condition())));
            }
            case Plan.Join join -> join(join, of(join.left()), of(join.right()));
            case Plan.Aggregate aggregate -> of(aggregate.input()).aggregate(aggregate);
            case Plan.Sort(var input, var keys, var offset, var limit) ->
                of(input).under(rows -> new Plan.Sort(rows, keys, offset, limit));
            case Plan.GroupLimit(var input, var groups, var keys, var offset, var limit) ->
                of(input).under(rows -> new Plan.GroupLimit(rows, groups, keys, offset, limit));
            case Plan.UnionAll union -> whole(new Plan.UnionAll(Lists.map(union.inputs(), LateDecimals::rewrite)));
            case Plan.Expand(var input, var calls) -> whole(new Plan.Expand(rewrite(input), calls));
            case Plan.Window(var input, var partition, var order, var calls, var cutoff) ->
                whole(new Plan.Window(rewrite(input), partition, order, calls, cutoff));
            case Plan.Recursive(var id, var seed, var step, var distinct) ->
                whole(new Plan.Recursive(id, rewrite(seed), rewrite(step), distinct));
            case Plan.Apply(var input, var reached, var values, var call) ->
                whole(new Plan.Apply(rewrite(input), reached, values, call));
            case Plan.Scan _, Plan.Values _, Plan.Shared _, Plan.WorkTable _, Plan.Held _, Plan.Given _, Plan.With _ ->
                whole(plan);
        };
    }

    private static LateDecimals whole(Plan plan) {
        return new LateDecimals(plan, Map.of());
    }

    private LateDecimals under(UnaryOperator<Plan> operator) {
        return new LateDecimals(operator.apply(plan), scales);
    }

    /** An expression over the numerics, as one over the plan. */
    private Expr read(Expr expr) {
        return scales.isEmpty() ? expr : Exprs.substitute(expr, values(plan.types(), scales, _ -> true));
    }

    private static List<Expr> values(List<Type> types, Map<Integer, Integer> scales, IntPredicate restores) {
        List<Expr> values = new ArrayList<>(ScanSite.refs(types, 0));
        scales.forEach((column, scale) -> {
            if (restores.test(column)) {
                values.set(column, Exprs.decimal(values.get(column), scale));
            }
        });
        return values;
    }

    /** With numerics in these columns. */
    private LateDecimals restored(IntPredicate columns) {
        Map<Integer, Integer> rest = new HashMap<>(scales);
        return rest.keySet().removeIf(columns::test)
                ? new LateDecimals(new Plan.Project(plan, values(plan.types(), scales, columns)), rest)
                : this;
    }

    private LateDecimals project(List<Expr> columns) {
        List<Expr> inputs = scales.isEmpty() ? List.of() : values(plan.types(), scales, _ -> true);
        List<Expr> values = new ArrayList<>();
        Map<Integer, Integer> kept = new HashMap<>();
        for (Expr column : columns) {
            Expr value = scales.isEmpty() ? column : Exprs.substitute(column, inputs);
            OptionalInt scale = Exprs.scaleOf(value);
            scale.ifPresent(its -> kept.put(values.size(), its));
            values.add(scale.isPresent() ? ((Expr.Call) value).arg(0) : value);
        }
        return new LateDecimals(new Plan.Project(plan, values), kept);
    }

    private static LateDecimals join(Plan.Join join, LateDecimals left, LateDecimals right) {
        if (left.scales.isEmpty() && right.scales.isEmpty()) {
            return whole(new Plan.Join(join.kind(), left.plan, right.plan, join.keys(), join.residual()));
        }
        List<Type> leftTypes = left.plan.types();
        List<Type> rightTypes = right.plan.types();
        for (Plan.Join.Key key : join.keys()) {
            if (!Objects.equals(left.scales.get(key.left()), right.scales.get(key.right()))
                    || leftTypes.get(key.left()) != rightTypes.get(key.right())) {
                return join(
                        join,
                        left.restored(Lists.map(join.keys(), Plan.Join.Key::left)::contains),
                        right.restored(Lists.map(join.keys(), Plan.Join.Key::right)::contains));
            }
        }
        Map<Integer, Integer> both = new HashMap<>(left.scales);
        right.scales.forEach((column, scale) -> both.put(leftTypes.size() + column, scale));
        Expr residual = Exprs.substitute(join.residual(), values(Lists.concat(leftTypes, rightTypes), both, _ -> true));
        boolean onlyLeft = join.kind() == Plan.Join.Kind.SEMI || join.kind() == Plan.Join.Kind.ANTI;
        return new LateDecimals(
                new Plan.Join(join.kind(), left.plan, right.plan, join.keys(), residual),
                onlyLeft ? left.scales : both);
    }

    /** A call that needs the numerics is given copies, so that the others keep their units. */
    private LateDecimals aggregate(Plan.Aggregate aggregate) {
        if (scales.isEmpty()) {
            return whole(new Plan.Aggregate(plan, aggregate.groupBy(), aggregate.calls()));
        }
        List<Type> types = plan.types();
        Map<Integer, Integer> kept = new HashMap<>();
        List<Integer> sources = new ArrayList<>(aggregate.groupBy());
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            int column = call.args().isEmpty() ? -1 : call.args().getFirst();
            boolean givesUnits = scales.containsKey(column)
                    && switch (call.kind()) {
                        case SUM, MIN, MAX, ANY_VALUE -> true;
                        default -> false;
                    };
            sources.add(givesUnits ? column : -1);
            if (givesUnits) {
                Type type = call.kind() == AggregateCall.Kind.SUM ? Type.NUMERIC : types.get(column);
                calls.add(new AggregateCall(call.kind(), type, call.args(), call.distinct(), call.filter()));
            } else {
                calls.add(
                        call.kind() == AggregateCall.Kind.COUNT
                                ? call
                                : call.moved(arg -> scales.containsKey(arg) ? types.size() + arg : arg));
            }
        }
        for (int column = 0; column < sources.size(); column++) {
            if (scales.containsKey(sources.get(column))) {
                kept.put(column, scales.get(sources.get(column)));
            }
        }
        Plan both = new Plan.Project(plan, Lists.concat(ScanSite.refs(types, 0), values(types, scales, _ -> true)));
        return new LateDecimals(new Plan.Aggregate(both, aggregate.groupBy(), calls), kept);
    }
}
