package io.cutline.plan.physical;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns a plan into pipelines. The smaller side of each join becomes a table, and its keys a dynamic filter on the other. */
public final class PhysicalPlanner {
    /** What the shards hold now. */
    public interface Counts {
        /** Counts what a scan would match. */
        Estimate estimate(String index, ScanSpec scan);

        /** At most this many values of a column, from one shard and about in the order in which they were written. */
        Vector someValues(String index, Column column, int most);
    }

    private final Binding binding;
    private final Estimates estimates;
    private final TopNPushdownPlanner topN;
    private final List<PhysicalPlan.Table> tables = new ArrayList<>();
    private final List<Integer> sharedTables = new ArrayList<>();

    private PhysicalPlanner(Binding binding, Counts counts, boolean alwaysFilter) {
        this.binding = binding;
        estimates = new Estimates(binding, counts);
        topN = new TopNPushdownPlanner(this, estimates, alwaysFilter);
    }

    /** @param alwaysFilter whether keys are to travel as filters, whatever that costs */
    public static PhysicalPlan plan(Plan plan, Binding binding, Counts counts, boolean alwaysFilter) {
        PhysicalPlanner planner = new PhysicalPlanner(binding, counts, alwaysFilter);
        Pipeline answer = planner.pipeline(plan, List.of());
        return new PhysicalPlan(planner.tables, answer);
    }

    public static Estimate estimate(Plan plan, Binding binding, Counts counts) {
        return new Estimates(binding, counts).of(plan, List.of());
    }

    Pipeline pipeline(Plan plan, List<DynamicFilter> dynamicFilters) {
        return switch (plan) {
            case Plan.Scan scan -> scan(scan, dynamicFilters);
            case Plan.Values values -> new Pipeline(new Pipeline.Values(binding.bind(values)));
            case Plan.Filter filter ->
                pipeline(filter.input(), dynamicFilters).then(new Step.Filter(binding.bind(filter.condition())));
            case Plan.Project project ->
                pipeline(project.input(), DynamicFilter.through(project, dynamicFilters))
                        .then(new Step.Project(
                                project.columns().stream().map(binding::bind).toList()));
            case Plan.Join join ->
                JoinOrder.improve(join, estimates)
                        .map(better -> pipeline(better, dynamicFilters))
                        .orElseGet(() -> join(
                                join,
                                DynamicFilter.toLeft(join, dynamicFilters),
                                DynamicFilter.toRight(join, dynamicFilters)));
            case Plan.Aggregate aggregate -> aggregate(aggregate, DynamicFilter.through(aggregate, dynamicFilters));
            case Plan.Sort sort -> topN.standingIn(sort).orElseGet(() -> sort(sort, dynamicFilters));
            case Plan.GroupLimit limit -> groupLimit(limit, DynamicFilter.through(limit, dynamicFilters));
            case Plan.With with -> with(with);
            case Plan.Shared shared -> new Pipeline(new Pipeline.Replay(sharedTables.get(shared.id())));
            case Plan.UnionAll union ->
                new Pipeline(new Pipeline.Union(union.inputs().stream()
                        .map(input -> pipeline(input, dynamicFilters))
                        .toList()));
        };
    }

    private Pipeline scan(Plan.Scan scan, List<DynamicFilter> dynamicFilters) {
        List<KeyFilter> keys = dynamicFilters.stream()
                .map(dynamicFilter -> new KeyFilter(
                        scan.output().get(dynamicFilter.column()), dynamicFilter.table(), dynamicFilter.key()))
                .toList();
        return new Pipeline(
                new Pipeline.Scan(scan.index(), binding.bind(scan), keys, estimates.known(scan), Optional.empty()));
    }

    private Pipeline join(Plan.Join join, List<DynamicFilter> onLeft, List<DynamicFilter> onRight) {
        Estimate left = estimates.of(join.left(), onLeft);
        Estimate right = estimates.of(join.right(), onRight);
        // The right side of such a join is read up to its first row, and without one the left must not run: it may
        // fail.
        boolean gate = join.kind() == Plan.Join.Kind.SEMI
                && join.keys().isEmpty()
                && join.residual().equals(Expr.TRUE);
        boolean leftDrives = !gate && left.rows() < right.rows();
        Expr residual = binding.bind(join.residual());
        List<BuildKey> tableKeys = join.keys().stream()
                .map(key -> new BuildKey(leftDrives ? key.left() : key.right(), key.nullsMatch()))
                .toList();
        List<Integer> probeKeys = join.keys().stream()
                .map(key -> leftDrives ? key.right() : key.left())
                .toList();

        Pipeline driving = leftDrives ? pipeline(join.left(), onLeft) : rightSide(join, residual, onRight);
        int table = addTable(
                driving,
                (leftDrives ? join.left() : join.right()).types(),
                tableKeys,
                Math.min(left.rows(), right.rows()));
        List<Type> probeTypes = (leftDrives ? join.right() : join.left()).types();
        Step.Probe probe = new Step.Probe(table, leftDrives, join.kind(), probeTypes, probeKeys, residual);

        List<DynamicFilter> dynamicFilters = new ArrayList<>(leftDrives ? onRight : onLeft);
        for (int key = 0; key < probeKeys.size() && !probe.keepsUnmatchedInput(); key++) {
            dynamicFilters.add(new DynamicFilter(probeKeys.get(key), table, key, leftDrives ? left : right));
        }
        return (leftDrives ? rightSide(join, residual, dynamicFilters) : pipeline(join.left(), dynamicFilters))
                .then(probe);
    }

