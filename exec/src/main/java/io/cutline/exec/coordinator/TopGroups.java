package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.coordinator.JoinStrategy.Outcome;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.RowCollector;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.LateKey;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The first groups of a join, by a sum or count in falling order, where each group belongs to one key. Workers need not send every
 * group. They send their largest partial sums and a bound on the rest, which bounds each key's total from above. The keys with the
 * highest bounds are then joined exactly. If enough of their groups lie strictly above every other key's bound, no other can matter.
 *
 * <p>By numbers, a group may also be all the keys whose rows of the table have some <i>labels</i> in common, such as a name. Its bound is
 * then the sum of theirs, as {@link MemberGroups} finds it.
 *
 * <p>Where the groups hold only the key and its total, and every worker has named the first ones, the bounds are the answer: see
 * {@link WholeTotals}. That saves the two rounds in which candidates are fetched and joined.
 *
 * <p>This is Cao and Wang's threshold method. A negative partial sum counts as 0, and a NULL that sorts first as infinite.
 */
final class TopGroups {
    /** With fewer keys, all the groups cost less than a second round. */
    private static final Knob MANY_KEYS = new Knob("top_groups.many_keys", 20_000, 2);

    private static final int MOST_KEPT = 1000;
    private static final Knob SPARE_GROUPS = new Knob("top_groups.spare_groups", 64, 1);
    private static final int GROUPS_PER_KEPT = 4;

    /** A key that several of the table's rows have counts several times. While those are this rare, they are all candidates. */
    private static final int KEYS_PER_REPEATED = 32;

    /** A label is worth trying if at most so many of the table's rows have each of its values, on average. */
    private static final int KEYS_PER_LABEL = 8;

    /** Far more than the rounding of the bounds can add up to. */
    private static final double MARGIN = 1 + 1e-6;

    private final PhysicalPlan plan;
    private final Pipeline pipeline;
    private final Pipeline.Scan scan;
    private final int probeAt;
    private final int sortAt;
    private final Step.Probe probe;
    private final Step.Sort sort;

    /** The key, and then what the call reads, over the join's input. */
    private final List<Expr> inputs;

    private final AggregateCall call;

    /** The table's columns that are grouped by. Empty if the key is among the groups. */
    private final List<Integer> labels;

    /** @param others the highest bound of any key that is not among them, if the table has it once */
    private record Candidates(Batch keys, double others) {}

    private TopGroups(
            PhysicalPlan plan,
            Pipeline pipeline,
            int probeAt,
            int sortAt,
            List<Expr> inputs,
            AggregateCall call,
            List<Integer> labels) {
        this.labels = labels;
        this.plan = plan;
        this.pipeline = pipeline;
        this.probeAt = probeAt;
        this.sortAt = sortAt;
        this.inputs = inputs;
        this.call = call;
        scan = (Pipeline.Scan) pipeline.source();
        probe = (Step.Probe) pipeline.steps().get(probeAt);
        sort = (Step.Sort) pipeline.steps().get(sortAt);
    }

