package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.operator.RowCollector;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Replanner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * The uncorrelated scalar subqueries of one query. Each runs when planning first meets its value, which is then a constant
 * like any other: shards filter by it, and samples show how selective it is. For the query's own thread.
 */
final class Subqueries {
    private final Engine.Query query;
    private final Plan plan;
    private final Scans scans;
    private final Memory memory;
    private final Function<PhysicalPlan, PipelineRunner> runners;
    private final Map<Integer, Function<Expr.Subresult, Expr>> results = new HashMap<>();
    private final Map<Integer, PhysicalPlan> strategies = new ConcurrentSkipListMap<>();
    private Optional<Replanner> replanner = Optional.empty();

    /** @param plan the query's own, or that of one of its routines */
    Subqueries(
            Engine.Query query, Plan plan, Scans scans, Memory memory, Function<PhysicalPlan, PipelineRunner> runners) {
        this.query = query;
        this.plan = plan;
        this.scans = scans;
        this.memory = memory;
        this.runners = runners;
    }

    /** The lines of EXPLAIN for a query's subqueries, none of which it runs. */
    static List<String> forecast(Engine.Query query, Scans scans) {
        Lines lines = new Lines();
        List<Plan> plans = plansOf(query.plan());
        for (int number = 0; number < plans.size(); number++) {
            PhysicalPlan physicalPlan = scans.plan(plans.get(number), unknown -> unknown);
            addLines(lines, number, new Explanation(physicalPlan, query, scans, Optional.empty()));
        }
        return lines.toList();
    }

    void setOuterRow(Function<Expr.Subresult, Expr> values) {
        results.put(Plan.Apply.OUTER_ROW, values);
    }

    /** The physical plan for the query itself. */
    PhysicalPlan plan() {
        replanner = Optional.of(scans.planner(plan, this::value, true));
        return replanner.get().current();
    }

    /** Empty if the query came with its physical plan. */
    Optional<Replanner> replanner() {
        return replanner;
    }

    private Expr value(Expr.Subresult wanted) {
        if (!results.containsKey(wanted.subquery())) {
            results.put(wanted.subquery(), run(wanted.subquery()));
        }
        return results.get(wanted.subquery()).apply(wanted);
    }

    private Function<Expr.Subresult, Expr> run(int number) {
        Replanner planner = scans.planner(plansOf(plan).get(number), this::value, false);
        try {
            RowCollector rows = new RowCollector(memory);
            PipelineRunner.runPart(
                    planner,
                    physicalPlan -> {
                        strategies.put(number, physicalPlan);
                        return runners.apply(physicalPlan);
                    },
                    rows);
            Batch row = rows.batches().getFirst();
            return wanted ->
                    new Expr.Literal(wanted.type(), row.column(wanted.column()).get(0));
        } catch (CutlineException e) {
            if (!e.code().isAboutValues()) {
                throw e;
            }
            // The query fails only if some row needs the value.
            return wanted -> Exprs.raising(e, wanted.type());
        }
    }

    List<String> analysis() {
        Lines lines = new Lines();
        strategies.forEach((number, physicalPlan) ->
                addLines(lines, number, new Explanation(physicalPlan, query, scans, Optional.of(scans.reports()))));
        return lines.toList();
    }

    private static void addLines(Lines lines, int number, Explanation explanation) {
        lines.add("Subquery " + (number + 1) + ", which runs first:");
        explanation.lines().forEach(line -> lines.add("    " + line));
    }

    private static List<Plan> plansOf(Plan plan) {
        return plan instanceof Plan.With with ? with.subqueries() : List.of();
    }
}