    /** A semi or anti join asks only whether a row exists, so repeats need not leave the workers. */
    private Pipeline rightSide(Plan.Join join, Expr residual, List<DynamicFilter> dynamicFilters) {
        Pipeline pipeline = pipeline(join.right(), dynamicFilters);
        boolean existence = join.kind() == Plan.Join.Kind.SEMI || join.kind() == Plan.Join.Kind.ANTI;
        if (!existence || !residual.equals(Expr.TRUE)) {
            return pipeline;
        }
        return join.keys().isEmpty()
                ? pipeline.then(new Step.Limit(0, 1))
                : distinct(pipeline, join.right().types());
    }

    private static Pipeline distinct(Pipeline pipeline, List<Type> types) {
        List<Integer> all = IntStream.range(0, types.size()).boxed().toList();
        return all.isEmpty()
                ? pipeline
                : pipeline.then(new Step.Aggregate(Step.Aggregate.Phase.WHOLE, types, all, List.of()));
    }

    private Pipeline aggregate(Plan.Aggregate aggregate, List<DynamicFilter> dynamicFilters) {
        var whole = new Step.Aggregate(
                Step.Aggregate.Phase.WHOLE, aggregate.input().types(), aggregate.groupBy(), aggregate.calls());
        if (aggregate.groupBy().isEmpty()
                && aggregate.calls().size() == 1
                && isExtreme(aggregate.calls().getFirst())) {
            // Scans and joins can stop early for the first row of an order.
            AggregateCall call = aggregate.calls().getFirst();
            SortKey order = new SortKey(call.args().getFirst(), call.kind() == AggregateCall.Kind.MAX, false);
            Plan first = new Plan.Sort(
                    aggregate.input(),
                    List.of(order),
                    new Expr.Literal(Type.BIGINT, null),
                    new Expr.Literal(Type.BIGINT, 1L));
            return pipeline(first, List.of()).then(whole);
        }
        boolean distinct = aggregate.calls().stream().anyMatch(AggregateCall::distinct);
        return pipeline(aggregate.input(), dynamicFilters)
                .then(distinct ? DistinctAggregate.inTwoSteps(whole) : List.of(whole));
    }

    private static boolean isExtreme(AggregateCall call) {
        return (call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX)
                && call.filter() < 0
                && call.type().storage() != Type.Storage.OBJECT;
    }

    private Pipeline sort(Plan.Sort sort, List<DynamicFilter> dynamicFilters) {
        Step.Limit limit = binding.bind(sort.offset(), sort.limit());
        if (limit.count() == 0) {
            return new Pipeline(new Pipeline.Values(Batch.concat(sort.types(), List.of())));
        }
        boolean limited = limit.offset() > 0 || limit.count() < Step.ALL;
        Pipeline pipeline = pipeline(sort.input(), limited ? List.of() : dynamicFilters);
        if (!sort.keys().isEmpty()) {
            Step.Sort step = new Step.Sort(sort.types(), sort.keys(), limit.end());
            pipeline = topN.improve(sort.input(), step, pipeline.then(step));
        } else if (limit.end() < Step.ALL) {
            pipeline = topN.improve(
                    sort.input(),
                    new Step.Sort(sort.types(), List.of(), limit.end()),
                    pipeline.then(new Step.Limit(0, limit.end())));
        }
        return limited ? pipeline.then(limit) : pipeline;
    }

    private Pipeline groupLimit(Plan.GroupLimit limit, List<DynamicFilter> dynamicFilters) {
        Pipeline pipeline = pipeline(limit.input(), dynamicFilters);
        List<SortKey> keys = new ArrayList<>();
        limit.groupBy().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(limit.keys());
        if (!keys.isEmpty()) {
            pipeline = pipeline.then(new Step.Sort(limit.types(), keys, Step.ALL));
        }
        return pipeline.then(new Step.GroupLimit(limit.groupBy(), binding.bind(limit.offset(), limit.limit())));
    }

    private Pipeline with(Plan.With with) {
        for (Plan shared : with.shared()) {
            estimates.addShared(shared);
            sharedTables.add(addTable(pipeline(shared, List.of()), shared.types(), List.of(), 0));
        }
        return pipeline(with.body(), List.of());
    }

    int addTable(Pipeline pipeline, List<Type> types, List<BuildKey> keys, double expectedRows) {
        tables.add(new PhysicalPlan.Table(pipeline, types, keys, expectedRows));
        return tables.size() - 1;
    }
}
