package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.core.expr.aggregate.FewGroups;
import io.cutline.core.expr.aggregate.GroupRuns;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The groups of an aggregation that are in memory, and the running state of each. */
final class Groups {
    /** Shorter runs are not worth finding. */
    private static final int ROWS_PER_RUN = 8;

    private static final int SHORT_RUNS_TRIED = 64;

    /** With fewer, a pass over the groups for each batch costs more than it saves. */
    private static final long ROWS_PER_GROUP_OF_FEW = 2;

    private final Step.Aggregate step;
    private final int keyWidth;
    private final GroupKeys index;
    private final List<Accumulator> accumulators = new ArrayList<>();

    Groups(Step.Aggregate step) {
        this(step, true);
    }

    /** @param mayBeDense false if it gets only a scattered share of the keys */
    Groups(Step.Aggregate step, boolean mayBeDense) {
        this.step = step;
        keyWidth = step.groupBy().size();
        index = new GroupKeys(Batches.pick(step.types(), step.groupBy()), mayBeDense);
        for (AggregateCall call : step.calls()) {
            accumulators.add(call.distinct() ? overDistinctRows(step, call) : Accumulator.of(call, step.types()));
        }
        if (keyWidth == 0) {
            index.add(new Batch(1, List.of()));
        }
    }

    /** What makes a row new to a DISTINCT call. The filter is part of it: a row that fails the filter hides none. */
    static List<Integer> distinctColumns(Step.Aggregate step, AggregateCall call) {
        List<Integer> columns = new ArrayList<>(step.groupBy());
        columns.addAll(call.args());
        if (call.filter() >= 0) {
            columns.add(call.filter());
        }
        return columns;
    }

    private static Accumulator overDistinctRows(Step.Aggregate step, AggregateCall call) {
        List<Integer> columns = distinctColumns(step, call);
        return Accumulator.of(call.moved(columns::indexOf), Batches.pick(step.types(), columns));
    }

    int size() {
        return index.size();
    }

    /** The group of each row, which is made if it is new. */
    int[] of(Batch keys) {
        return keyWidth == 0 ? new int[keys.rows()] : index.add(keys);
    }

    /** As {@link #of}, for rows that begin with their keys. */
    int[] ofLeadingKeys(Batch rows) {
        return of(new Batch(rows.rows(), rows.columns().subList(0, keyWidth)));
    }

    /** A DISTINCT call takes rows of its {@link #distinctColumns}, each once. */
    void add(int call, Batch rows, int[] groupOf) {
        accumulators.get(call).add(rows, groupOf, size());
    }

    /** Takes the step's input. It has no DISTINCT call, unless it takes states. */
    void add(Batch rows) {
        if (step.phase().takesStates()) {
            merge(rows);
            return;
        }
        GroupRuns runs = runsOf(rows);
        if (runs != null) {
            accumulators.forEach(accumulator -> accumulator.add(rows, runs, size()));
            return;
        }
        int[] groupOf = of(Batches.columns(rows, step.groupBy()));
        if (ROWS_PER_GROUP_OF_FEW * size() <= groupOf.length && !accumulators.isEmpty()) {
            FewGroups few = FewGroups.of(groupOf, size());
            accumulators.forEach(accumulator -> accumulator.add(rows, few));
            return;
        }
        for (int call = 0; call < accumulators.size(); call++) {
            add(call, rows, groupOf);
        }
    }

    /** Null unless there is no key, or one of whole numbers that seldom changes from row to row. */
    private GroupRuns runsOf(Batch rows) {
        int count = rows.rows();
        if (keyWidth == 0) {
            return new GroupRuns(new int[] {0, count}, new int[1]);
        }
        if (keyWidth > 1
                || !(rows.column(step.groupBy().getFirst()) instanceof LongVector key)
                || key.nulls() != null) {
            return null;
        }
        int[] starts = new int[SHORT_RUNS_TRIED + count / ROWS_PER_RUN + 2];
        int runs = 0;
        for (int row = 0; row < count; runs++) {
            if (runs > SHORT_RUNS_TRIED + row / ROWS_PER_RUN) {
                return null;
            }
            starts[runs] = row;
            int same = Arrays.mismatch(key.values(), row, count - 1, key.values(), row + 1, count);
            row = same < 0 ? count : row + same + 1;
        }
        starts[runs] = count;
        return new GroupRuns(starts, index.add(new Batch(runs, List.of(key.gather(starts, runs)))));
    }

    /** What a partial aggregation would give if each row were a group. */
    static Batch stateOfEach(Step.Aggregate step, Batch rows) {
        List<Vector> columns = Batches.pick(rows.columns(), step.groupBy());
        int[] own = Batches.range(0, rows.rows());
        for (AggregateCall call : step.calls()) {
            Accumulator accumulator = Accumulator.of(call, step.types());
            accumulator.add(rows, own, own.length);
            columns.addAll(accumulator.state(own.length));
        }
        return new Batch(rows.rows(), columns);
    }

    boolean isHashed() {
        return index.isHashed();
    }

    /** What the step gives. */
    Batch output() {
        return step.phase().givesStates() ? states() : results();
    }

    void merge(Batch states) {
        int[] groupOf = ofLeadingKeys(states);
        int column = keyWidth;
        for (Accumulator accumulator : accumulators) {
            int width = accumulator.stateTypes().size();
            accumulator.merge(states.columns().subList(column, column + width), groupOf, size());
            column += width;
        }
    }

    /** Each group's keys, and the states that {@link #merge} takes. */
    Batch states() {
        List<Vector> columns = new ArrayList<>(index.rows().columns());
        accumulators.forEach(accumulator -> columns.addAll(accumulator.state(size())));
        return new Batch(size(), columns);
    }

    private Batch results() {
        List<Vector> columns = new ArrayList<>(index.rows().columns());
        accumulators.forEach(accumulator -> columns.add(accumulator.result(size())));
        return new Batch(size(), columns);
    }

    long sizeInBytes() {
        long bytes = index.sizeInBytes();
        for (Accumulator accumulator : accumulators) {
            bytes += accumulator.sizeInBytes();
        }
        return bytes;
    }
}
