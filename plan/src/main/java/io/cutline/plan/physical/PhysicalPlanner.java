package io.cutline.plan.physical;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.rewrite.OneSidedJoin;
import io.cutline.plan.rewrite.OuterJoinTotals;
import io.cutline.plan.rewrite.PivotTotals;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a plan into pipelines. The smaller side of each join becomes a table, and its keys a dynamic filter on the other. */
public final class PhysicalPlanner {
    /** What the shards hold now. */
    public interface Counts {
        /** Counts what a scan would match. */
        Estimate estimate(String index, ScanSpec scan);

        /** @param documents about how many the index has */
        ColumnStatistics statistics(String index, Column column, double documents);

        /** About how many nodes a scan of the index goes to. */
        default int workers(String index) {
            return 1;
        }

        default int maxTerms(Pipeline.Scan scan) {
            return Integer.MAX_VALUE;
        }

        /** Whether joins may go by numbers. */
        default boolean mayNumber() {
            return false;
        }

        /** Whether these may also be given rows that the query leaves out, as the first of two steps gives them. */
        default boolean mayTotalEarly(List<AggregateCall> calls) {
            return true;
        }

        /** Whether what is meant for many keys is to be done for any, as tests want. */
        default boolean isForced() {
            return false;
        }
    }

    private final Binding binding;
    private final Estimates estimates;
    private final TopNPushdownPlanner topN;
    private final JoinOrderPlanner order;
    private final StarJoin star;
    private final List<PhysicalPlan.Table> tables = new ArrayList<>();
    private final List<Integer> sharedTables = new ArrayList<>();

    /** By the id of the recursive query. */
    private final Map<Integer, Integer> workTables = new HashMap<>();

    private final Map<Integer, List<Plan>> bases = new HashMap<>();

    private final Counts counts;
    private final boolean countsOnNumbers;
    private final List<Integer> needingNumbers = new ArrayList<>();

    /** Whether it is planning several joins in the place of one, whose large tables then pay only as numbers. */
    private boolean inTerms;

    PhysicalPlanner(
            Binding binding, Counts counts, Estimates estimates, boolean alwaysFilter, boolean countsOnNumbers) {
        this.counts = counts;
        this.countsOnNumbers = countsOnNumbers;
        this.binding = binding;
        this.estimates = estimates;
        order = new JoinOrderPlanner(this, estimates, counts.isForced());
        star = new StarJoin(estimates, counts.isForced());
        topN = new TopNPushdownPlanner(this, estimates, alwaysFilter);
    }

    PhysicalPlan plan(Plan plan) {
        Pipeline answer = pipeline(plan, List.of());
        return new PhysicalPlan(tables, answer);
    }

    /** What it has learnt in making this plan. */
    PreparedPlan prepared(PhysicalPlan plan) {
        boolean hasOpenSteps =
                binding.defers() && !OpenParameters.completeSteps(plan, binding).equals(plan);
        return new PreparedPlan(
                plan, bases, estimates.counted(), countsOnNumbers, !needingNumbers.isEmpty(), hasOpenSteps);
    }

    public static Estimate estimate(Plan plan, Binding binding, Counts counts) {
        return new Estimates(binding, counts).of(plan, List.of());
    }

