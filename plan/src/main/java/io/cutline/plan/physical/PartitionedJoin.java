package io.cutline.plan.physical;

import io.cutline.core.data.Column;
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
 * @param table the table that is divided
 * @param partial gives the partial result if it is run whole
 * @param merge the steps that make the pipeline's rows from the partial results of all tasks
 */
public record PartitionedJoin(int table, PhysicalPlan partial, List<Step> merge) {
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
        int end = at + 1;
        while (end < steps.size() && goesByInputRow(steps.get(end)) && isRepeatable(physicalPlan, steps.get(end))) {
            end++;
        }
        return (end == steps.size() ? Optional.of(new StageSplit(steps, List.of())) : StageSplit.before(steps, end))
                .map(halves -> new PartitionedJoin(
                        probe.table(),
                        new PhysicalPlan(physicalPlan.tables(), new Pipeline(pipeline.source(), halves.onWorkers())),
                        halves.onCoordinator()));
    }

    /** Whether every task can run it for itself and see the same rows, as it might not under a LIMIT. */
    private static boolean isRepeatable(PhysicalPlan physicalPlan, Step step) {
        return switch (step) {
            case Step.Probe probe -> {
                Pipeline pipeline = physicalPlan.tables().get(probe.table()).pipeline();
                yield pipeline.source() instanceof Pipeline.Scan
                        && pipeline.steps().stream().allMatch(StageSplit::isLocal);
            }
            case Step.Aggregate aggregate -> aggregate.calls().isEmpty();
            default -> StageSplit.isLocal(step);
        };
    }

    /** The table's keys must filter the other side, and no keys may come from a join that the tasks do not run. */
    private boolean pays(long leastRows) {
        if (!(partial.answer().source() instanceof Pipeline.Scan input)) {
            return false;
        }
        Set<Integer> joined = StageSplit.tablesOf(partial.answer().steps());
        List<Pipeline.Scan> others = joined.stream()
                .filter(other -> other != table)
                .map(other -> source(partial, other))
                .toList();
        return scan().keys().isEmpty()
                && scan().extent().isEmpty()
                && input.keys().stream().anyMatch(key -> key.table() == table)
                && others.stream().allMatch(other -> rows(other) < leastRows)
                && Stream.concat(Stream.of(input), others.stream())
                        .flatMap(each -> each.keys().stream())
                        .allMatch(key -> joined.contains(key.table()));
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

    /** The scan that fills the divided table. */
    public Pipeline.Scan scan() {
        return source(partial, table);
    }

    public double rows() {
        return rows(scan());
    }

    /**
     * Whether a task can give its rows in chunks: each stems from one row of the other side, and a filter can find those.
     */
    public boolean isResumable() {
        return partial.answer().steps().stream().allMatch(PartitionedJoin::goesByInputRow)
                && input().keys().stream()
                        .noneMatch(key ->
                                input().spec().columns().get(key.column()).equals(Column.ID));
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
            tables.set(number, new PhysicalPlan.Table(pipeline, whole.types(), whole.keys(), whole.expectedRows()));
        }
        return new PhysicalPlan(tables, reading(partial.answer(), rest));
    }

    private static Pipeline reading(Pipeline pipeline, Optional<Pipeline.Extent> extent) {
        Pipeline.Scan scan = (Pipeline.Scan) pipeline.source();
        return new Pipeline(
                new Pipeline.Scan(scan.index(), scan.spec(), scan.keys(), scan.estimate(), extent), pipeline.steps());
    }
}
