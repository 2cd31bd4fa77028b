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

/** Turns a plan into flows. The smaller side of each join becomes a table, and its keys a demand on the other. */
public final class Planner {
    /** What the shards hold now. */
    public interface Counts {
        /** Counts what a scan would match. */
        Estimate estimate(String index, ScanSpec scan);

        /** At most this many values of a column, from one shard and about in the order in which they were written. */
        Vector someValues(String index, Column column, int most);
    }

    private final Binding binding;
    private final Estimates estimates;
    private final Shortlisting shortlisting;
    private final List<Strategy.Table> tables = new ArrayList<>();
    private final List<Integer> sharedTables = new ArrayList<>();

    private Planner(Binding binding, Counts counts, boolean alwaysFilter) {
        this.binding = binding;
        estimates = new Estimates(binding, counts);
        shortlisting = new Shortlisting(this, estimates, alwaysFilter);
    }

    /** @param alwaysFilter whether keys are to travel as filters, whatever that costs */
    public static Strategy plan(Plan plan, Binding binding, Counts counts, boolean alwaysFilter) {
        Planner planner = new Planner(binding, counts, alwaysFilter);
        Flow answer = planner.flow(plan, List.of());
        return new Strategy(planner.tables, answer);
    }

    public static Estimate estimate(Plan plan, Binding binding, Counts counts) {
        return new Estimates(binding, counts).of(plan, List.of());
    }

    Flow flow(Plan plan, List<Demand> demands) {
        return switch (plan) {
            case Plan.Scan scan -> scan(scan, demands);
            case Plan.Values values -> new Flow(new Flow.Values(binding.bind(values)));
            case Plan.Filter filter ->
                flow(filter.input(), demands).then(new Step.Filter(binding.bind(filter.condition())));
            case Plan.Project project ->
                flow(project.input(), Demand.through(project, demands))
                        .then(new Step.Project(
                                project.columns().stream().map(binding::bind).toList()));
            case Plan.Join join ->
                JoinOrder.improve(join, estimates)
                        .map(better -> flow(better, demands))
                        .orElseGet(() -> join(join, Demand.toLeft(join, demands), Demand.toRight(join, demands)));
            case Plan.Aggregate aggregate -> aggregate(aggregate, Demand.through(aggregate, demands));
            case Plan.Sort sort -> shortlisting.standingIn(sort).orElseGet(() -> sort(sort, demands));
            case Plan.GroupLimit limit -> groupLimit(limit, Demand.through(limit, demands));
            case Plan.With with -> with(with);
            case Plan.Shared shared -> new Flow(new Flow.Replay(sharedTables.get(shared.id())));
            case Plan.UnionAll union ->
                new Flow(new Flow.Union(union.inputs().stream()
                        .map(input -> flow(input, demands))
                        .toList()));
        };
    }

    private Flow scan(Plan.Scan scan, List<Demand> demands) {
        List<KeyFilter> keys = demands.stream()
                .map(demand -> new KeyFilter(scan.output().get(demand.column()), demand.table(), demand.key()))
                .toList();
        return new Flow(new Flow.Scan(scan.index(), binding.bind(scan), keys, estimates.known(scan), Optional.empty()));
    }

    private Flow join(Plan.Join join, List<Demand> onLeft, List<Demand> onRight) {
        Estimate left = estimates.of(join.left(), onLeft);
        Estimate right = estimates.of(join.right(), onRight);
        boolean leftDrives = left.rows() < right.rows();
        Expr residual = binding.bind(join.residual());
        List<BuildKey> tableKeys = join.keys().stream()
                .map(key -> new BuildKey(leftDrives ? key.left() : key.right(), key.nullsMatch()))
                .toList();
        List<Integer> probeKeys = join.keys().stream()
                .map(key -> leftDrives ? key.right() : key.left())
                .toList();

        Flow driving = leftDrives ? flow(join.left(), onLeft) : rightSide(join, residual, onRight);
        int table = addTable(
                driving,
                (leftDrives ? join.left() : join.right()).types(),
                tableKeys,
                Math.min(left.rows(), right.rows()));
        List<Type> probeTypes = (leftDrives ? join.right() : join.left()).types();
        Step.Probe probe = new Step.Probe(table, leftDrives, join.kind(), probeTypes, probeKeys, residual);

        List<Demand> demands = new ArrayList<>(leftDrives ? onRight : onLeft);
        for (int key = 0; key < probeKeys.size() && !probe.keepsUnmatchedInput(); key++) {
            demands.add(new Demand(probeKeys.get(key), table, key, leftDrives ? left : right));
        }
        return (leftDrives ? rightSide(join, residual, demands) : flow(join.left(), demands)).then(probe);
    }

