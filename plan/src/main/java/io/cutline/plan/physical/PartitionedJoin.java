package io.cutline.plan.physical;

import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A pipeline whose largest table can be divided by the shards that it comes from. Each task is a query of its own, which fetches
 * its part of the table, pushes those keys, joins, and ends in a partial result, or in the joined rows themselves. No row moves
 * between tasks.
 *
 * <p>A star join with a large table that is only looked up is divided by the shards of its input instead. Each task then fetches
 * every table whole, and deals with so few workers that it can take their rows, or send them that table, without relays.
 *
 * @param table the table that is divided, or {@link #INPUT}
 * @param partial gives the partial result if it is run whole
 * @param merge the steps that make the pipeline's rows from the partial results of all tasks
 * @param locating whether each task is to find the rows of its keys by their numbers, and so repeats none of another's work
 */
public record PartitionedJoin(int table, PhysicalPlan partial, List<Step> merge, boolean locating) {
    public static final int INPUT = -1;

    /** Empty unless the pipeline looks up a table, and then ends in something that has a partial form. */
    public static Optional<PartitionedJoin> byInput(PhysicalPlan physicalPlan, Pipeline pipeline) {
        List<Step> steps = pipeline.steps();
        return StageSplit.before(steps, endOfRowByRow(physicalPlan, steps, 0))
                .filter(_ -> pipeline.source() instanceof Pipeline.Scan)
                .map(halves -> dividing(INPUT, physicalPlan, pipeline, halves))
                .filter(join -> join.rows() > 0 && join.isSelfContained());
    }

    /**
     * Empty unless dividing is sure to give the same rows, and likely to pay.
     *
     * @param leastRows a smaller table is not divided, and every other table must be smaller, since each task fetches it
     */
    public static Optional<PartitionedJoin> of(PhysicalPlan physicalPlan, Pipeline pipeline, long leastRows) {
        List<Step> steps = pipeline.steps();
        for (int at = 0; at < steps.size() && isRepeatable(physicalPlan, steps.get(at)); at++) {
            if (steps.get(at) instanceof Step.Probe probe && rows(source(physicalPlan, probe.table())) >= leastRows) {
                return around(physicalPlan, pipeline, at).filter(partitionedJoin -> partitionedJoin.pays(leastRows));
            }
        }
        return Optional.empty();
    }

    /** Each row that the tasks make must stem from one row of the table, whatever the table's other rows are. */
    private static Optional<PartitionedJoin> around(PhysicalPlan physicalPlan, Pipeline pipeline, int at) {
        List<Step> steps = pipeline.steps();
        Step.Probe probe = (Step.Probe) steps.get(at);
        if (!goesByTableRow(probe)) {
            return Optional.empty();
        }
        int end = endOfRowByRow(physicalPlan, steps, at + 1);
        return (end == steps.size() ? Optional.of(new StageSplit(steps, List.of())) : StageSplit.before(steps, end))
                .map(halves -> dividing(probe.table(), physicalPlan, pipeline, halves));
    }

    private static int endOfRowByRow(PhysicalPlan physicalPlan, List<Step> steps, int from) {
        int end = from;
        while (end < steps.size() && goesByInputRow(steps.get(end)) && isRepeatable(physicalPlan, steps.get(end))) {
            end++;
        }
        return end;
    }

    private static PartitionedJoin dividing(int table, PhysicalPlan plan, Pipeline pipeline, StageSplit halves) {
        var partial = new PhysicalPlan(plan.tables(), new Pipeline(pipeline.source(), halves.onWorkers()));
        return new PartitionedJoin(table, partial, halves.onCoordinator(), false);
    }

    public PartitionedJoin asLocating() {
        return new PartitionedJoin(table, partial, merge, true);
    }

    /** Whether every task can run it for itself and see the same rows, as it might not under a LIMIT. */
    private static boolean isRepeatable(PhysicalPlan physicalPlan, Step step) {
        return switch (step) {
            case Step.Probe probe -> {
                Pipeline pipeline = physicalPlan.tables().get(probe.table()).pipeline();
                yield pipeline.source() instanceof Pipeline.Scan && Lists.all(pipeline.steps(), StageSplit::isLocal);
            }
            case Step.Aggregate aggregate -> aggregate.calls().isEmpty();
            default -> StageSplit.isLocal(step);
        };
    }

    /** The table's keys must filter the other side. */
    private boolean pays(long leastRows) {
        return partial.answer().source() instanceof Pipeline.Scan input
                && scan().keys().isEmpty()
                && input.keys().stream().anyMatch(key -> key.table() == table)
                && joined().stream().allMatch(other -> other == table || rows(source(partial, other)) < leastRows)
                && isSelfContained();
    }

    /** No keys may come from a join that the tasks do not run, and it must not be a task itself. */
    private boolean isSelfContained() {
        Set<Integer> joined = joined();
        return Stream.concat(Stream.of(input()), joined.stream().map(number -> source(partial, number)))
                .allMatch(each ->
                        each.extent().isEmpty() && each.keys().stream().allMatch(key -> joined.contains(key.table())));
    }

    public boolean joinsOneTable() {
        return joined().size() == 1;
    }

    private Set<Integer> joined() {
        return StageSplit.tablesOf(partial.answer().steps());
    }

    private static Pipeline.Scan source(PhysicalPlan physicalPlan, int table) {
        return (Pipeline.Scan) physicalPlan.tables().get(table).pipeline().source();
    }

    private static boolean goesByInputRow(Step step) {
        return StageSplit.isLocal(step) || (step instanceof Step.Probe probe && !probe.tracksTable());
    }

    private static boolean goesByTableRow(Step.Probe probe) {
        return probe.kind() == Plan.Join.Kind.INNER || (probe.tableIsLeft() && probe.kind() != Plan.Join.Kind.FULL);
    }

    private static double rows(Pipeline.Scan scan) {
        return scan.estimate().map(Estimate::rows).orElse(0.0);
    }

    /** The scan that is divided. */
    public Pipeline.Scan scan() {
        return table == INPUT ? input() : source(partial, table);
    }

    /** How many rows are divided: those of the table, or those that are looked up. */
    public double rows() {
        if (table != INPUT) {
            return rows(scan());
        }
        return (double) partial.answer().steps().stream()
                .mapToLong(step -> step instanceof Step.Probe probe ? probe.lookups() : 0)
                .max()
                .orElse(0);
    }

    /**
     * Whether a task can give its rows in chunks: each stems from one row of the other side, and a filter can find those.
     */
    public boolean isResumable() {
        return table != INPUT
                && !locating
                && partial.answer().steps().stream().allMatch(PartitionedJoin::goesByInputRow)
                && input().keys().stream()
                        .noneMatch(key ->
                                input().spec().columns().get(key.column()).isId());
    }

    /** The scan of the other side. */
    public Pipeline.Scan input() {
        return (Pipeline.Scan) partial.answer().source();
    }

    /**
     * The query of one task. Its scans are new objects, since reports know scans by identity.
     *
     * @param rest of the other side, if the division {@link #isResumable}
     */
    public PhysicalPlan task(Pipeline.Shards shards, Optional<Pipeline.Extent> rest) {
        List<PhysicalPlan.Table> tables =
                new ArrayList<>(Collections.nCopies(partial.tables().size(), PhysicalPlan.Table.UNUSED));
        for (int number : StageSplit.tablesOf(partial.answer().steps())) {
            PhysicalPlan.Table whole = partial.tables().get(number);
            Pipeline pipeline = reading(whole.pipeline(), number == table ? Optional.of(shards) : Optional.empty());
            tables.set(
                    number,
                    new PhysicalPlan.Table(
                            pipeline, whole.types(), whole.keys(), whole.expectedRows(), whole.concise()));
        }
        return new PhysicalPlan(tables, reading(partial.answer(), table == INPUT ? Optional.of(shards) : rest));
    }

    private static Pipeline reading(Pipeline pipeline, Optional<Pipeline.Extent> extent) {
        Pipeline.Scan scan = (Pipeline.Scan) pipeline.source();
        return new Pipeline(
                new Pipeline.Scan(scan.index(), scan.spec(), scan.keys(), scan.estimate(), extent), pipeline.steps());
    }
}
