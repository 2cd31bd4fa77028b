package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Chooses the build side of each join, and plans each nest of inner joins in the order that {@link JoinOrder} finds for it. */
final class JoinOrderPlanner {
    /**
     * The estimates for the sides of a join, and which is to be the build side.
     *
     * @param basis the plans that the build side's estimate rests on
     */
    record Sides(Estimate left, Estimate right, boolean leftBuilds, List<Plan> basis) {}

    private final PhysicalPlanner planner;
    private final Estimates estimates;
    private final boolean forced;
    /** The joins that {@link JoinOrder} has made. */
    private final IdentityHashMap<Plan.Join, Sides> ordered = new IdentityHashMap<>(4);

    /** @param forced as in {@link JoinOrder} */
    JoinOrderPlanner(PhysicalPlanner planner, Estimates estimates, boolean forced) {
        this.planner = planner;
        this.estimates = estimates;
        this.forced = forced;
    }

    /** Whether it is the top of a nest that is still to be ordered. */
    boolean isUnordered(Plan.Join join) {
        return JoinNest.hasSeveralJoins(join) && !ordered.containsKey(join);
    }

    /** Whether {@link StarJoin} may overrule the order, which has priced a side that is itself joined or filtered by keys. */
    boolean mayLookUp(Plan.Join join, Plan dimension, List<DynamicFilter> onDimension) {
        return !ordered.containsKey(join) || (onDimension.isEmpty() && JoinOrder.isScan(dimension));
    }

    Pipeline pipeline(Plan.Join join, List<DynamicFilter> dynamicFilters) {
        JoinNest nest = new JoinNest(join);
        JoinOrder order = new JoinOrder(nest, new JoinGraph(nest, dynamicFilters, estimates), estimates, forced);
        List<DynamicFilter> reducing = new ArrayList<>();
        for (JoinOrder.Reduction reduction : order.reductions()) {
            reducing.add(keysAlone(nest, reduction, reducing));
        }
        JoinNest.Part whole = assemble(nest, order, order.tree(), 0);
        List<DynamicFilter> all = Lists.concat(
                Lists.map(dynamicFilters, filter -> filter.on(nest.variableFor(filter.column()))), reducing);
        Pipeline joined = planner.pipeline(
                whole.plan(),
                Lists.map(all, filter -> filter.on(whole.variables().indexOf(filter.column()))));
        return nest.projection(whole)
                .map(columns -> joined.then(new Step.Project(columns)))
                .orElse(joined);
    }

    /** Adds a table of one input's distinct keys, which is never joined. The dynamic filters here are on the nest's variables. */
    private DynamicFilter keysAlone(JoinNest nest, JoinOrder.Reduction reduction, List<DynamicFilter> earlier) {
        JoinNest.Variable source = nest.variable(reduction.variable());
        JoinNest.Part input = nest.part(source.input());
        List<DynamicFilter> filters = new ArrayList<>();
        for (DynamicFilter filter : earlier) {
            nest.columnEqualTo(filter.column(), input).ifPresent(column -> filters.add(filter.on(column)));
        }
        int column = input.variables().indexOf(reduction.variable());
        List<Type> types = List.of(source.value().type());
        Pipeline keys = planner.pipeline(input.plan(), filters)
                .then(new Step.Project(List.of(new Expr.Ref(column, types.getFirst()))));
        Estimate size = estimates.of(input.plan(), filters);
        JoinNest.Equal equal = nest.equalityOf(reduction.variable()).orElseThrow();
        int table = planner.addTable(
                PhysicalPlanner.distinct(keys, types),
                types,
                List.of(new BuildKey(0, equal.nullsMatch())),
                size.rows());
        return new DynamicFilter(equal.variables().getFirst(), table, 0, size, input.plan(), column);
    }

    /** The sides stay in their written order where they can, so that the columns seldom need to be moved. */
    private JoinNest.Part assemble(JoinNest nest, JoinOrder order, JoinOrder.Tree tree, long earlier) {
        if (tree.isLeaf()) {
            return nest.part(Long.numberOfTrailingZeros(tree.inputs()));
        }
        JoinNest.Part build = assemble(nest, order, tree.build(), earlier);
        JoinNest.Part probe = assemble(nest, order, tree.probe(), earlier | build.inputs());
        boolean leftBuilds = (Long.lowestOneBit(tree.inputs()) & build.inputs()) != 0;
        JoinNest.Part left = leftBuilds ? build : probe;
        JoinNest.Part right = leftBuilds ? probe : build;
        JoinNest.Part both = nest.join(left, right);
        ordered.put(
                (Plan.Join) both.plan(),
                new Sides(
                        estimates.largest(nest, left.inputs()).withRows(order.rows(left.inputs(), earlier)),
                        estimates.largest(nest, right.inputs()).withRows(order.rows(right.inputs(), earlier)),
                        leftBuilds,
                        order.basis(build.inputs(), earlier)));
        return both;
    }

    Sides sides(Plan.Join join, List<DynamicFilter> onLeft, List<DynamicFilter> onRight) {
        if (ordered.containsKey(join)) {
            return ordered.get(join);
        }
        Estimate left = estimates.of(join.left(), onLeft);
        Estimate right = estimates.of(join.right(), onRight);
        boolean onText = Math.min(left.rows(), right.rows()) > Costs.MANY_TEXT_KEYS
                && join.keys().size() == 1
                && join.left().types().get(join.keys().getFirst().left()) == Type.TEXT;
        boolean leftBuilds = !join.isGate()
                && Costs.ofTable(left.rows(), onText, left.documents() > right.documents())
                        < Costs.ofTable(right.rows(), onText, right.documents() > left.documents());
        return new Sides(left, right, leftBuilds, List.of(leftBuilds ? join.left() : join.right()));
    }
}
