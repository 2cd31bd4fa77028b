package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.logical.Plan;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Plans a {@link Shortlist} for each ORDER BY with a LIMIT over a join, if one is likely to pay. */
final class Shortlisting {
    private final Planner planner;
    private final Estimates estimates;
    private final boolean alwaysSift;
    /** What stands in the plan for the shortlist that is being planned. */
    private final IdentityHashMap<Plan, Flow> standIns = new IdentityHashMap<>(1);

    /** @param alwaysSift whether to send keys as a filter wherever that can be done, whatever it costs */
    Shortlisting(Planner planner, Estimates estimates, boolean alwaysSift) {
        this.planner = planner;
        this.estimates = estimates;
        this.alwaysSift = alwaysSift;
    }

    Optional<Flow> standingIn(Plan.Sort sort) {
        return Optional.ofNullable(standIns.get(sort));
    }

    /** A flow that gives the same rows as {@code whole}, which sorts {@code input} by {@code step}. */
    Flow improve(Plan input, Step.Sort step, Flow whole) {
        // Within a shortlist, another would double the planning at each level.
        if (step.keep() == Step.ALL || !standIns.isEmpty()) {
            return whole;
        }
        return (step.keys().isEmpty() ? ofLargestScan(input) : ofFirstKey(input, step))
                .map(lineage -> plan(lineage, new ShortlistCosts(input, lineage, step.keep(), estimates), step, whole))
                .orElse(whole);
    }

    /** A scan cannot stop early on text or on two values, so it must be one that would be read whole anyway. */
    private Optional<Lineage> ofFirstKey(Plan input, Step.Sort step) {
        int first = step.keys().getFirst().column();
        boolean stopsEarly =
                step.types().get(first) != Type.TEXT && step.types().get(first) != Type.BOOLEAN;
        return throughJoins(input, first)
                .filter(lineage -> stopsEarly
                        || lineage.partners().stream()
                                .allMatch(partner -> rows(lineage.scan()) <= rows(partner.plan())));
    }

    /** Without an order any rows will do, and those of the largest side are the likeliest to find partners. */
    private Optional<Lineage> ofLargestScan(Plan input) {
        return IntStream.range(0, input.types().size())
                .mapToObj(column -> throughJoins(input, column))
                .flatMap(Optional::stream)
                .max(Comparator.comparingDouble(lineage -> rows(lineage.scan())));
    }

    private static Optional<Lineage> throughJoins(Plan input, int column) {
        return Lineage.of(input, column).filter(lineage -> !lineage.partners().isEmpty());
    }

    private double rows(Plan plan) {
        return estimates.of(plan, List.of()).rows();
    }

    private Flow plan(Lineage lineage, ShortlistCosts costs, Step.Sort step, Flow whole) {
        List<Shortlist.Try> tries = alwaysSift && !costs.keys().isEmpty() ? List.of(costs.sifted()) : costs.tries();
        if (tries.isEmpty()) {
            return whole;
        }
        Plan.Scan scan = lineage.scan();
        List<SortKey> leading = step.keys().stream()
                .map(key -> new SortKey(lineage.columns().get(key.column()), key.descending(), key.nullsFirst()))
                .takeWhile(key -> key.column() >= 0)
                .toList();
        long rows = tries.getFirst().rows();
        Flow best = planner.flow(scan, List.of()).then(new Step.Sort(scan.types(), leading, rows));
        int table = planner.addTable(best, scan.types(), List.of(), 0);

        Plan standIn =
                new Plan.Sort(scan, leading, new Expr.Literal(Type.BIGINT, null), new Expr.Literal(Type.BIGINT, rows));
        standIns.put(standIn, new Flow(new Flow.Replay(table)));
        Flow joined = planner.flow(lineage.rebuild().apply(standIn), List.of()).then(step);
        standIns.clear();

        List<Shortlist.Sketch> sketches =
                tries.stream().anyMatch(Shortlist.Try::sifted) ? sketches(scan, costs) : List.of();
        return new Flow(new Shortlist(table, tries, sketches, joined, whole));
    }

    private List<Shortlist.Sketch> sketches(Plan.Scan sorted, ShortlistCosts costs) {
        return costs.keys().stream()
                .map(keys -> new Shortlist.Sketch(
                        sorted.output().get(keys.output()),
                        planner.flow(keys.scan(), List.of()).then(new Step.Hash()),
                        (long) keys.rows(),
                        alwaysSift ? 0 : costs.leastKeys(keys)))
                .toList();
    }
}
