package io.cutline.plan.physical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.SqlArray;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/** Guesses the sizes of a plan's parts, from live counts of its scans and the statistics of the columns that it joins or groups by. */
final class Estimates {
    /** Keeps products of sizes and costs finite. */
    static final double MOST_ROWS = 1e30;

    private static final double SHARE_PASSING_FILTER = 0.5;

    /** A guess at the rows of an array, or of one round of a recursive query. */
    private static final double FEW_ROWS = 10;

    /** A guess at the rows that have one value of a computed column. */
    private static final double ROWS_PER_GROUP = 16;

    /**
     * A column of a plan, traced to where it comes from.
     *
     * @param rows of that source, so the most that its values can have been drawn from
     * @param takesKeys whether a dynamic filter on it would reach a scan
     */
    record KeyColumn(ColumnStatistics statistics, double rows, boolean takesKeys) {
        private KeyColumn withoutKeys() {
            return new KeyColumn(statistics, rows, false);
        }
    }

    /** A stage has shown that the join of these plans has this many times the rows that were expected. */
    record Correction(List<Plan> plans, double factor) {
        /** Its plans as a set of these inputs, or 0 unless all are among them. */
        @SuppressWarnings("ReferenceEquality")
        long among(List<Plan> inputs) {
            long set = 0;
            for (Plan plan : plans) {
                int input = 0;
                while (input < inputs.size() && inputs.get(input) != plan) {
                    input++;
                }
                if (input == inputs.size()) {
                    return 0;
                }
                set |= 1L << input;
            }
            return set;
        }
    }

    private final Binding binding;
    private final PhysicalPlanner.Counts counts;
    private final IdentityHashMap<Plan.Scan, Estimate> scans;
    private final List<Correction> corrections;
    private final IdentityHashMap<Plan, Estimate> sizes = new IdentityHashMap<>();
    private final List<Plan> shared = new ArrayList<>();

    Estimates(Binding binding, PhysicalPlanner.Counts counts) {
        this(binding, counts, new IdentityHashMap<>());
    }

    /** @param counted scans that it need not count */
    Estimates(Binding binding, PhysicalPlanner.Counts counts, IdentityHashMap<Plan.Scan, Estimate> counted) {
        this(binding, counts, new IdentityHashMap<>(counted), List.of());
    }

    private Estimates(
            Binding binding,
            PhysicalPlanner.Counts counts,
            IdentityHashMap<Plan.Scan, Estimate> scans,
            List<Correction> corrections) {
        this.binding = binding;
        this.counts = counts;
        this.scans = scans;
        this.corrections = corrections;
    }

    /** For planning again. No scan is counted twice. */
    Estimates with(List<Correction> more) {
        return new Estimates(binding, counts, scans, Lists.concat(corrections, more));
    }

    List<Correction> corrections() {
        return corrections;
    }

    IdentityHashMap<Plan.Scan, Estimate> counted() {
        return scans;
    }

    /** The live count of a scan, if a join has needed it. */
    Optional<Estimate> known(Plan.Scan scan) {
        return Optional.ofNullable(scans.get(scan));
    }

    /** One output of a scan. It keeps the scan's count. */
    Plan.Scan narrowed(Plan.Scan scan, int output) {
        var narrow = new Plan.Scan(
                scan.index(),
                scan.columns(),
                scan.filter(),
                List.of(scan.output().get(output)));
        known(scan).ifPresent(size -> scans.put(narrow, size));
        return narrow;
    }

    /** Gives a scan the count of another that has the same rows. */
    void countAlike(Plan.Scan counted, Plan.Scan same) {
        scans.put(same, uncorrected(counted));
    }

    /** Takes the shared plans of a {@link Plan.With}, in order. */
    void addShared(Plan plan) {
        shared.add(plan);
        of(plan);
    }

    Estimate of(Plan plan, List<DynamicFilter> dynamicFilters) {
        double share = 1;
        for (DynamicFilter filter : dynamicFilters) {
            share *= passing(plan, filter);
        }
        return times(plan, share);
    }

    /** The share of a plan's rows that a dynamic filter leaves. */
    private double passing(Plan plan, DynamicFilter filter) {
        KeyColumn column = key(plan, filter.column());
        if (!column.takesKeys()) {
            return 1;
        }
        KeyColumn source = key(filter);
        return new EquivalenceClass(List.of(column.statistics(), source.statistics())).passing(0, 1, source.rows());
    }

