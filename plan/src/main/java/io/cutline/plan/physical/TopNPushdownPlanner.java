package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Chance;
import io.cutline.plan.logical.Plan;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Plans a {@link TopNPushdown} for each ORDER BY with a LIMIT over a join, if one is likely to pay. */
final class TopNPushdownPlanner {
    private final PhysicalPlanner planner;
    private final Estimates estimates;
    private final boolean alwaysBloom;
    /** What stands in the plan for the top-N pushdown that is being planned. */
    private final IdentityHashMap<Plan, Pipeline> standIns = new IdentityHashMap<>(1);

    /** @param alwaysBloom whether to send keys as a filter wherever that can be done, whatever it costs */
    TopNPushdownPlanner(PhysicalPlanner planner, Estimates estimates, boolean alwaysBloom) {
        this.planner = planner;
        this.estimates = estimates;
        this.alwaysBloom = alwaysBloom;
    }

    Optional<Pipeline> standingIn(Plan.Sort sort) {
        return Optional.ofNullable(standIns.get(sort));
    }

    /** A pipeline that gives the same rows as {@code whole}, which sorts {@code input} by {@code step}. */
    Pipeline improve(Plan input, Step.Sort step, Pipeline whole) {
        // Within a top-N pushdown, another would double the planning at each level.
        if (step.keep() == Step.ALL || !standIns.isEmpty()) {
            return whole;
        }
        return (step.keys().isEmpty() ? ofLargestScan(input) : ofFirstKey(input, step))
                .map(lineage ->
                        plan(lineage, new TopNPushdownCosts(input, lineage, step.keep(), estimates), step, whole))
                .orElse(whole);
    }

    /** A scan cannot stop early on text or on two values, so it must be one that would be read whole anyway. */
    private Optional<ColumnLineage> ofFirstKey(Plan input, Step.Sort step) {
        int first = step.keys().getFirst().column();
        boolean stopsEarly =
                step.types().get(first) != Type.TEXT && step.types().get(first) != Type.BOOLEAN;
        return throughJoins(input, first)
                .filter(lineage -> stopsEarly
                        || lineage.partners().stream()
                                .allMatch(partner -> rows(lineage.scan()) <= rows(partner.plan())));
    }

    /** Without an order any rows will do, and those of the largest side are the likeliest to find partners. */
    private Optional<ColumnLineage> ofLargestScan(Plan input) {
        return IntStream.range(0, input.types().size())
                .mapToObj(column -> throughJoins(input, column))
                .flatMap(Optional::stream)
                .max(Comparator.comparingDouble(lineage -> rows(lineage.scan())));
    }

    private static Optional<ColumnLineage> throughJoins(Plan input, int column) {
        return ColumnLineage.of(input, column)
                .filter(lineage -> !lineage.partners().isEmpty());
    }

    private double rows(Plan plan) {
        return estimates.of(plan, List.of()).rows();
    }

    private Pipeline plan(ColumnLineage lineage, TopNPushdownCosts costs, Step.Sort step, Pipeline whole) {
        List<TopNPushdown.Try> tries =
                (alwaysBloom || Chance.SIFTING.isForced()) && !costs.keys().isEmpty()
                        ? List.of(costs.bloomFiltered())
                        : costs.tries();
        if (tries.isEmpty()) {
            return whole;
        }
        Plan.Scan scan = lineage.scan();
        List<SortKey> leading = step.keys().stream()
                .map(key -> new SortKey(lineage.columns().get(key.column()), key.descending(), key.nullsFirst()))
                .takeWhile(key -> key.column() >= 0)
                .toList();
        long rows = tries.getFirst().rows();
        Pipeline best = planner.scan(scan, List.of()).then(new Step.Sort(scan.types(), leading, rows));
        int table = planner.addTable(best, scan.types(), List.of(), 0);

        Plan standIn =
                new Plan.Sort(scan, leading, new Expr.Literal(Type.BIGINT, null), new Expr.Literal(Type.BIGINT, rows));
        standIns.put(standIn, new Pipeline(new Pipeline.Replay(table)));
        Pipeline joined =
                planner.pipeline(lineage.rebuild().apply(standIn), List.of()).then(step);
        standIns.clear();

        List<TopNPushdown.Sketch> sketches =
                tries.stream().anyMatch(TopNPushdown.Try::bloomFiltered) ? sketches(scan, costs) : List.of();
        return new Pipeline(new TopNPushdown(table, tries, sketches, joined, whole));
    }

    private List<TopNPushdown.Sketch> sketches(Plan.Scan sorted, TopNPushdownCosts costs) {
        return costs.keys().stream()
                .map(keys -> new TopNPushdown.Sketch(
                        sorted.output().get(keys.output()),
                        planner.scan(keys.scan(), List.of()).then(new Step.Hash()),
                        (long) keys.rows(),
                        alwaysBloom ? 0 : costs.leastKeys(keys)))
                .toList();
    }
}
