package io.cutline.exec.coordinator;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.InMemoryTable;
import io.cutline.exec.operator.JoinTable;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import io.cutline.plan.rewrite.PivotTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates a join's input by key before the join, and merges the states after it. The join then handles a row for each
 * key and not for each document. A state that meets three of the table's rows is merged three times, as its rows would have been.
 */
public final class EarlyAggregate {
    /** Where workers can join, that is cheaper unless a row meets this many of the table's. */
    private static final double MANY_MATCHES = 8;

    /** Of those that replace a join and its aggregate: the join, a projection and the merge. */
    private static final int STEPS_FROM_THE_JOIN = 3;

    private static final int SAMPLED_ROWS = 1024;
    private static final double NEARLY_ALL = 0.98;

    /** Enough if the sample is the whole. */
    private static final double MOST = 0.25;

    private final Step.Probe probe;
    private final Step.Aggregate aggregate;
    private final int tableWidth;

    /** The aggregate's input, over the join's columns. */
    private final List<Expr> values;

    private final Optional<BoundBuckets> buckets;

    private EarlyAggregate(
            Step.Probe probe,
            int tableWidth,
            List<Expr> values,
            Step.Aggregate aggregate,
            Optional<BoundBuckets> buckets) {
        this.buckets = buckets;
        this.probe = probe;
        this.tableWidth = tableWidth;
        this.values = values;
        this.aggregate = aggregate;
    }

    /** Steps that give the same rows as these: the same steps, unless aggregating early is possible and likely to pay. */
    public static List<Step> rewrite(List<Step> steps, PhysicalPlan physicalPlan, Context context, Scans scans) {
        return rewrite(
                steps,
                context,
                scans,
                early -> early.buckets.isPresent()
                        || early.repeatsEachRow(context)
                        || early.groupsByKeyOf(physicalPlan.tables().get(early.probe.table()))
                        || early.pays(context.tables().apply(early.probe.table()), scans::canSend));
    }

    /**
     * The same for the steps of a {@link NumberedJoin}.
     *
     * @param groupedFirst whether it is known to pay for a table
     */
    static List<Step> byTag(List<Step> steps, Context context, Scans scans, IntPredicate groupedFirst) {
        return rewrite(
                steps,
                context,
                scans,
                early -> early.buckets.isPresent()
                        || early.repeatsEachRow(context)
                        || groupedFirst.test(early.probe.table())
                        || early.groupsByLabelOf(context.tables().apply(early.probe.table()))
                        || early.pays(context.tables().apply(early.probe.table()), scans::canSend));
    }

    /** The same for a join to one of these tables, if that leaves at most one group for each of its keys. */
    static List<Step> byKeyOf(IntPredicate tables, List<Step> steps, Context context, Scans scans) {
        return rewrite(steps, context, scans, early -> tables.test(early.probe.table()) && early.groupsOnlyByKey());
    }

    private static List<Step> rewrite(List<Step> steps, Context context, Scans scans, Predicate<EarlyAggregate> pays) {
        for (int at = 0; at + 1 < steps.size(); at++) {
            int last = steps.get(at + 1) instanceof Step.Project && at + 2 < steps.size() ? at + 2 : at + 1;
            if (steps.get(at) instanceof Step.Probe probe && steps.get(last) instanceof Step.Aggregate aggregate) {
                List<Expr> values = steps.get(at + 1) instanceof Step.Project project
                        ? project.columns()
                        : Step.Project.identity(aggregate.types()).columns();
                var early = new EarlyAggregate(
                        probe,
                        context.tables().apply(probe.table()).width(),
                        values,
                        aggregate,
                        BoundBuckets.of(probe, context));
                if (early.isPossible() && pays.test(early) && scans.mayTotalEarly(aggregate.calls())) {
                    List<Step> own = early.steps();
                    int end = own.size() - STEPS_FROM_THE_JOIN;
                    List<Step> before = Lists.concat(steps.subList(0, at), own.subList(0, end));
                    // Grouping sets are joined last, so the join before them now has an aggregate after it.
                    return Stream.of(
                                    early.isProduct() ? rewrite(fused(before), context, scans, pays) : before,
                                    own.subList(end, own.size()),
                                    steps.subList(last + 1, steps.size()))
                            .flatMap(List::stream)
                            .toList();
                }
            }
        }
        return steps;
    }

    /** Makes one projection of the two before the last step, if the second computes nothing. */
    private static List<Step> fused(List<Step> steps) {
        int first = steps.size() - 3;
        if (first < 0
                || !(steps.get(first) instanceof Step.Project(List<Expr> moved)
                        && steps.get(first + 1) instanceof Step.Project(List<Expr> columns))
                || columns.stream().anyMatch(Expr.Call.class::isInstance)) {
            return steps;
        }
        return Lists.concat(
                steps.subList(0, first),
                List.of(
                        new Step.Project(Lists.map(columns, column -> Exprs.substitute(column, moved))),
                        steps.getLast()));
    }