    /**
     * Empty unless the pipeline is a scan, an inner join, an aggregate and a sort of that kind, with only projections between them.
     *
     * @param always whether to use it however few the keys
     */
    static Optional<TopGroups> of(PhysicalPlan plan, Pipeline pipeline, boolean always) {
        List<Step> steps = pipeline.steps();
        int probeAt = (int) steps.stream()
                .takeWhile(step -> step instanceof Step.Filter || step instanceof Step.Project)
                .count();
        int aggregateAt = afterProjection(steps, probeAt + 1);
        int sortAt = afterProjection(steps, aggregateAt + 1);
        if (!(pipeline.source() instanceof Pipeline.Scan
                && sortAt < steps.size()
                && steps.get(probeAt) instanceof Step.Probe probe
                && steps.get(aggregateAt) instanceof Step.Aggregate aggregate
                && steps.get(sortAt) instanceof Step.Sort sort
                && probe.kind() == Plan.Join.Kind.INNER
                && probe.keys().size() == 1
                && probe.residual().equals(Expr.TRUE)
                && aggregate.phase() == Phase.WHOLE
                && sort.keep() <= MOST_KEPT
                && !sort.keys().isEmpty()
                && sort.keys().getFirst().descending()
                && valueBefore(
                                steps,
                                sortAt,
                                sort.types(),
                                sort.keys().getFirst().column())
                        instanceof Ref first
                && first.index() >= aggregate.groupBy().size())) {
            return Optional.empty();
        }
        PhysicalPlan.Table table = plan.tables().get(probe.table());
        AggregateCall call =
                aggregate.calls().get(first.index() - aggregate.groupBy().size());
        IntFunction<Expr> values = column -> valueBefore(steps, aggregateAt, aggregate.types(), column);
        int inputStart = probe.tableIsLeft() ? table.types().size() : 0;
        int inputKey = inputStart + probe.keys().getFirst();
        int tableKey = (probe.tableIsLeft() ? 0 : probe.types().size())
                + table.keys().getFirst().column();
        IntPredicate isInput = column ->
                column >= inputStart && column < inputStart + probe.types().size();
        List<Expr> groups = aggregate.groupBy().stream().map(values::apply).toList();
        List<Expr> read = call.columns().stream().map(values::apply).toList();
        int tableStart = probe.tableIsLeft() ? 0 : probe.types().size();
        boolean hasKey = groups.stream()
                .anyMatch(group -> group instanceof Ref ref && (ref.index() == inputKey || ref.index() == tableKey));
        List<Integer> labels = groups.stream()
                .filter(group -> !hasKey && group instanceof Ref ref && !isInput.test(ref.index()))
                .map(group -> ((Ref) group).index() - tableStart)
                .toList();
        boolean possible = isWholeSum(call, aggregate.types())
                && !table.keys().getFirst().nullsMatch()
                && (hasKey || !labels.isEmpty())
                // A part of a key's rows could sum to more than all of them do.
                && groups.stream()
                        .flatMapToInt(group -> Exprs.columns(group).stream())
                        .allMatch(column -> column == inputKey || !isInput.test(column))
                && read.stream()
                        .allMatch(value -> !Exprs.canFail(value)
                                && Exprs.columns(value).stream().allMatch(isInput));
        if (!possible || !(always || table.expectedRows() >= MANY_KEYS.value())) {
            return Optional.empty();
        }
        List<Expr> inputs = new ArrayList<>(
                List.of(new Ref(inputKey - inputStart, probe.types().get(inputKey - inputStart))));
        AggregateCall moved = call.moved(column -> {
            inputs.add(Exprs.remap(values.apply(column), at -> at - inputStart));
            return inputs.size() - 1;
        });
        return Optional.of(new TopGroups(plan, pipeline, probeAt, sortAt, inputs, moved, labels));
    }

    private static int afterProjection(List<Step> steps, int at) {
        return at < steps.size() && steps.get(at) instanceof Step.Project ? at + 1 : at;
    }

    /** A column of a step's input, over the columns before the projection in front of it, if there is one. */
    private static Expr valueBefore(List<Step> steps, int at, List<Type> types, int column) {
        return steps.get(at - 1) instanceof Step.Project project
                ? project.columns().get(column)
                : new Ref(column, types.get(column));
    }

    private static boolean isWholeSum(AggregateCall call, List<Type> types) {
        return !call.distinct()
                && !call.merges()
                && (call.kind() == AggregateCall.Kind.COUNT
                        || (call.kind() == AggregateCall.Kind.SUM
                                && types.get(call.args().getFirst()).isInteger()));
    }

    /** Whether each group belongs to one key, as it must for a join by keys. */
    boolean groupsByKey() {
        return labels.isEmpty();
    }

    /** Fills the join's table. Empty if that has spilled, or has no keys. */
    Optional<JoinStrategy> byKeys(Scans scans, Context outer) {
        return groupsByKey() && outer.tables().apply(probe.table()) instanceof JoinTable table && table.mayMatch()
                ? Optional.of(attempt -> answer(table, scans, attempt.context(), attempt.out()))
                : Optional.empty();
    }

