package io.cutline.plan.physical;

import io.cutline.core.data.Column;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.numbering.Numberings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * A pipeline whose scan does some of its joins, in a join index. It gives the same rows as the pipeline that it was made from, which
 * is run instead if some node declines. See {@code journal/join-index-engine.md}.
 *
 * @param sides the first drives: its members lead to the scan's rows. The others are looked up for each of those
 * @param streams whether it may give rows before its scan has ended, and so cannot start over. It then has one side, which is spelled
 * @param existence present if the steps give only a bitmap of the members that have rows
 */
public record NumberedJoin(
        Pipeline.Scan scan,
        List<Step> steps,
        List<NumberedSide> sides,
        boolean streams,
        Optional<Existence> existence) {
    /** Each further side is a column of the join index. */
    private static final int MOST_SIDES = 4;
    /** So that a long nest of joins is planned in a time that grows only by its length. */
    private static final int MOST_STEPS_BEFORE = 24;

    /** A semi or anti join of the driving table, and the steps that take its rows. */
    public record Existence(boolean keepsMatched, List<Step> steps) {}

    /**
     * A join of two stored columns.
     *
     * @param at the position of its probe among the steps
     * @param output the key among the outputs of the pipeline's scan, and {@code originOutput} among those of the table's
     * @param tableSteps those of the table, less any that only drops repeats
     */
    record Candidate(
            int at,
            Step.Probe probe,
            int output,
            Pipeline.Scan origin,
            int originOutput,
            List<Step> tableSteps,
            double rows) {
        Column key() {
            return columnOf(origin, originOutput);
        }

        /** Whether each of the origin's rows is one of the table's. */
        boolean isPlain() {
            return tableSteps.stream().allMatch(Step.Project.class::isInstance);
        }
    }

    public boolean numbers(int table) {
        return sides.stream().anyMatch(side -> side.table() == table);
    }

    /** A join that finds which members have any rows, if this one would read the key of each, and has no use for the others. */
    public Optional<NumberedJoin> ofMembersWithRows() {
        NumberedSide side = sides.getFirst();
        if (sides.size() > 1
                || !side.spelled()
                || side.byPlace()
                || !scan.keys().isEmpty()
                || !side.origin().keys().isEmpty()
                || (streams && steps.stream().anyMatch(Step.Limit.class::isInstance))) {
            return Optional.empty();
        }
        return Optional.of(new NumberedJoin(
                scan.giving(List.of(side.column())),
                List.of(new Step.DistinctPlaces(0, true, false)),
                List.of(side.placesOnly(IndexJoin.Match.MEMBER_ONCE)),
                false,
                Optional.of(new Existence(true, List.of()))));
    }

    /** Empty unless that is possible, and likely to pay. */
    public static Optional<NumberedJoin> of(PhysicalPlan plan, Pipeline pipeline, PhysicalPlanner.Counts facts) {
        return of(plan, pipeline, facts, MOST_SIDES, (side, scan) -> makesFewPairs(side, scan, facts));
    }

    /** The same, with the other tables left as they are. */
    public static Optional<NumberedJoin> ofOneSide(PhysicalPlan plan, Pipeline pipeline, PhysicalPlanner.Counts facts) {
        return of(plan, pipeline, facts, 1, (side, scan) -> makesFewPairs(side, scan, facts));
    }

    /**
     * One of one side, however many pairs its hot keys make, that only counts and sums. A join index totals such a key's rows once. Whoever
     * runs it must see that its workers will, since they would otherwise give every pair.
     */
    public static Optional<NumberedJoin> ofTotals(PhysicalPlan plan, Pipeline pipeline, PhysicalPlanner.Counts facts) {
        boolean totals = pipeline.steps().stream()
                .filter(Step.Aggregate.class::isInstance)
                .limit(1)
                .anyMatch(step -> Lists.all(((Step.Aggregate) step).calls(), NumberedJoin::isTotal));
        return !totals
                ? Optional.empty()
                : of(plan, pipeline, facts, 1, (side, _) -> isNearlyUnique(side.origin, side.key(), facts))
                        .filter(join -> join.existence.isEmpty()
                                && Lists.all(
                                        join.sides,
                                        side -> side.match() == IndexJoin.Match.PAIRS
                                                && !side.spelled()
                                                && !side.byPlace()));
    }

    /** Whether a join index can compute it as it scans, given integers. */
    public static boolean isTotal(AggregateCall call) {
        return List.of(AggregateCall.Kind.COUNT, AggregateCall.Kind.SUM, AggregateCall.Kind.AVG)
                        .contains(call.kind())
                && !call.distinct()
                && !call.merges()
                && call.filter() < 0
                && call.args().size() <= 1;
    }

    private static Optional<NumberedJoin> of(
            PhysicalPlan plan,
            Pipeline pipeline,
            PhysicalPlanner.Counts facts,
            int mostSides,
            BiPredicate<Candidate, Pipeline.Scan> mayDrive) {
        if (!(pipeline.source() instanceof Pipeline.Scan scan) || scan.keys().isEmpty() || !isWhole(scan, facts)) {
            return Optional.empty();
        }
        return onSingleKeys(plan, pipeline, facts, mostSides, mayDrive)
                .or(() -> CompositeKey.narrowings(plan, pipeline)
                        .flatMap(one -> onSingleKeys(one.plan(), one.pipeline(), facts, mostSides, mayDrive)
                                .filter(join -> join.numbers(one.table()))
                                .stream())
                        .findFirst());
    }

    private static Optional<NumberedJoin> onSingleKeys(
            PhysicalPlan plan,
            Pipeline pipeline,
            PhysicalPlanner.Counts facts,
            int mostSides,
            BiPredicate<Candidate, Pipeline.Scan> mayDrive) {
        var scan = (Pipeline.Scan) pipeline.source();
        List<Step> steps = pipeline.steps();
        List<Candidate> possible = IntStream.range(0, Math.min(steps.size(), MOST_STEPS_BEFORE))
                .mapToObj(at -> candidate(plan, pipeline, at))
                .flatMap(Optional::stream)
                .filter(side -> isWhole(side.origin, facts) && isOnlyReader(plan, pipeline, side.probe.table()))
                .filter(side -> suits(side.origin, scan, facts))
                .toList();
        Optional<Candidate> driver = possible.stream()
                .filter(side -> !side.probe.keepsUnmatchedInput())
                .min(Comparator.comparingDouble(side -> share(plan, side.probe.table())));
        if (driver.isEmpty()) {
            return Optional.empty();
        }
        boolean streams = steps.stream().noneMatch(NumberedJoin::waitsForAllRows);
        List<Candidate> chosen = new ArrayList<>(List.of(driver.get()));
        possible.stream()
                .filter(side -> !streams && side.at != driver.get().at && !groups(steps.subList(0, side.at)))
                .filter(side ->
                        facts.isForced() || (side.rows >= Costs.LOOKED_UP_KEYS && makesFewPairs(side, scan, facts)))
                .limit(mostSides - 1L)
                .forEach(chosen::add);
        return facts.isForced() || (pays(plan, scan, chosen) && mayDrive.test(driver.get(), scan))
                ? new TagRewrite(plan, scan, steps, streams).joining(chosen)
                : Optional.empty();
    }

    /**
     * The candidates of a {@link TopNPushdown}, found by the numbers of its sketches' keys. Empty if some can only be hashed.
     *
     * @param steps may give rows at once, which whoever runs it must drop if it starts over
     */
    public static Optional<NumberedJoin> sifting(
            Pipeline.Scan scan, List<TopNPushdown.Sketch> sketches, List<Step> steps, PhysicalPlanner.Counts facts) {
        List<Column> columns = new ArrayList<>(scan.spec().columns());
        List<NumberedSide> sides = new ArrayList<>();
        for (TopNPushdown.Sketch sketch : sketches.stream()
                .sorted(Comparator.comparingDouble(
                        each -> (double) each.expectedKeys() / Math.max(1, documents(each.scan()))))
                .toList()) {
            Pipeline.Scan origin = sketch.scan();
            Column key = columnOf(origin, 0);
            Column column = columns.get(sketch.column());
            if (!isWhole(origin, facts)
                    || !canMeet(key, column)
                    || !(facts.isForced() || (suits(origin, scan, facts) && isNearlyUnique(origin, key, facts)))) {
                return Optional.empty();
            }
            // At a position of its own, so that the output has the key and no tag.
            sides.add(NumberedSide.filtering(columns.size(), key, origin));
            columns.add(column);
        }
        ScanSpec spec = new ScanSpec(
                columns, scan.spec().filter(), List.of(), scan.spec().output());
        var wider = new Pipeline.Scan(scan.index(), spec, scan.keys(), scan.estimate(), scan.extent());
        return Optional.of(new NumberedJoin(wider, steps, sides, false, Optional.empty()))
                .filter(_ -> isWhole(scan, facts) && sides.size() <= MOST_SIDES);
    }

    /** Whether a scan for a list of keys may be worth finding their numbers first. */
    public static boolean mayLocate(Pipeline.Scan scan, PhysicalPlanner.Counts facts) {
        return (facts.isForced() || documents(scan) >= Costs.LOCATED_DOCUMENTS) && isWhole(scan, facts);
    }

    private static boolean suits(Pipeline.Scan origin, Pipeline.Scan scan, PhysicalPlanner.Counts facts) {
        return new KeySet.Receivers(documents(scan), facts.workers(scan.index())).suit(documents(origin));
    }

    /** Where another table's keys find fewer rows, those should drive. */
    private static boolean pays(PhysicalPlan plan, Pipeline.Scan scan, List<Candidate> chosen) {
        Candidate driver = chosen.getFirst();
        double share = share(plan, driver.probe.table());
        return (chosen.size() > 1 || driver.rows >= Costs.NUMBERED_KEYS)
                && scan.keys().stream().allMatch(key -> share(plan, key.table()) >= share);
    }

    private static boolean isNearlyUnique(Pipeline.Scan origin, Column key, PhysicalPlanner.Counts facts) {
        if (key.equals(Column.ID)) {
            return true;
        }
        ColumnStatistics values = facts.statistics(origin.index(), key, documents(origin));
        return values.most() * Costs.MEMBERS_PER_KEY >= values.rows() * values.present();
    }

    /**
     * The scan gives a row for each member with its key. Where hot keys make more such pairs than it costs to send all the keys, a hash
     * join can aggregate or search first. A key that the scan's sample does not find common is taken to have the usual rows.
     */
    private static boolean makesFewPairs(Candidate side, Pipeline.Scan scan, PhysicalPlanner.Counts facts) {
        if (side.key().equals(Column.ID)) {
            return true;
        } else if (!isNearlyUnique(side.origin, side.key(), facts)) {
            return false;
        }
        List<Map.Entry<Long, Double>> hot =
                facts.statistics(side.origin.index(), side.key(), documents(side.origin)).common().entrySet().stream()
                        .filter(value -> value.getValue() * side.rows > Costs.MEMBERS_OF_HOT_KEY)
                        .toList();
        if (hot.isEmpty()) {
            return true;
        }
        ColumnStatistics joined = facts.statistics(scan.index(), columnOf(scan, side.output), documents(scan));
        double usualShare = joined.present() / Math.max(1, joined.distinct());
        double pairs = 0;
        for (Map.Entry<Long, Double> value : hot) {
            pairs += value.getValue()
                    * side.rows
                    * joined.common().getOrDefault(value.getKey(), usualShare)
                    * documents(scan);
        }
        return pairs <= side.rows * (Costs.PAIRS_PER_SENT_KEY + usualShare * documents(scan));
    }

    private static Optional<Candidate> candidate(PhysicalPlan plan, Pipeline pipeline, int at) {
        if (!(pipeline.steps().get(at) instanceof Step.Probe probe)
                || probe.keys().size() != 1
                || probe.kind() == Plan.Join.Kind.FULL) {
            return Optional.empty();
        }
        PhysicalPlan.Table table = plan.tables().get(probe.table());
        if (!(table.pipeline().source() instanceof Pipeline.Scan origin)
                || table.keys().getFirst().nullsMatch()) {
            return Optional.empty();
        }
        // The scan gives such a row once, or says that it has no member, so the table must not drop members.
        boolean scanDecides = probe.kind() != Plan.Join.Kind.INNER && !probe.tableIsLeft();
        List<Step> tableSteps = table.pipeline().steps();
        if (scanDecides && !probe.pairs() && !tableSteps.isEmpty() && dropsRepeats(tableSteps.getLast())) {
            tableSteps = tableSteps.subList(0, tableSteps.size() - 1);
        }
        int output = sourceOf(probe.keys().getFirst(), pipeline.steps().subList(0, at), plan);
        int originOutput = sourceOf(table.keys().getFirst().column(), tableSteps, plan);
        if (output < 0 || originOutput < 0 || groups(tableSteps)) {
            return Optional.empty();
        }
        var scan = (Pipeline.Scan) pipeline.source();
        Column column = columnOf(scan, output);
        var side = new Candidate(at, probe, output, origin, originOutput, tableSteps, table.expectedRows());
        return Optional.of(side)
                .filter(_ -> canMeet(side.key(), column)
                        && Collections.frequency(
                                        Lists.map(
                                                scan.spec().output(),
                                                scan.spec().columns()::get),
                                        column)
                                == 1)
                .filter(_ -> !scanDecides || (side.isPlain() && probe.residual().equals(Expr.TRUE)));
    }

    private static boolean canMeet(Column key, Column column) {
        return Numberings.canNumber(key)
                && Numberings.canNumber(column.in(List.of()))
                && (key.type() == column.type()
                        || Exprs.widens(key.type(), column.type())
                        || Exprs.widens(column.type(), key.type()));
    }

    /** The input column that a column copies, through steps that would give the same for any keys by themselves. Or else -1. */
    private static int sourceOf(int output, List<Step> steps, PhysicalPlan plan) {
        int column = output;
        for (int at = steps.size() - 1; at >= 0 && column >= 0; at--) {
            column = switch (steps.get(at)) {
                case Step.Filter _ -> column;
                case Step.Project project ->
                    Exprs.withoutWidening(project.columns().get(column)) instanceof Expr.Ref ref ? ref.index() : -1;
                case Step.Probe probe when probe.tracksTable() -> -1;
                case Step.Probe probe
                when probe.tableIsLeft() ->
                    column - plan.tables().get(probe.table()).types().size();
                case Step.Probe probe -> column < probe.types().size() ? column : -1;
                case Step.Aggregate aggregate
                when aggregate.phase() == Step.Aggregate.Phase.WHOLE ->
                    column < aggregate.groupBy().size() ? aggregate.groupBy().get(column) : -1;
                default -> -1;
            };
        }
        return Math.max(-1, column);
    }

    /** A table of numbers has no keys to give to the scan of another. */
    private static boolean isOnlyReader(PhysicalPlan plan, Pipeline pipeline, int table) {
        return StageSplit.tablesOf(pipeline.steps()).stream()
                .noneMatch(other ->
                        other > table && needs(plan, plan.tables().get(other).pipeline(), table));
    }

    private static boolean needs(PhysicalPlan plan, Pipeline pipeline, int table) {
        return !isOnlyReader(plan, pipeline, table)
                || switch (pipeline.source()) {
                    case Pipeline.Scan scan -> scan.keys().stream().anyMatch(key -> key.table() == table);
                    case Pipeline.Values _, Pipeline.Replay _ -> false;
                    default -> true;
                };
    }

    static boolean dropsRepeats(Step step) {
        return step instanceof Step.Aggregate aggregate
                && aggregate.calls().isEmpty()
                && aggregate
                        .groupBy()
                        .equals(IntStream.range(0, aggregate.types().size())
                                .boxed()
                                .toList());
    }

    static boolean groups(List<Step> steps) {
        return steps.stream().anyMatch(Step.Aggregate.class::isInstance);
    }

    private static boolean waitsForAllRows(Step step) {
        return step instanceof Step.Aggregate
                || (step instanceof Step.Sort sort && !sort.keys().isEmpty())
                || (step instanceof Step.Probe probe && probe.tracksTable() && !probe.pairs());
    }

    /** Whether it reads whole shards, with a filter that a shard takes in one piece. */
    private static boolean isWhole(Pipeline.Scan scan, PhysicalPlanner.Counts facts) {
        return !(scan.extent().orElse(null) instanceof Pipeline.Rest)
                && scan.spec().mostTerms() <= facts.maxTerms(scan);
    }

    private static Column columnOf(Pipeline.Scan scan, int output) {
        return scan.spec().columns().get(scan.spec().output().get(output));
    }

    private static double documents(Pipeline.Scan scan) {
        return scan.estimate().map(Estimate::documents).orElse(0.0);
    }

    /** Of its index. A table that stems from none is taken to be a short list. */
    private static double share(PhysicalPlan plan, int number) {
        PhysicalPlan.Table table = plan.tables().get(number);
        return table.pipeline().source() instanceof Pipeline.Scan scan
                ? Math.min(1, table.expectedRows() / Math.max(1, documents(scan)))
                : 0;
    }
}