    Estimate of(Plan plan) {
        Effort.step();
        Estimate size = sizes.get(plan);
        if (size == null) {
            size = uncorrected(plan);
            for (Correction correction : corrections) {
                if (correction.among(List.of(plan)) != 0) {
                    size = size.withRows(Math.max(1, size.rows()) * correction.factor());
                }
            }
            sizes.put(plan, size);
        }
        return size;
    }

    private Estimate uncorrected(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan ->
                scans.computeIfAbsent(scan, _ -> counts.estimate(scan.index(), binding.bindKnown(scan)));
            case Plan.Values values -> new Estimate(values.rows().size(), Double.MAX_VALUE);
            case Plan.Filter filter -> times(filter.input(), SHARE_PASSING_FILTER);
            case Plan.Project project -> of(project.input());
            case Plan.Join join -> join(join);
            case Plan.Aggregate aggregate when aggregate.groupBy().isEmpty() -> new Estimate(1, Double.MAX_VALUE);
            case Plan.Aggregate aggregate -> of(aggregate.input()).withRows(groups(aggregate));
            case Plan.Sort sort -> {
                Estimate input = of(sort.input());
                yield input.withRows(Math.min(input.rows(), (double)
                        binding.bind(sort.offset(), sort.limit()).count()));
            }
            case Plan.GroupLimit limit -> of(limit.input());
            case Plan.Expand expand ->
                times(expand.input(), rowsOfEach(binding.bind(expand).calls().getFirst()));
            case Plan.Window window -> of(window.input());
            case Plan.Recursive recursive -> new Estimate(of(recursive.seed()).rows() * FEW_ROWS, Double.MAX_VALUE);
            case Plan.Apply apply -> of(apply.input());
            case Plan.WorkTable _, Plan.Held _, Plan.Given _ -> new Estimate(FEW_ROWS, Double.MAX_VALUE);
            case Plan.With with -> of(with.body());
            case Plan.Shared rows -> of(shared.get(rows.id()));
            case Plan.UnionAll union ->
                union.inputs().stream()
                        .map(this::of)
                        .reduce((a, b) -> new Estimate(a.rows() + b.rows(), Math.max(a.documents(), b.documents())))
                        .orElseThrow();
        };
    }

    private Estimate times(Plan input, double factor) {
        return of(input).withRows(Math.min(MOST_ROWS, of(input).rows() * factor));
    }

    private static double rowsOfEach(Expr.Call call) {
        List<Object> known =
                Lists.map(call.args(), arg -> arg instanceof Expr.Literal literal ? literal.value() : null);
        if (known.getFirst() instanceof SqlArray array) {
            return array.size();
        }
        return known.getFirst() instanceof Long from
                        && known.get(1) instanceof Long to
                        && known.get(2) instanceof Long step
                        && step != 0
                ? Math.max(0, ((double) to - (double) from) / (double) step + 1)
                : FEW_ROWS;
    }

    private double groups(Plan.Aggregate aggregate) {
        double rows = of(aggregate.input()).rows();
        double combinations = 1;
        for (int column : aggregate.groupBy()) {
            KeyColumn key = key(aggregate.input(), column);
            boolean isKnown = key.takesKeys()
                    || key.statistics().least() == key.statistics().most();
            double values = isKnown ? Math.min(key.rows(), key.statistics().distinct()) : rows / ROWS_PER_GROUP;
            combinations = Math.min(MOST_ROWS, combinations * Math.max(1, values));
        }
        return Math.min(rows, combinations);
    }

    private Estimate join(Plan.Join join) {
        if (join.kind() == Kind.ANTI) {
            return of(join.left());
        }
        JoinNest nest = new JoinNest(join);
        JoinGraph graph = new JoinGraph(nest, List.of(), this);
        double pairs = graph.rows(nest.all());
        Estimate largest = join.kind() == Kind.SEMI ? of(join.left()) : largest(nest, nest.all());
        return largest.withRows(
                switch (join.kind()) {
                    case INNER -> pairs;
                    case LEFT -> Math.max(of(join.left()).rows(), pairs);
                    case FULL ->
                        Math.max(of(join.left()).rows() + of(join.right()).rows(), pairs);
                    case SEMI, ANTI -> Math.min(of(join.left()).rows() * graph.share(0b01, 0b10), pairs);
                });
    }

    /** Of the one among these inputs that stems from the largest index. */
    Estimate largest(JoinNest nest, long inputs) {
        Estimate largest = null;
        for (long rest = inputs; rest != 0; rest &= rest - 1) {
            Estimate input = of(nest.inputs().get(Long.numberOfTrailingZeros(rest)));
            largest = largest != null && largest.documents() > input.documents() ? largest : input;
        }
        return largest;
    }

    /** What it costs to make a plan's rows, if no keys filter its scans. */
    double scanCost(Plan plan) {
        Estimate size = of(plan);
        double read = size.documents() == Double.MAX_VALUE ? size.rows() : size.documents();
        return read * (JoinOrder.isScan(plan) ? Costs.PER_SCANNED_ROW : Costs.PER_SCANNED_ROW + Costs.PER_PROBE);
    }

    /** About how many distinct values a column has in its index. */
    double values(Plan plan, int column) {
        return key(plan, column).statistics().distinct();
    }

    KeyColumn key(DynamicFilter filter) {
        KeyColumn key = key(filter.build(), filter.buildColumn());
        return new KeyColumn(
                key.statistics(), Math.min(key.rows(), filter.driver().rows()), false);
    }

    /** @param value over the plan's columns */
    KeyColumn key(Plan plan, Expr value) {
        return Exprs.withoutWidening(value) instanceof Expr.Ref ref ? key(plan, ref.index()) : unknown(plan);
    }

    KeyColumn key(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan -> stored(scan, scan.output().get(column));
            case Plan.Filter filter -> key(filter.input(), column);
            case Plan.Project project -> key(project.input(), project.columns().get(column));
            case Plan.Join join -> joined(join, column);
            case Plan.Aggregate aggregate
            when column < aggregate.groupBy().size() -> {
                KeyColumn key = key(aggregate.input(), aggregate.groupBy().get(column));
                yield new KeyColumn(key.statistics().grouped(), key.rows(), key.takesKeys());
            }
            case Plan.Sort sort -> key(sort.input(), column).withoutKeys();
            case Plan.GroupLimit limit when limit.groupBy().contains(column) -> key(limit.input(), column);
            case Plan.Window window when window.partition().contains(column) -> key(window.input(), column);
            case Plan.Expand expand when column < expand.input().types().size() -> key(expand.input(), column);
            case Plan.Shared rows -> key(shared.get(rows.id()), column).withoutKeys();
            case Plan.UnionAll union -> {
                KeyColumn first = key(union.inputs().getFirst(), column);
                yield new KeyColumn(first.statistics(), of(union).rows(), first.takesKeys());
            }
            case Plan.Values values -> {
                int rows = values.rows().size();
                yield new KeyColumn(ColumnStatistics.even(rows, rows), rows, false);
            }
            default -> unknown(plan);
        };
    }

    private KeyColumn unknown(Plan plan) {
        Estimate size = of(plan);
        double source = size.documents() == Double.MAX_VALUE ? size.rows() : size.documents();
        return new KeyColumn(ColumnStatistics.unknown(source), size.rows(), false);
    }

    private KeyColumn joined(Plan.Join join, int column) {
        int width = join.left().types().size();
        boolean onLeft = column < width;
        KeyColumn key = onLeft ? key(join.left(), column) : key(join.right(), column - width);
        return join.kind() == Kind.INNER || (onLeft && join.kind() != Kind.FULL) ? key : key.withoutKeys();
    }

    /** A condition on the column itself leaves fewer values, where one on another column leaves fewer rows of each. */
    private KeyColumn stored(Plan.Scan scan, int position) {
        Estimate size = of(scan);
        Column column = scan.columns().get(position);
        ColumnStatistics statistics = column.equals(Column.ID)
                ? ColumnStatistics.even(size.documents(), size.documents())
                : counts.statistics(scan.index(), column, size.documents());
        double share = size.rows() / Math.max(1, size.documents());
        for (Expr conjunct : share < SHARE_PASSING_FILTER ? Exprs.conjuncts(scan.filter()) : List.<Expr>of()) {
            if (conjunct instanceof Expr.Call call
                    && call.op() != Op.IS_NOT_NULL
                    && call.op() != Op.NE
                    && Exprs.columns(call).cardinality() == 1
                    && Exprs.columns(call).get(position)) {
                double values = call.op() == Op.EQ ? 1 : Math.max(1, statistics.distinct() * share);
                return new KeyColumn(ColumnStatistics.even(size.rows(), values), size.rows(), true);
            }
        }
        return new KeyColumn(statistics, size.rows(), true);
    }

    PhysicalPlanner.Counts counts() {
        return counts;
    }
}
