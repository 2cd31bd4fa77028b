package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Guesses the sizes of a plan's parts from live counts of its scans.
 *
 * <p>No count of distinct keys is kept, and one is sampled only to choose an order of joins. A join is taken to be on a key of the smaller index, which it usually is.
 */
final class Estimates {
    private static final double SHARE_PASSING_FILTER = 0.5;

    /** A guess that errs the cheaper way: a row costs about this much less to aggregate in place than to send as a table. */
    private static final double GROUPS_PER_ROW = 1.0 / 16;

    private static final int SAMPLED_VALUES = 4096;
    private static final int LEAST_EQUAL_PAIRS = 20;

    private final Binding binding;
    private final PhysicalPlanner.Counts counts;
    private final IdentityHashMap<Plan.Scan, Estimate> scans = new IdentityHashMap<>();
    private final List<Estimate> shared = new ArrayList<>();
    private final Map<List<String>, Double> values = new HashMap<>();

    Estimates(Binding binding, PhysicalPlanner.Counts counts) {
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

    Estimate of(Plan plan, List<DynamicFilter> dynamicFilters) {
        Effort.step();
        return switch (plan) {
            case Plan.Scan scan -> scan(scan, dynamicFilters);
            case Plan.Values values -> new Estimate(values.rows().size(), Double.MAX_VALUE);
            case Plan.Filter filter -> {
                Estimate input = of(filter.input(), dynamicFilters);
                yield input.withRows(input.rows() * SHARE_PASSING_FILTER);
            }
            case Plan.Project project -> of(project.input(), DynamicFilter.through(project, dynamicFilters));
            case Plan.Join join -> join(join, dynamicFilters);
            case Plan.Aggregate aggregate when aggregate.groupBy().isEmpty() -> new Estimate(1, Double.MAX_VALUE);
            case Plan.Aggregate aggregate -> {
                Estimate input = of(aggregate.input(), DynamicFilter.through(aggregate, dynamicFilters));
                yield input.withRows(input.rows() * GROUPS_PER_ROW);
            }
            case Plan.Sort sort -> {
                Estimate input = of(sort.input(), List.of());
                yield input.withRows(Math.min(input.rows(), (double)
                        binding.bind(sort.offset(), sort.limit()).count()));
            }
            case Plan.GroupLimit limit -> of(limit.input(), DynamicFilter.through(limit, dynamicFilters));
            case Plan.With with -> of(with.body(), dynamicFilters);
            case Plan.Shared rows -> shared.get(rows.id());
            case Plan.UnionAll union ->
                union.inputs().stream()
                        .map(input -> of(input, dynamicFilters))
                        .reduce((a, b) -> new Estimate(a.rows() + b.rows(), Math.max(a.documents(), b.documents())))
                        .orElseThrow();
        };
    }

    /** About how many distinct values a column has in its index. */
    double values(Plan plan, int column) {
        double documents = Math.max(1, of(plan, List.of()).documents());
        return Lineage.of(plan, column)
                .map(lineage -> {
                    Plan.Scan scan = lineage.scan();
                    Column source = scan.columns()
                            .get(scan.output().get(lineage.columns().get(column)));
                    double sampled = values.computeIfAbsent(
                            List.of(scan.index(), source.name()),
                            _ -> distinct(counts.someValues(scan.index(), source, SAMPLED_VALUES)));
                    return Math.min(sampled, documents);
                })
                .orElse(documents);
    }

    /**
     * From the chance that a value of a sample's first half equals one of its second. Neighbours are not compared, since
     * the documents of one key are often written together. Infinite if there are too many to tell.
     */
    private static double distinct(Vector sample) {
        int half = sample.size() / 2;
        Map<Object, Integer> earlier = new HashMap<>();
        for (int row = 0; row < half; row++) {
            earlier.merge(sample.get(row), 1, Integer::sum);
        }
        long equal = 0;
        for (int row = half; row < sample.size(); row++) {
            equal += sample.isNull(row) ? 0 : earlier.getOrDefault(sample.get(row), 0);
        }
        return equal < LEAST_EQUAL_PAIRS
                ? Double.POSITIVE_INFINITY
                : (double) half * (sample.size() - half) / (double) equal;
    }

    private Estimate scan(Plan.Scan scan, List<DynamicFilter> dynamicFilters) {
        Estimate all = scans.computeIfAbsent(scan, _ -> counts.estimate(scan.index(), binding.bindKnown(scan)));
        double rows = all.rows();
        for (DynamicFilter dynamicFilter : dynamicFilters) {
            rows *= Math.min(1, dynamicFilter.driver().rows() / distinctKeys(all, dynamicFilter.driver()));
        }
        return all.withRows(rows);
    }

    private Estimate join(Plan.Join join, List<DynamicFilter> dynamicFilters) {
        Estimate left = of(join.left(), DynamicFilter.toLeft(join, dynamicFilters));
        if (join.kind() == Plan.Join.Kind.ANTI) {
            return left;
        }
        Estimate right = of(join.right(), DynamicFilter.toRight(join, dynamicFilters));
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
