package io.cutline.join.strategy;

import io.cutline.join.plan.Plan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Guesses the sizes of a plan's parts from live counts of its scans.
 *
 * <p>No count of distinct keys is kept. A join is taken to be on a key of the smaller index, which it usually is.
 */
final class Estimates {
    private static final double SHARE_PASSING_FILTER = 0.5;

    private final Binding binding;
    private final Planner.Counts counts;
    private final IdentityHashMap<Plan.Scan, Estimate> scans = new IdentityHashMap<>();
    private final List<Estimate> shared = new ArrayList<>();

    Estimates(Binding binding, Planner.Counts counts) {
        this.binding = binding;
        this.counts = counts;
    }

    /** The live count of a scan, if a join has needed it. */
    Optional<Estimate> known(Plan.Scan scan) {
        return Optional.ofNullable(scans.get(scan));
    }

    /** Takes the shared plans of a {@link Plan.With}, in order. */
    void addShared(Plan plan) {
        shared.add(of(plan, List.of()));
    }

    Estimate of(Plan plan, List<Demand> demands) {
        return switch (plan) {
            case Plan.Scan scan -> scan(scan, demands);
            case Plan.Values values -> new Estimate(values.rows().size(), Double.MAX_VALUE);
            case Plan.Filter filter -> {
                Estimate input = of(filter.input(), demands);
                yield input.withRows(input.rows() * SHARE_PASSING_FILTER);
            }
            case Plan.Project project -> of(project.input(), Demand.through(project, demands));
            case Plan.Join join -> join(join, demands);
            case Plan.Aggregate aggregate when aggregate.groupBy().isEmpty() -> new Estimate(1, Double.MAX_VALUE);
            case Plan.Aggregate aggregate -> of(aggregate.input(), Demand.through(aggregate, demands));
            case Plan.Sort sort -> {
                Estimate input = of(sort.input(), List.of());
                yield input.withRows(Math.min(input.rows(), (double)
                        binding.bind(sort.offset(), sort.limit()).count()));
            }
            case Plan.GroupLimit limit -> of(limit.input(), Demand.through(limit, demands));
            case Plan.With with -> of(with.body(), demands);
            case Plan.Shared rows -> shared.get(rows.id());
            case Plan.UnionAll union ->
                union.inputs().stream()
                        .map(input -> of(input, demands))
                        .reduce((a, b) -> new Estimate(a.rows() + b.rows(), Math.max(a.documents(), b.documents())))
                        .orElseThrow();
        };
    }

    private Estimate scan(Plan.Scan scan, List<Demand> demands) {
        Estimate all = scans.computeIfAbsent(scan, _ -> counts.of(scan.index(), binding.bind(scan)));
        double rows = all.rows();
        for (Demand demand : demands) {
            rows *= Math.min(1, demand.driver().rows() / distinctKeys(all, demand.driver()));
        }
        return all.withRows(rows);
    }

    private Estimate join(Plan.Join join, List<Demand> demands) {
        Estimate left = of(join.left(), Demand.toLeft(join, demands));
        if (join.kind() == Plan.Join.Kind.ANTI) {
            return left;
        }
        Estimate right = of(join.right(), Demand.toRight(join, demands));
        double pairs = left.rows() * right.rows() / (join.keys().isEmpty() ? 1 : distinctKeys(left, right));
        double rows = switch (join.kind()) {
            case INNER -> pairs;
            case LEFT -> Math.max(left.rows(), pairs);
            case FULL -> Math.max(left.rows() + right.rows(), pairs);
            case SEMI, ANTI -> Math.min(left.rows(), pairs);
        };
        boolean leftIsLarger = join.kind() == Plan.Join.Kind.SEMI || left.documents() > right.documents();
        return (leftIsLarger ? left : right).withRows(rows);
    }

    private static double distinctKeys(Estimate one, Estimate other) {
        return Math.max(1, Math.min(one.documents(), other.documents()));
    }
}