    Pipeline pipeline(Plan plan, List<DynamicFilter> dynamicFilters) {
        return switch (plan) {
            case Plan.Scan scan -> unlessEmpty(scan(scan, dynamicFilters), scan);
            case Plan.Values values -> new Pipeline(new Pipeline.Values(binding.bind(values)));
            case Plan.Filter filter -> filter(filter, dynamicFilters);
            case Plan.Project project ->
                pipeline(project.input(), DynamicFilter.through(project, dynamicFilters))
                        .then(new Step.Project(
                                project.columns().stream().map(binding::bind).toList()));
            case Plan.Join join when order.isUnordered(join) -> order.pipeline(join, dynamicFilters);
            case Plan.Join join ->
                join(join, DynamicFilter.toLeft(join, dynamicFilters), DynamicFilter.toRight(join, dynamicFilters));
            case Plan.Aggregate aggregate -> aggregate(aggregate, DynamicFilter.through(aggregate, dynamicFilters));
            case Plan.Sort sort -> topN.standingIn(sort).orElseGet(() -> sort(sort, dynamicFilters));
            case Plan.GroupLimit limit -> groupLimit(limit, DynamicFilter.through(limit, dynamicFilters));
            case Plan.Expand expand ->
                pipeline(expand.input(), DynamicFilter.toFirstColumns(expand.input(), dynamicFilters))
                        .then(binding.bind(expand));
            case Plan.Window window ->
                pipeline(window.input(), DynamicFilter.through(window, dynamicFilters))
                        .then(windowSteps(window));
            case Plan.Recursive recursive -> recursion(recursive);
            case Plan.WorkTable rows -> new Pipeline(new Pipeline.Replay(workTables.get(rows.id())));
            case Plan.Apply apply -> apply(apply, DynamicFilter.toFirstColumns(apply.input(), dynamicFilters));
            case Plan.Held rows -> new Pipeline(new Pipeline.Held(rows));
            case Plan.Given rows -> new Pipeline(new Pipeline.Given(rows));
            case Plan.With with -> with(with);
            case Plan.Shared shared -> new Pipeline(new Pipeline.Replay(sharedTables.get(shared.id())));
            case Plan.UnionAll union ->
                new Pipeline(new Pipeline.Union(union.inputs().stream()
                        .map(input -> pipeline(input, dynamicFilters))
                        .toList()));
        };
    }

    private Pipeline filter(Plan.Filter filter, List<DynamicFilter> dynamicFilters) {
        Expr condition = binding.bind(filter.condition());
        if (isNeverTrue(condition)) {
            return noRows(filter);
        }
        Pipeline input = pipeline(filter.input(), dynamicFilters);
        return condition.equals(Expr.TRUE) ? input : input.then(new Step.Filter(condition));
    }

    /** As a tool's {@code WHERE 0 = 1} is, or the search for a NULL that a NOT IN makes among keys that are not. */
    private static boolean isNeverTrue(Expr condition) {
        List<Expr> conjuncts = Exprs.conjuncts(condition);
        return conjuncts.stream().anyMatch(conjunct -> switch (conjunct) {
            case Expr.Literal constant -> !constant.equals(Expr.TRUE);
            case Expr.Call test ->
                test.op() == Op.IS_NULL
                        && test.arg(0) instanceof Expr.Ref
                        && conjuncts.contains(new Expr.Call(Op.IS_NOT_NULL, Type.BOOLEAN, test.args()));
            default -> false;
        });
    }

    private static Pipeline noRows(Plan plan) {
        return new Pipeline(new Pipeline.Values(Batch.concat(plan.types(), List.of())));
    }

    private static Pipeline unlessEmpty(Pipeline read, Plan.Scan scan) {
        return isNeverTrue(((Pipeline.Scan) read.source()).spec().filter()) ? noRows(scan) : read;
    }

    /** Its source is always a scan. */
    Pipeline scan(Plan.Scan scan, List<DynamicFilter> dynamicFilters) {
        List<KeyFilter> keys = dynamicFilters.stream()
                .map(dynamicFilter -> new KeyFilter(
                        scan.output().get(dynamicFilter.column()), dynamicFilter.table(), dynamicFilter.key()))
                .toList();
        return new Pipeline(
                new Pipeline.Scan(scan.index(), binding.bind(scan), keys, estimates.known(scan), Optional.empty()));
    }

