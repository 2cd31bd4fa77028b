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
 * A flow whose largest table can be divided by the shards that it comes from. Each share is a query of its own, which fetches
 * its part of the table, pushes those keys, joins, and ends in a partial result, or in the joined rows themselves. No row moves
 * between shares.
 *
 * @param table the table that is divided
 * @param partial gives the partial result if it is run whole
 * @param merge the steps that make the flow's rows from the partial results of all shares
 */
public record Division(int table, Strategy partial, List<Step> merge) {
    /**
     * Empty unless dividing is sure to give the same rows, and likely to pay.
     *
     * @param leastRows a smaller table is not divided, and every other table must be smaller, since each share fetches it
     */
    public static Optional<Division> of(Strategy strategy, Flow flow, long leastRows) {
        List<Step> steps = flow.steps();
        for (int at = 0; at < steps.size() && isRepeatable(strategy, steps.get(at)); at++) {
            if (steps.get(at) instanceof Step.Probe probe && rows(source(strategy, probe.table())) >= leastRows) {
                return around(strategy, flow, at).filter(division -> division.pays(leastRows));
            }
        }
        return Optional.empty();
    }

    /** Each row that the shares make must stem from one row of the table, whatever the table's other rows are. */
    private static Optional<Division> around(Strategy strategy, Flow flow, int at) {
        List<Step> steps = flow.steps();
        Step.Probe probe = (Step.Probe) steps.get(at);
        if (!goesByTableRow(probe)) {
            return Optional.empty();
        }
        int end = at + 1;
        while (end < steps.size() && goesByInputRow(steps.get(end)) && isRepeatable(strategy, steps.get(end))) {
            end++;
        }
        return (end == steps.size() ? Optional.of(new Split(steps, List.of())) : Split.before(steps, end))
                .map(halves -> new Division(
                        probe.table(),
                        new Strategy(strategy.tables(), new Flow(flow.source(), halves.onWorkers())),
                        halves.onCoordinator()));
    }

    /** Whether every share can run it for itself and see the same rows, as it might not under a LIMIT. */
    private static boolean isRepeatable(Strategy strategy, Step step) {
        return switch (step) {
            case Step.Probe probe -> {
                Flow flow = strategy.tables().get(probe.table()).flow();
                yield flow.source() instanceof Flow.Scan
                        && flow.steps().stream().allMatch(Split::isLocal);
            }
            case Step.Aggregate aggregate -> aggregate.calls().isEmpty();
            default -> Split.isLocal(step);
        };
    }

    /** The table's keys must filter the other side, and no keys may come from a join that the shares do not run. */
    private boolean pays(long leastRows) {
        if (!(partial.answer().source() instanceof Flow.Scan input)) {
            return false;
        }
        Set<Integer> joined = Split.tablesOf(partial.answer().steps());
        List<Flow.Scan> others = joined.stream()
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

    private static Flow.Scan source(Strategy strategy, int table) {
        return (Flow.Scan) strategy.tables().get(table).flow().source();
    }

    private static boolean goesByInputRow(Step step) {
        return Split.isLocal(step) || (step instanceof Step.Probe probe && !probe.tracksTable());
    }

    private static boolean goesByTableRow(Step.Probe probe) {
        return probe.kind() == Plan.Join.Kind.INNER || (probe.tableIsLeft() && probe.kind() != Plan.Join.Kind.FULL);
    }

    private static double rows(Flow.Scan scan) {
        return scan.estimate().map(Estimate::rows).orElse(0.0);
    }

    /** The scan that fills the divided table. */
    public Flow.Scan scan() {
        return source(partial, table);
    }

    public double rows() {
        return rows(scan());
    }

    /**
     * Whether a share can give its rows in stints: each stems from one row of the other side, and a filter can find those.
     */
    public boolean isResumable() {
        return partial.answer().steps().stream().allMatch(Division::goesByInputRow)
                && input().keys().stream()
                        .noneMatch(key ->
                                input().spec().columns().get(key.column()).equals(Column.ID));
    }

    /** The scan of the other side. */
    public Flow.Scan input() {
        return (Flow.Scan) partial.answer().source();
    }

    /**
     * The query of one share. Its scans are new objects, since reports know scans by identity.
     *
     * @param rest of the other side, if the division {@link #isResumable}
     */
    public Strategy share(Flow.Shards shards, Optional<Flow.Extent> rest) {
        List<Strategy.Table> tables =
                new ArrayList<>(Collections.nCopies(partial.tables().size(), Strategy.Table.UNUSED));
        for (int number : Split.tablesOf(partial.answer().steps())) {
            Strategy.Table whole = partial.tables().get(number);
            Flow flow = reading(whole.flow(), number == table ? Optional.of(shards) : Optional.empty());
            tables.set(number, new Strategy.Table(flow, whole.types(), whole.keys(), whole.expectedRows()));
        }
        return new Strategy(tables, reading(partial.answer(), rest));
    }

    private static Flow reading(Flow flow, Optional<Flow.Extent> extent) {
        Flow.Scan scan = (Flow.Scan) flow.source();
        return new Flow(new Flow.Scan(scan.index(), scan.spec(), scan.keys(), scan.estimate(), extent), flow.steps());
    }
}