    private Outcome answer(JoinTable table, Scans scans, Context context, Sink out) {
        Memory held = context.memory();
        RowCollector bounds = new RowCollector(held);
        run(scans, bounding(scans, scans.maxTerms(scan), false), context, bounds);
        Candidates candidates =
                candidates(bounds.drain(boundsOf(inputs.getFirst().type())), scans);
        IntSummaryStatistics repeats = table.rowsOfRepeatedKeys().summaryStatistics();
        boolean withRepeated = repeats.getCount() <= table.keyCount() / KEYS_PER_REPEATED;
        double bound = candidates.others * (withRepeated ? 1 : repeats.getMax()) * MARGIN;
        JoinTable few = JoinTable.of(
                table.rowsWith(
                        JoinTable.of(candidates.keys, List.of(new BuildKey(0, false)), context.part()), withRepeated),
                plan.tables().get(probe.table()).keys(),
                context.part());
        RowCollector best = new RowCollector(held);
        if (Double.isFinite(bound) && few.mayMatch()) {
            run(scans, untilSorted().steps(), context.withTables(Map.of(probe.table(), few)), best);
        }
        return finishIfProved(best.drain(sort.types()), bound, few.keyCount(), table.keyCount(), scans, context, out);
    }

    /** The same from a join index. Only the candidates' values are fetched. */
    Optional<JoinStrategy> byNumbers(Scans scans, PipelineRunner.Observer observer) {
        Pipeline sorted = untilSorted();
        return scans.numbered(plan, sorted).flatMap(join -> {
            NumberedSide driver = join.sides().getFirst();
            int key = scan.spec().output().indexOf(driver.column());
            boolean repeatsMembers =
                    driver.steps().stream().anyMatch(step -> step instanceof Step.Probe other && other.pairs());
            boolean mayBeWhole = holdsOnlyKeyAndTotal(driver);
            // Each key is bounded in one piece, so all places count as one range.
            return LateKey.carry(bounding(scans, Integer.MAX_VALUE, false), key, true, _ -> 0)
                    .filter(_ -> !repeatsMembers
                            && (groupsByKey() || (driver.table() == probe.table() && hasManyValues(driver, scans))))
                    .map(bounding -> attempt -> {
                        var run = new NumberedJoinRun(join, sorted, plan, attempt.numbered(), observer);
                        return groupsByKey()
                                ? answer(run, bounding.steps(), mayBeWhole, scans, attempt.context(), attempt.out())
                                : answerByLabels(run, bounding.steps(), scans, attempt.context(), attempt.out());
                    });
        });
    }

    /** Whether the groups could be made from the bounds alone. Each member must be one row of the table, which adds nothing to them. */
    private boolean holdsOnlyKeyAndTotal(NumberedSide driver) {
        Type keyType = inputs.getFirst().type();
        PhysicalPlan.Table table = plan.tables().get(probe.table());
        int inputKey =
                (probe.tableIsLeft() ? table.types().size() : 0) + probe.keys().getFirst();
        int tableKey = (probe.tableIsLeft() ? 0 : probe.types().size())
                + table.keys().getFirst().column();
        Step.Aggregate aggregate = aggregate();
        // Equal values of other types may be spelled apart.
        return (keyType == Type.TEXT || keyType.isInteger())
                && driver.table() == probe.table()
                && aggregate.calls().size() == 1
                && (call.type() == Type.BIGINT || call.type() == Type.NUMERIC)
                && Lists.all(
                        aggregate.groupBy(),
                        column -> valueBefore(pipeline.steps(), aggregateAt(), aggregate.types(), column)
                                        instanceof Ref ref
                                && ref.type() == keyType
                                && (ref.index() == inputKey || ref.index() == tableKey))
                && Lists.all(table.pipeline().steps(), step -> step instanceof Step.Project && cannotFail(step))
                && Lists.all(pipeline.steps().subList(probeAt + 1, aggregateAt()), TopGroups::cannotFail);
    }

    private static boolean cannotFail(Step projection) {
        return !Lists.any(((Step.Project) projection).columns(), Exprs::canFail);
    }

    private int aggregateAt() {
        return afterProjection(pipeline.steps(), probeAt + 1);
    }

    private Step.Aggregate aggregate() {
        return (Step.Aggregate) pipeline.steps().get(aggregateAt());
    }