    /** Whether each row meets every one of the table's, as it does each of a query's grouping sets. */
    private boolean isProduct() {
        return probe.keys().isEmpty() && probe.residual().equals(Expr.TRUE) && probe.kind() == Plan.Join.Kind.INNER;
    }

    private boolean repeatsEachRow(Context context) {
        return isProduct()
                && context.tables().apply(probe.table()) instanceof JoinTable table
                && table.rows().rows() > 1;
    }

    /** There are then as many groups before the join as after it, and workers can name each by its place among the keys. */
    private boolean groupsByKeyOf(PhysicalPlan.Table table) {
        int tableStart = probe.tableIsLeft() ? 0 : probe.types().size();
        return table.keys().size() == 1
                && !probe.keepsUnmatchedInput()
                && groups().anyMatch(
                                new Ref(tableStart + table.keys().getFirst().column(), Type.TEXT)::equals);
    }

    /** Nearly each of the table's rows is then a group too, as by a name. So workers lose nothing by its keys, and need not be sent it. */
    private boolean groupsByLabelOf(BuildSide table) {
        int tableStart = probe.tableIsLeft() ? 0 : probe.types().size();
        return table instanceof JoinTable held
                && groups().anyMatch(group -> group instanceof Ref ref
                        && !isInput(ref.index())
                        && isMostlyDistinct(held.rows().column(ref.index() - tableStart)));
    }

    /** By a sample that is spread over the column, whose equal values may lie together. */
    private static boolean isMostlyDistinct(Vector column) {
        int step = Math.max(1, column.size() / SAMPLED_ROWS);
        long distinct = IntStream.range(0, column.size() / step)
                .mapToObj(row -> column.get(row * step))
                .distinct()
                .count();
        return column.type() == Type.TEXT && distinct >= (step == 1 ? MOST : NEARLY_ALL) * column.size() / step;
    }

    private boolean groupsOnlyByKey() {
        return buckets.isEmpty()
                && groupedColumns().size() == 1
                && computedGroups().isEmpty();
    }

    private boolean pays(BuildSide table, Predicate<BuildSide> sendable) {
        return probe.tracksTable() || !sendable.test(table) || repeatsKeys((InMemoryTable) table);
    }

    /** Judges by the key of a row picked at random, so that hot keys count for much, as they do in a join. */
    private static boolean repeatsKeys(InMemoryTable table) {
        if (table instanceof JoinTable held && held.keyCount() == held.rows().rows()) {
            return false;
        }
        double rows = table.keyCount();
        double pairs = rows;
        for (int count : table.rowsOfRepeatedKeys().toArray()) {
            rows += count - 1;
            pairs += (double) count * count - 1;
        }
        return rows > 0 && pairs >= MANY_MATCHES * rows;
    }

    private boolean isPossible() {
        return probe.pairs()
                && !aggregate.phase().takesStates()
                && (buckets.isPresent()
                        || (!probe.keys().isEmpty() && probe.residual().equals(Expr.TRUE))
                        // With no column to group by, it would make up a group of no rows.
                        || (isProduct()
                                && !(groupedColumns().isEmpty()
                                        && computedGroups().isEmpty())))
                && groups().allMatch(group -> group instanceof Ref
                        || columnsOf(group).noneMatch(this::isInput)
                        || isComputedFirst(group)
                        || (isProduct() && choosesAColumn(group)))
                && aggregate.calls().stream().allMatch(this::canGoFirst);
    }

    /** Whether it is a function of the input alone, by which that can be grouped. */
    private boolean isComputedFirst(Expr group) {
        return group instanceof Expr.Call
                && columnsOf(group).findAny().isPresent()
                && (canGoFirst(group)
                        || (!probe.tracksTable()
                                && columnsOf(group).allMatch(this::isInput)
                                && PivotTotals.isPeriod(group)));
    }

    private List<Expr> computedGroups() {
        return groups().filter(this::isComputedFirst).distinct().toList();
    }

    /** Whether it gives one of the input's columns or none, by the table's row alone, as a key of grouping sets does. */
    private boolean choosesAColumn(Expr group) {
        return group instanceof Expr.Call call
                && call.op() == Op.CASE
                && call.args().stream()
                        .allMatch(arg -> arg instanceof Ref || columnsOf(arg).noneMatch(this::isInput));
    }

    private boolean canGoFirst(AggregateCall call) {
        // An array would lack the NULLs that an outer join makes up, and is no smaller than its rows.
        return !call.distinct()
                && call.kind() != AggregateCall.Kind.ARRAY_AGG
                && call.columns().stream().map(values::get).allMatch(this::canGoFirst);
    }

