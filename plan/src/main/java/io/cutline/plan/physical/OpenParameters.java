package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the statements that can be planned with their parameters left open, and fills those in for a run. A scan's filter stays open until
 * the scan is sent, so most plans are run as they were kept.
 */
public final class OpenParameters {
    private OpenParameters() {}

    /** Whether its value can differ between runs. */
    static boolean areIn(Expr expr) {
        return Exprs.anyMatch(
                expr, node -> node instanceof Expr.Param || (node instanceof Expr.Call call && call.op() == Op.NOW));
    }

    /** A statement's scans. Empty if the planner would need some parameter's value, as that of a LIMIT, or a subquery's. */
    public static Optional<List<Plan.Scan>> scansOf(Plan plan) {
        List<Plan.Scan> scans = new ArrayList<>();
        return gather(plan, scans) ? Optional.of(scans) : Optional.empty();
    }

    private static boolean gather(Plan plan, List<Plan.Scan> scans) {
        Effort.step();
        return switch (plan) {
            case Plan.Scan scan -> scans.add(scan) && !readsClock(scan.filter());
            case Plan.Filter filter -> !mayDropAll(filter.condition()) && gather(filter.input(), scans);
            case Plan.Project project -> gather(project.input(), scans);
            case Plan.Join join -> gather(join.left(), scans) && gather(join.right(), scans);
            case Plan.Aggregate aggregate -> gather(aggregate.input(), scans);
            case Plan.Sort sort -> !areIn(sort.offset()) && !areIn(sort.limit()) && gather(sort.input(), scans);
            case Plan.GroupLimit limit ->
                !areIn(limit.offset()) && !areIn(limit.limit()) && gather(limit.input(), scans);
            case Plan.Window window ->
                window.cutoff().filter(cutoff -> areIn(cutoff.most())).isEmpty() && gather(window.input(), scans);
            case Plan.UnionAll union -> union.inputs().stream().allMatch(input -> gather(input, scans));
            case Plan.With with ->
                with.subqueries().isEmpty()
                        && with.routines().isEmpty()
                        && with.shared().stream().allMatch(shared -> gather(shared, scans))
                        && gather(with.body(), scans);
            case Plan.Shared _ -> true;
            default -> false;
        };
    }

    /** Whether the parameters alone may make it false, as in {@code WHERE 0 = 1}. Its input then need not run. */
    private static boolean mayDropAll(Expr condition) {
        return Exprs.conjuncts(condition).stream().anyMatch(conjunct -> areIn(conjunct) && Terms.isConstant(conjunct));
    }

    /** A task of a divided join fills in its scans itself, and has the parameters but another clock. */
    private static boolean readsClock(Expr filter) {
        return Exprs.anyMatch(filter, node -> node instanceof Expr.Call call && call.op() == Op.NOW);
    }

    /** The plan with the parameters of its steps filled in. */
    static PhysicalPlan completeSteps(PhysicalPlan plan, Binding binding) {
        return new PhysicalPlan(
                Lists.map(
                        plan.tables(),
                        table -> new PhysicalPlan.Table(
                                complete(table.pipeline(), binding),
                                table.types(),
                                table.keys(),
                                table.expectedRows(),
                                table.concise())),
                complete(plan.answer(), binding));
    }

    private static Pipeline complete(Pipeline pipeline, Binding binding) {
        Pipeline.Source source = switch (pipeline.source()) {
            case Pipeline.Union union ->
                new Pipeline.Union(Lists.map(union.inputs(), input -> complete(input, binding)));
            case TopNPushdown top ->
                new TopNPushdown(
                        top.table(),
                        top.tries(),
                        top.sketches(),
                        complete(top.joined(), binding),
                        complete(top.whole(), binding));
            default -> pipeline.source();
        };
        return new Pipeline(source, Lists.map(pipeline.steps(), step -> step.mapping(binding::complete)));
    }
}