    private Outcome answer(
            NumberedJoinRun sorted, List<Step> bounding, boolean mayBeWhole, Scans scans, Context context, Sink out) {
        List<NumberedSide> sides = List.of(sorted.driver().placesOnly());
        Type keyType = inputs.getFirst().type();
        Members all = sorted.driver().key().type() == keyType
                ? sorted.selectPlacesOrKeys(sides.getFirst(), context)
                : sorted.select(sides.getFirst(), context);
        // Classes have no places, so their bounds come by key, with the rows counted for each of its members.
        boolean byKey = all.classes().isPresent();
        RowCollector bounds = new RowCollector(context.memory());
        boolean counted = byKey && mayBeWhole;
        sorted.scan(
                sides, List.of(all), byKey ? bounding(scans, Integer.MAX_VALUE, counted) : bounding, context, bounds);
        List<Type> types = boundsOf(byKey ? keyType : Type.INTEGER);
        Batch rows = bounds.drain(counted ? Lists.concat(types, List.of(Type.BIGINT)) : types);
        if (counted && finishIfWhole(WholeTotals.of(rows), scans, context, out)) {
            return JoinStrategy.DONE;
        }
        // Each place of a key has the bound of the whole key. So a key that is joined only in part proves nothing.
        Candidates candidates = candidates(rows, scans);
        Vector found = candidates.keys.column(0);
        double bound = candidates.others * MARGIN;
        RowCollector best = new RowCollector(context.memory());
        if (Double.isFinite(bound) && found.size() > 0) {
            Members few = byKey ? sorted.fetch(found, context) : sorted.fetch(all.numbersAt(inOrder(found)), context);
            sorted.run(List.of(few), context, best);
        }
        return finishIfProved(best.drain(sort.types()), bound, found.size(), all.size(), scans, context, out);
    }

    /** Gives the sink all its rows and says so, or gives it none. */
    private boolean finishIfWhole(WholeTotals whole, Scans scans, Context context, Sink out) {
        RowCollector best = new RowCollector(context.memory());
        Sink sorting = context.open(pipeline.steps().subList(aggregateAt() + 1, sortAt + 1), best);
        context.emit(whole.asGroups(aggregate().groupBy().size(), call.type()), sorting);
        sorting.finish();
        Batch rows = best.drain(sort.types());
        boolean proved = isProved(rows, whole.others() * MARGIN);
        if (proved) {
            scans.note("Top groups: every worker named the first keys, and the bounds ruled out the rest");
            finish(rows, context, out);
        }
        return proved;
    }

    /** Labels of few values make groups of many keys, whose bounds prove nothing. */
    private static boolean hasManyValues(NumberedSide side, Scans scans) {
        Pipeline.Scan origin = side.origin();
        double documents = origin.estimate().map(Estimate::documents).orElse(0.0);
        return scans.isForced()
                || origin.spec().output().stream()
                        .map(origin.spec().columns()::get)
                        .anyMatch(column -> column.fullText()
                                || column.isId()
                                || (!column.type().isArray()
                                        && scans.statistics(origin.index(), column, documents)
                                                                .distinct()
                                                        * KEYS_PER_LABEL
                                                >= documents));
    }

    private Outcome answerByLabels(
            NumberedJoinRun sorted, List<Step> bounding, Scans scans, Context context, Sink out) {
        Members all = sorted.select(sorted.driver(), context);
        if (all.classes().isPresent()) {
            return new Outcome.Declined(
                    JoinMethod.Premise.GROUP_BOUNDS, "Top groups: not tried, since the groups were few");
        }
        MemberGroups groups = new MemberGroups(sorted.driver(), all, labels, context);
        RowCollector bounds = new RowCollector(context.memory());
        sorted.scan(List.of(sorted.driver().placesOnly()), List.of(all), bounding, context, bounds);
        Batch rows = bounds.drain(boundsOf(Type.INTEGER));
        Map<Integer, Double> excess = IntStream.range(0, rows.rows())
                .filter(row -> !rows.column(0).isNull(row))
                .boxed()
                .collect(Collectors.toMap(
                        row -> Math.toIntExact((Long) rows.column(0).get(row)),
                        row -> (Double) rows.column(2).get(row)));
        var candidates = groups.highest(GROUPS_PER_KEPT * keptByWorkers(scans), thresholdOf(rows), excess);
        int[] places = candidates.places();
        double bound = candidates.others() * MARGIN;
        RowCollector best = new RowCollector(context.memory());
        if (Double.isFinite(bound) && places.length > 0) {
            sorted.run(List.of(all.only(places)), context, best);
        }
        return finishIfProved(best.drain(sort.types()), bound, places.length, all.size(), scans, context, out);
    }

    private static int[] inOrder(Vector places) {
        return Arrays.stream(((LongVector) places).values())
                .mapToInt(Math::toIntExact)
                .sorted()
                .toArray();
    }