    /** A semi or anti join asks only whether a row exists, so repeats need not leave the workers. */
    private Flow rightSide(Plan.Join join, Expr residual, List<Demand> demands) {
        Flow flow = flow(join.right(), demands);
        boolean existence = join.kind() == Plan.Join.Kind.SEMI || join.kind() == Plan.Join.Kind.ANTI;
        if (!existence || !residual.equals(Expr.TRUE)) {
            return flow;
        }
        return join.keys().isEmpty()
                ? flow.then(new Step.Limit(0, 1))
                : distinct(flow, join.right().types());
    }

    private static Flow distinct(Flow flow, List<Type> types) {
        List<Integer> all = IntStream.range(0, types.size()).boxed().toList();
        return all.isEmpty() ? flow : flow.then(new Step.Aggregate(Step.Aggregate.Phase.WHOLE, types, all, List.of()));
    }

    private Flow aggregate(Plan.Aggregate aggregate, List<Demand> demands) {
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
            return flow(first, List.of()).then(whole);
        }
        boolean distinct = aggregate.calls().stream().anyMatch(AggregateCall::distinct);
        return flow(aggregate.input(), demands).then(distinct ? DistinctAggregate.inTwoSteps(whole) : List.of(whole));
    }

    private static boolean isExtreme(AggregateCall call) {
        return (call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX)
                && call.filter() < 0
                && call.type().storage() != Type.Storage.OBJECT;
    }

    private Flow sort(Plan.Sort sort, List<Demand> demands) {
        Step.Limit limit = binding.bind(sort.offset(), sort.limit());
        if (limit.count() == 0) {
            return new Flow(new Flow.Values(Batch.concat(sort.types(), List.of())));
        }
        boolean limited = limit.offset() > 0 || limit.count() < Step.ALL;
        Flow flow = flow(sort.input(), limited ? List.of() : demands);
        if (!sort.keys().isEmpty()) {
            Step.Sort step = new Step.Sort(sort.types(), sort.keys(), limit.end());
            flow = shortlisting.improve(sort.input(), step, flow.then(step));
        } else if (limit.end() < Step.ALL) {
            flow = shortlisting.improve(
                    sort.input(),
                    new Step.Sort(sort.types(), List.of(), limit.end()),
                    flow.then(new Step.Limit(0, limit.end())));
        }
        return limited ? flow.then(limit) : flow;
    }

    private Flow groupLimit(Plan.GroupLimit limit, List<Demand> demands) {
        Flow flow = flow(limit.input(), demands);
        List<SortKey> keys = new ArrayList<>();
        limit.groupBy().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(limit.keys());
        if (!keys.isEmpty()) {
            flow = flow.then(new Step.Sort(limit.types(), keys, Step.ALL));
        }
        return flow.then(new Step.GroupLimit(limit.groupBy(), binding.bind(limit.offset(), limit.limit())));
    }

    private Flow with(Plan.With with) {
        for (Plan shared : with.shared()) {
            estimates.addShared(shared);
            sharedTables.add(addTable(flow(shared, List.of()), shared.types(), List.of(), 0));
        }
        return flow(with.body(), List.of());
    }

    int addTable(Flow flow, List<Type> types, List<BuildKey> keys, double expectedRows) {
        tables.add(new Strategy.Table(flow, types, keys, expectedRows));
        return tables.size() - 1;
    }
}