    private Pipeline join(Plan.Join join, List<DynamicFilter> onLeft, List<DynamicFilter> onRight) {
        JoinOrderPlanner.Sides sides = order.sides(join, onLeft, onRight);
        Estimate left = sides.left();
        Estimate right = sides.right();
        Lookup byKeys = lookup(join, sides, onLeft, onRight, false);
        Lookup lookup =
                byKeys == Lookup.NEITHER && countsOnNumbers ? lookup(join, sides, onLeft, onRight, true) : byKeys;
        boolean looksUpRight = lookup == Lookup.RIGHT;
        boolean looksUpLeft = lookup == Lookup.LEFT;
        boolean leftDrives = looksUpLeft || (!looksUpRight && sides.leftBuilds());
        Expr residual = binding.bind(join.residual());
        List<BuildKey> tableKeys = join.keys().stream()
                .map(key -> new BuildKey(leftDrives ? key.left() : key.right(), key.nullsMatch()))
                .toList();
        List<Integer> probeKeys = join.keys().stream()
                .map(key -> leftDrives ? key.right() : key.left())
                .toList();

        Pipeline driving = leftDrives ? pipeline(join.left(), onLeft) : rightSide(join, residual, onRight);
        List<Type> probeTypes = (leftDrives ? join.right() : join.left()).types();
        Step.Probe probe = new Step.Probe(tables.size(), leftDrives, join.kind(), probeTypes, probeKeys, residual);
        double tableRows = (leftDrives ? left : right).rows();
        boolean concise = star.suitsConciseTable(join, tableRows)
                && !probe.tracksTable()
                && (looksUpLeft || looksUpRight || probe.keepsUnmatchedInput());
        int table = tables.size();
        tables.add(new PhysicalPlan.Table(
                driving, (leftDrives ? join.left() : join.right()).types(), tableKeys, tableRows, concise));
        if (leftDrives == sides.leftBuilds()) {
            bases.put(table, sides.basis());
        }
        if (lookup != byKeys || (inTerms && !probe.keepsUnmatchedInput() && tableRows >= Costs.LOOKED_UP_KEYS)) {
            needingNumbers.add(table);
        }
        if (looksUpLeft || looksUpRight) {
            return (leftDrives ? pipeline(join.right(), onRight) : pipeline(join.left(), onLeft))
                    .then(probe.asLookup((leftDrives ? right : left).rows()));
        }

        List<DynamicFilter> dynamicFilters = new ArrayList<>(leftDrives ? onRight : onLeft);
        for (int key = 0; key < probeKeys.size() && !probe.keepsUnmatchedInput(); key++) {
            // A shard cannot look up whole arrays.
            if (!probeTypes.get(probeKeys.get(key)).isArray()) {
                var added = new DynamicFilter(
                        probeKeys.get(key),
                        table,
                        key,
                        leftDrives ? left : right,
                        leftDrives ? join.left() : join.right(),
                        tableKeys.get(key).column());
                dynamicFilters.removeIf(older -> replaces(added, older, leftDrives ? onLeft : onRight));
                dynamicFilters.add(added);
            }
        }
        return (leftDrives ? rightSide(join, residual, dynamicFilters) : pipeline(join.left(), dynamicFilters))
                .then(probe);
    }

    /** The side of a join that is only looked up. */
    private enum Lookup {
        NEITHER,
        LEFT,
        RIGHT
    }

    /** Numbers matter only for a side that would not be the table anyway. */
    private Lookup lookup(
            Plan.Join join,
            JoinOrderPlanner.Sides sides,
            List<DynamicFilter> onLeft,
            List<DynamicFilter> onRight,
            boolean byNumbers) {
        if ((!byNumbers || sides.leftBuilds())
                && order.mayLookUp(join, join.right(), onRight)
                && star.looksUp(join, false, onLeft, sides.left(), sides.right(), byNumbers)) {
            return Lookup.RIGHT;
        }
        return !(byNumbers && sides.leftBuilds())
                        && order.mayLookUp(join, join.left(), onLeft)
                        && star.looksUp(join, true, onRight, sides.right(), sides.left(), byNumbers)
                ? Lookup.LEFT
                : Lookup.NEITHER;
    }

    /** Whether each table of its plan that pays only as numbers can go so. */
    boolean getsItsNumbers(PhysicalPlan plan) {
        return needingNumbers.stream()
                .allMatch(table -> Stream.concat(
                                Stream.of(plan.answer()), plan.tables().stream().map(PhysicalPlan.Table::pipeline))
                        .flatMap(PhysicalPlanner::withArms)
                        .filter(pipeline ->
                                StageSplit.tablesOf(pipeline.steps()).contains(table))
                        .flatMap(pipeline -> NumberedJoin.of(plan, pipeline, counts).stream())
                        .anyMatch(join -> join.numbers(table)));
    }

    private static Stream<Pipeline> withArms(Pipeline pipeline) {
        return pipeline.source() instanceof Pipeline.Union union
                ? Stream.concat(Stream.of(pipeline), union.inputs().stream().flatMap(PhysicalPlanner::withArms))
                : Stream.of(pipeline);
    }

    /** Whether the older filter has gone into the build side's own key, whose values then say all that it does. */
    private boolean replaces(DynamicFilter added, DynamicFilter older, List<DynamicFilter> onBuild) {
        return older.column() == added.column()
                && onBuild.stream()
                        .anyMatch(filter -> filter.table() == older.table()
                                && filter.key() == older.key()
                                && filter.column() == added.buildColumn())
                && estimates.key(added.build(), added.buildColumn()).takesKeys();
    }