    /** It will meet rows that join nothing, and will not meet the NULLs that an outer join makes up. */
    private boolean canGoFirst(Expr value) {
        return columnsOf(value).allMatch(this::isInput)
                && (probe.tracksTable() ? value instanceof Ref : !Exprs.canFail(value));
    }

    /** The join's columns by which its input is grouped. */
    private List<Integer> groupedColumns() {
        return IntStream.concat(
                        probe.keys().stream().mapToInt(key -> key + inputStart()),
                        groups().filter(group -> !isComputedFirst(group))
                                .flatMapToInt(EarlyAggregate::columnsOf)
                                .filter(this::isInput))
                .distinct()
                .boxed()
                .toList();
    }

    private List<Step> steps() {
        List<Integer> keys = groupedColumns();
        List<Expr> inputs = new ArrayList<>();
        keys.forEach(key -> inputs.add(new Ref(key - inputStart(), probe.types().get(key - inputStart()))));
        List<Expr> computed = computedGroups();
        computed.forEach(group -> inputs.add(Exprs.remap(group, read -> read - inputStart())));
        buckets.ifPresent(some -> inputs.add(some.bucket()));
        int groupWidth = inputs.size();
        List<AggregateCall> calls = new ArrayList<>();
        aggregate
                .calls()
                .forEach(call -> calls.add(withoutIdleFilter(call).moved(column -> {
                    inputs.add(Exprs.remap(values.get(column), read -> read - inputStart()));
                    return inputs.size() - 1;
                })));
        // A bucket's least value stands for all of them in the residual. It is the last column of the states.
        buckets.map(BoundBuckets::column).ifPresent(column -> {
            calls.add(new AggregateCall(AggregateCall.Kind.MIN, column.type(), List.of(inputs.size()), false, -1));
            inputs.add(column);
        });
        var byKey = new Step.Aggregate(
                Phase.PARTIAL,
                inputs.stream().map(Expr::type).toList(),
                IntStream.range(0, groupWidth).boxed().toList(),
                calls);

        List<Type> types = new ArrayList<>(byKey.types().subList(0, groupWidth));
        List<Expr> states = new ArrayList<>();
        for (int call = 0; call < calls.size(); call++) {
            addStates(
                    calls.get(call),
                    byKey.types(),
                    types,
                    call < aggregate.calls().size() ? states : new ArrayList<>());
        }
        List<Integer> joinKeys = probe.keys().stream()
                .map(key -> keys.indexOf(key + inputStart()))
                .toList();
        int widened = probe.tableIsLeft() ? 0 : types.size() - probe.types().size();
        Stream<Expr> groups = groups().map(group -> computed.contains(group)
                ? new Ref(inputStart() + keys.size() + computed.indexOf(group), group.type())
                : Exprs.remap(
                        group, column -> isInput(column) ? inputStart() + keys.indexOf(column) : column + widened));
        Expr residual = Exprs.remap(
                probe.residual(), column -> isInput(column) ? inputStart() + types.size() - 1 : column + widened);
        List<Step> steps = new ArrayList<>();
        buckets.ifPresent(some -> steps.add(some.filter()));
        steps.addAll(List.of(
                new Step.Project(inputs),
                byKey,
                new Step.Probe(probe.table(), probe.tableIsLeft(), probe.kind(), types, joinKeys, residual),
                new Step.Project(Stream.concat(groups, states.stream()).toList()),
                aggregate.fromStates()));
        return steps;
    }

    /** A call that has no filter is added up faster. */
    private AggregateCall withoutIdleFilter(AggregateCall call) {
        return call.filter() >= 0 && values.get(call.filter()).equals(Expr.TRUE) && isProduct()
                ? new AggregateCall(call.kind(), call.type(), call.args(), false, -1, call.merges(), call.order())
                : call;
    }

    /** Adds a call's state to the types of the join's new input, and to the values that are taken from its output. */
    private void addStates(AggregateCall call, List<Type> inputTypes, List<Type> types, List<Expr> states) {
        for (Type type : Accumulator.of(call, inputTypes).stateTypes()) {
            Expr state = new Ref(inputStart() + types.size(), type);
            // A row of the table that an outer join keeps has no state, but count(*) counts it.
            boolean countsRows = call.columns().isEmpty();
            states.add(countsRows ? Exprs.call(Op.COALESCE, type, state, new Expr.Literal(type, 1L)) : state);
            types.add(type);
        }
    }

    private Stream<Expr> groups() {
        return aggregate.groupBy().stream().map(values::get);
    }

    private int inputStart() {
        return probe.tableIsLeft() ? tableWidth : 0;
    }

    private boolean isInput(int column) {
        return column >= inputStart() && column < inputStart() + probe.types().size();
    }

    private static IntStream columnsOf(Expr value) {
        return Exprs.columns(value).stream();
    }
}
