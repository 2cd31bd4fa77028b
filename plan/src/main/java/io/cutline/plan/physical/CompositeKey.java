package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A join on several columns, written as a join on one of them that tests the others. Where that one is nearly unique by itself,
 * its numbers find hardly more rows than all the columns would.
 *
 * @param plan has the table keyed by that one column, as no run fills it. So it is of use only if the table goes as numbers
 */
record CompositeKey(int table, PhysicalPlan plan, Pipeline pipeline) {
    private static final int MOST_TRIED = 4;

    /** Some ways to write the first such joins of a pipeline. */
    static Stream<CompositeKey> narrowings(PhysicalPlan plan, Pipeline pipeline) {
        List<Step> steps = pipeline.steps();
        return IntStream.range(0, steps.size())
                .boxed()
                .flatMap(at -> steps.get(at) instanceof Step.Probe probe
                                && canNarrow(probe, plan.tables().get(probe.table()))
                        ? IntStream.range(0, Math.min(MOST_TRIED, probe.keys().size()))
                                .mapToObj(key -> narrowed(plan, pipeline, at, key))
                        : Stream.empty())
                .limit(MOST_TRIED);
    }

    /** Its residual will meet pairs that differ in the other columns. */
    private static boolean canNarrow(Step.Probe probe, PhysicalPlan.Table table) {
        return probe.keys().size() > 1
                && !Exprs.canFail(probe.residual())
                && table.keys().stream().noneMatch(BuildKey::nullsMatch)
                && probe.keys().stream()
                        .map(probe.types()::get)
                        .allMatch(type -> type == Type.TEXT || type.storage() == Type.Storage.LONG);
    }

    private static CompositeKey narrowed(PhysicalPlan plan, Pipeline pipeline, int at, int kept) {
        var probe = (Step.Probe) pipeline.steps().get(at);
        PhysicalPlan.Table table = plan.tables().get(probe.table());
        int inputStart = probe.tableIsLeft() ? table.types().size() : 0;
        int tableStart = probe.tableIsLeft() ? 0 : probe.types().size();
        List<Expr> tests = new ArrayList<>(Exprs.conjuncts(probe.residual()));
        for (int key = 0; key < probe.keys().size(); key++) {
            int input = probe.keys().get(key);
            int own = table.keys().get(key).column();
            if (key != kept) {
                tests.add(Exprs.compare(
                        Op.EQ,
                        new Expr.Ref(inputStart + input, probe.types().get(input)),
                        new Expr.Ref(tableStart + own, table.types().get(own))));
            }
        }
        List<Step> steps = new ArrayList<>(pipeline.steps());
        steps.set(
                at,
                new Step.Probe(
                        probe.table(),
                        probe.tableIsLeft(),
                        probe.kind(),
                        probe.types(),
                        List.of(probe.keys().get(kept)),
                        Exprs.and(tests)));
        List<PhysicalPlan.Table> tables = new ArrayList<>(plan.tables());
        tables.set(
                probe.table(),
                new PhysicalPlan.Table(
                        table.pipeline(), table.types(), List.of(table.keys().get(kept)), table.expectedRows(), false));
        return new CompositeKey(
                probe.table(), new PhysicalPlan(tables, plan.answer()), new Pipeline(pipeline.source(), steps));
    }
}