    /** A semi or anti join asks only whether a row exists, so repeats need not leave the workers. */
    private Pipeline rightSide(Plan.Join join, Expr residual, List<DynamicFilter> dynamicFilters) {
        boolean existence = join.kind() == Plan.Join.Kind.SEMI || join.kind() == Plan.Join.Kind.ANTI;
        if (!existence || !residual.equals(Expr.TRUE)) {
            return pipeline(join.right(), dynamicFilters);
        }
        return join.keys().isEmpty()
                ? pipeline(firstRow(join.right(), List.of()), List.of())
                : distinct(pipeline(join.right(), dynamicFilters), join.right().types());
    }

    private static Plan firstRow(Plan input, List<SortKey> order) {
        return new Plan.Sort(input, order, new Expr.Literal(Type.BIGINT, null), new Expr.Literal(Type.BIGINT, 1L));
    }

    static Pipeline distinct(Pipeline pipeline, List<Type> types) {
        List<Integer> all = IntStream.range(0, types.size()).boxed().toList();
        return all.isEmpty()
                ? pipeline
                : pipeline.then(new Step.Aggregate(Step.Aggregate.Phase.WHOLE, types, all, List.of()));
    }

    /** Keys that would filter its input stand for columns that a rewrite moves, and leave it few rows anyway. */
    private Pipeline aggregate(Plan.Aggregate aggregate, List<DynamicFilter> dynamicFilters) {
        if (!dynamicFilters.isEmpty()) {
            return aggregateAsItIs(aggregate, dynamicFilters);
        }
        return PivotTotals.of(aggregate, estimates::values)
                .filter(_ -> counts.mayTotalEarly(aggregate.calls()))
                .map(steps -> pipeline(steps, List.of()))
                .or(() -> OuterJoinTotals.of(aggregate, this::isWorthSubtracting, estimates::countAlike)
                        .map(this::terms))
                .orElseGet(() -> aggregateAsItIs(aggregate, dynamicFilters));
    }

    /** If the left side has the fewer rows, it is the table, and its keys find their partners. */
    private boolean isWorthSubtracting(Plan.Join join) {
        if (!countsOnNumbers || join.keys().getFirst().nullsMatch()) {
            return false;
        }
        JoinOrderPlanner.Sides sides = order.sides(join, List.of(), List.of());
        return !sides.leftBuilds()
                && (counts.isForced()
                        || (sides.left().rows() >= Costs.SUBTRACTED_ROWS
                                && sides.right().documents() >= Costs.LOOKED_UP_KEYS
                                && sides.left().documents() > sides.right().documents()));
    }

    private Pipeline terms(Plan totals) {
        boolean before = inTerms;
        inTerms = true;
        Pipeline planned = pipeline(totals, List.of());
        inTerms = before;
        return planned;
    }

    private Pipeline aggregateAsItIs(Plan.Aggregate aggregate, List<DynamicFilter> dynamicFilters) {
        var whole = new Step.Aggregate(
                Step.Aggregate.Phase.WHOLE, aggregate.input().types(), aggregate.groupBy(), aggregate.calls());
        if (aggregate.groupBy().isEmpty()
                && (aggregate.calls().size() == 1 || (aggregate.calls().size() == 2 && isWholeIndex(aggregate.input())))
                && aggregate.calls().stream().allMatch(PhysicalPlanner::isExtreme)) {
            // Scans and joins can stop early for the first row of an order.
            List<Pipeline> firsts = Lists.map(aggregate.calls(), call -> {
                SortKey order = new SortKey(call.args().getFirst(), call.kind() == AggregateCall.Kind.MAX, false);
                return pipeline(firstRow(aggregate.input(), List.of(order)), List.of());
            });
            return firsts.size() == 1
                    ? firsts.getFirst().then(whole)
                    : new Pipeline(new Pipeline.Union(firsts), List.of(whole));
        }
        if (aggregate.calls().stream().anyMatch(AggregateCall::distinct)) {
            Plan read = belowProjection(aggregate.input());
            boolean isNumbered = countsOnNumbers && read instanceof Plan.Join join && isOfTwoScans(join);
            return DistinctAggregate.plan(
                    whole,
                    (several, onlyDistinct) -> {
                        Plan input = onlyDistinct
                                .filter(_ -> isNumbered && dynamicFilters.isEmpty())
                                .flatMap(columns -> ofSmallerSide(aggregate.input(), columns))
                                .orElse(aggregate.input());
                        return several && isNumbered ? terms(input) : pipeline(input, dynamicFilters);
                    },
                    (read instanceof Plan.Scan || isNumbered) && dynamicFilters.isEmpty());
        }
        return pipeline(aggregate.input(), dynamicFilters).then(whole);
    }