    /** The pipeline up to its sort, with a scan of its own, since reports know scans by identity. */
    private Pipeline untilSorted() {
        return new Pipeline(scan.withKeys(scan.keys()), pipeline.steps().subList(0, sortAt + 1));
    }

    private Outcome finishIfProved(
            Batch rows, double bound, int joined, int keys, Scans scans, Context context, Sink out) {
        String tried = String.format(Locale.ROOT, "Top groups: %,d of %,d keys were joined, and ", joined, keys);
        if (!isProved(rows, bound)) {
            return new Outcome.Declined(
                    JoinMethod.Premise.GROUP_BOUNDS, tried + "then all, since the bounds did not rule out the rest");
        }
        scans.note(tried + "the bounds ruled out the rest");
        finish(rows, context, out);
        return JoinStrategy.DONE;
    }

    private boolean isProved(Batch sorted, double bound) {
        return sorted.rows() == sort.keep()
                && isAbove(sorted.column(sort.keys().getFirst().column()).get(sorted.rows() - 1), bound);
    }

    private void finish(Batch rows, Context context, Sink out) {
        Sink rest = context.open(
                pipeline.steps().subList(sortAt + 1, pipeline.steps().size()), out);
        context.emit(rows, rest);
        rest.finish();
    }

    private boolean isAbove(Object sum, double bound) {
        return sum == null ? sort.keys().getFirst().nullsFirst() : ((Number) sum).doubleValue() > bound;
    }

    private static List<Type> boundsOf(Type key) {
        return List.of(key, Type.INTEGER, Type.DOUBLE);
    }

    private int keptByWorkers(Scans scans) {
        return scans.isForced() ? (int) sort.keep() + 2 : SPARE_GROUPS.value() + GROUPS_PER_KEPT * (int) sort.keep();
    }

    /**
     * Steps that give the keys' bounds, as {@link Step.LargestGroups} describes them.
     *
     * @param counted whether a last column says how many shares of the scan have named each
     */
    private List<Step> bounding(Scans scans, int cap, boolean counted) {
        List<Type> types = inputs.stream().map(Expr::type).toList();
        List<Type> bounds = boundsOf(types.getFirst());
        int keep = keptByWorkers(scans);
        List<Step> steps = new ArrayList<>(pipeline.steps().subList(0, probeAt));
        steps.add(new Step.Project(inputs));
        steps.add(new Step.LargestGroups(
                new Step.Aggregate(Phase.PARTIAL, types, List.of(0), List.of(call)),
                keep,
                sort.keys().getFirst().nullsFirst(),
                cap,
                false));
        var excess = new AggregateCall(AggregateCall.Kind.SUM, Type.DOUBLE, List.of(2), false, -1);
        var shares = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        steps.add(new Step.Aggregate(
                Phase.WHOLE, bounds, List.of(0, 1), counted ? List.of(excess, shares) : List.of(excess)));
        return steps;
    }

    private Candidates candidates(Batch rows, Scans scans) {
        double[] sums = ((DoubleVector) rows.column(2)).values();
        double thresholds = thresholdOf(rows);
        int[] reported = IntStream.range(0, rows.rows())
                .filter(row -> !rows.column(0).isNull(row))
                .boxed()
                .sorted(Comparator.comparingDouble(row -> -sums[row]))
                .mapToInt(row -> row)
                .toArray();
        int count = Math.min(reported.length, GROUPS_PER_KEPT * keptByWorkers(scans));
        return new Candidates(
                new Batch(count, List.of(rows.column(0).gather(reported, count))),
                thresholds + (count < reported.length ? sums[reported[count]] : 0));
    }

    /** The bound of a key that no worker has named. */
    private static double thresholdOf(Batch bounds) {
        double[] sums = ((DoubleVector) bounds.column(2)).values();
        return IntStream.range(0, bounds.rows())
                .filter(bounds.column(0)::isNull)
                .mapToDouble(row -> sums[row])
                .max()
                .orElse(0);
    }

    /** As a scan of its own, since reports know scans by identity. */
    private void run(Scans scans, List<Step> steps, Context context, Sink out) {
        scans.run(scan.withKeys(scan.keys()), List.of(), steps, context, Scans.Reader.PLAIN, out);
    }
}
