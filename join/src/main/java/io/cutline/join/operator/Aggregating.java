package io.cutline.join.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.aggregate.Accumulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Hash aggregation, in any phase. */
final class Aggregating extends Operator {
    private final Step.Aggregate step;
    private final Context context;
    private final Memory memory;
    private final KeyIndex groups;
    private final List<Accumulator> accumulators = new ArrayList<>();
    /** For each DISTINCT call, by its position, the arguments seen in each group. */
    private final Map<Integer, KeyIndex> seen = new HashMap<>();

    Aggregating(Step.Aggregate step, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context;
        memory = context.memory().part();
        groups = new KeyIndex(Batches.pick(step.types(), step.groupBy()), 0);
        step.calls().forEach(call -> accumulators.add(Accumulator.of(call, step.types())));
        if (step.groupBy().isEmpty()) {
            groups.add(new Batch(1, List.of()));
        }
    }

    @Override
    public boolean accept(Batch rows) {
        if (step.phase() == Step.Aggregate.Phase.FINAL) {
            merge(rows);
        } else {
            add(rows);
        }
        long bytes = groups.sizeInBytes();
        for (Accumulator accumulator : accumulators) {
            bytes += accumulator.sizeInBytes();
        }
        for (KeyIndex arguments : seen.values()) {
            bytes += arguments.sizeInBytes();
        }
        memory.set(bytes);
        return true;
    }

    private int[] groupsOf(Batch keys) {
        return keys.columns().isEmpty() ? new int[keys.rows()] : groups.add(keys);
    }

    private void add(Batch rows) {
        int[] groupOf = groupsOf(Batches.columns(rows, step.groupBy()));
        for (int i = 0; i < accumulators.size(); i++) {
            int[] admitted = step.calls().get(i).distinct() ? withoutRepeats(i, rows, groupOf) : groupOf;
            accumulators.get(i).add(rows, admitted, groups.size());
        }
    }

    /** Gives -1 for a row whose group has had its arguments. The filter is part of the key: a row that fails it hides none. */
    private int[] withoutRepeats(int position, Batch rows, int[] groupOf) {
        AggregateCall call = step.calls().get(position);
        List<Integer> key = new ArrayList<>(step.groupBy());
        key.addAll(call.args());
        if (call.filter() >= 0) {
            key.add(call.filter());
        }
        KeyIndex arguments = seen.computeIfAbsent(position, _ -> new KeyIndex(Batches.pick(step.types(), key), 0));
        int unused = arguments.size();
        int[] admitted = arguments.add(Batches.columns(rows, key));
        for (int row = 0; row < admitted.length; row++) {
            boolean isNew = admitted[row] == unused;
            admitted[row] = isNew ? groupOf[row] : -1;
            unused += isNew ? 1 : 0;
        }
        return admitted;
    }

    private void merge(Batch states) {
        int column = step.groupBy().size();
        int[] groupOf = groupsOf(new Batch(states.rows(), states.columns().subList(0, column)));
        for (Accumulator accumulator : accumulators) {
            int width = accumulator.stateTypes().size();
            accumulator.merge(states.columns().subList(column, column + width), groupOf, groups.size());
            column += width;
        }
    }

    @Override
    public void finish() {
        List<Vector> columns = new ArrayList<>(groups.rows().columns());
        for (Accumulator accumulator : accumulators) {
            if (step.phase() == Step.Aggregate.Phase.PARTIAL) {
                columns.addAll(accumulator.state(groups.size()));
            } else {
                columns.add(accumulator.result(groups.size()));
            }
        }
        context.emit(new Batch(groups.size(), columns), next);
        next.finish();
        memory.close();
    }
}