    /** For a join that {@link #isOfTwoScans}. */
    private Optional<Plan> ofSmallerSide(Plan rows, List<Integer> columns) {
        JoinOrderPlanner.Sides sides = order.sides((Plan.Join) belowProjection(rows), List.of(), List.of());
        return OneSidedJoin.of(rows, columns, sides.leftBuilds(), estimates::countAlike);
    }

    private static Plan belowProjection(Plan plan) {
        return plan instanceof Plan.Project project ? project.input() : plan;
    }

    /** Whether it is a join that can go by numbers, and whose smaller index is the table. */
    private boolean isOfTwoScans(Plan.Join join) {
        if (join.kind() != Plan.Join.Kind.INNER
                || join.keys().size() != 1
                || !(join.left() instanceof Plan.Scan && join.right() instanceof Plan.Scan)) {
            return false;
        }
        JoinOrderPlanner.Sides sides = order.sides(join, List.of(), List.of());
        return sides.leftBuilds() == (sides.left().documents() < sides.right().documents());
    }

    private static boolean isWholeIndex(Plan plan) {
        return plan instanceof Plan.Scan scan && scan.filter().equals(Expr.TRUE);
    }

    private static boolean isExtreme(AggregateCall call) {
        return (call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX)
                && call.filter() < 0
                && call.type().storage() != Type.Storage.OBJECT;
    }

    private Pipeline sort(Plan.Sort sort, List<DynamicFilter> dynamicFilters) {
        Step.Limit limit = binding.bind(sort.offset(), sort.limit());
        if (limit.count() == 0) {
            return noRows(sort);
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

    private List<Step> windowSteps(Plan.Window window) {
        List<Type> types = window.input().types();
        List<SortKey> keys = Lists.concat(
                Lists.map(window.partition(), column -> new SortKey(column, false, false)), window.order());
        long most = window.cutoff().map(binding::bind).orElse(Step.ALL);
        WindowCall.Kind limited = window.cutoff().map(Plan.Window.Cutoff::kind).orElse(WindowCall.Kind.ROW_NUMBER);
        List<WindowCall.Kind> kinds = Lists.map(window.calls(), WindowCall::kind);
        Step functions = kinds.stream().allMatch(WindowCall.Kind::isRank)
                ? new Step.Rank(window.partition(), window.order(), kinds, limited, most)
                : new Step.Window(types, window.partition(), window.order(), window.calls());
        boolean isTopN = window.partition().isEmpty() && limited == WindowCall.Kind.ROW_NUMBER;
        return keys.isEmpty()
                ? List.of(functions)
                : List.of(new Step.Sort(types, keys, isTopN ? most : Step.ALL), functions);
    }

    private Pipeline recursion(Plan.Recursive recursive) {
        int table = addTable(pipeline(recursive.seed(), List.of()), recursive.types(), List.of(), 0);
        workTables.put(recursive.id(), table);
        return new Pipeline(new Pipeline.Recursion(table, pipeline(recursive.step(), List.of()), recursive.distinct()));
    }

    private Pipeline apply(Plan.Apply apply, List<DynamicFilter> dynamicFilters) {
        List<Expr> columns = new ArrayList<>();
        apply.input().types().forEach(type -> columns.add(new Expr.Ref(columns.size(), type)));
        int width = columns.size();
        columns.add(apply.reached());
        columns.addAll(apply.values());
        return new Pipeline(new Pipeline.Apply(
                pipeline(new Plan.Project(apply.input(), columns), dynamicFilters), width, apply.call()));
    }

    private Pipeline with(Plan.With with) {
        for (Plan shared : with.shared()) {
            estimates.addShared(shared);
            sharedTables.add(addTable(pipeline(shared, List.of()), shared.types(), List.of(), 0));
        }
        return pipeline(with.body(), List.of());
    }

    int addTable(Pipeline pipeline, List<Type> types, List<BuildKey> keys, double expectedRows) {
        tables.add(new PhysicalPlan.Table(pipeline, types, keys, expectedRows, false));
        return tables.size() - 1;
    }
}
