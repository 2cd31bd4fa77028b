package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Hash aggregation, in any phase.
 *
 * <p>When the groups outgrow memory, their states go to partitions on disk and it starts afresh. At the end each partition is
 * merged by an aggregation of its own, which may spill in turn. A DISTINCT call has another aggregation in front of it, to drop
 * the repeats, so its state can be merged like any other.
 */
final class AggregationOperator extends Operator {
    private final Step.Aggregate step;
    private final Context context;
    private final int level;
    private final Memory memory;
    /** By the position of the call. */
    private final Map<Integer, AggregationOperator> distinct = new TreeMap<>();

    private Groups groups;
    /** Null while the groups fit. */
    private Partitions spilled;

    AggregationOperator(Step.Aggregate step, Context context, Sink next) {
        this(step, context, 0, next);
    }

    private AggregationOperator(Step.Aggregate step, Context context, int level, Sink next) {
        super(next);
        this.step = step;
        this.context = context;
        this.level = level;
        memory = context.memory().part();
        groups = new Groups(step);
        for (int call = 0; call < step.calls().size(); call++) {
            if (step.calls().get(call).distinct() && !step.phase().takesStates()) {
                distinct.put(call, withoutRepeats(call));
            }
        }
    }

    private AggregationOperator withoutRepeats(int call) {
        List<Integer> columns = Groups.distinctColumns(step, step.calls().get(call));
        var dropRepeats = new Step.Aggregate(Step.Aggregate.Phase.WHOLE, step.types(), columns, List.of());
        return new AggregationOperator(dropRepeats, context, rows -> {
            groups.add(call, rows, groups.ofLeadingKeys(rows));
            chargeOrSpill();
            return true;
        });
    }

    @Override
    public boolean accept(Batch rows) {
        // Each row may start a group, whose states are charged only once they are there.
        int most = Batch.targetRows(step.calls().size());
        for (int from = 0; from < rows.rows(); from += most) {
            add(rows.slice(from, Math.min(rows.rows(), from + most)));
        }
        return true;
    }

    private void add(Batch rows) {
        if (step.phase().takesStates()) {
            groups.merge(rows);
        } else {
            int[] groupOf = groups.of(Batches.columns(rows, step.groupBy()));
            for (int call = 0; call < step.calls().size(); call++) {
                if (distinct.containsKey(call)) {
                    distinct.get(call).accept(rows);
                } else {
                    groups.add(call, rows, groupOf);
                }
            }
        }
        chargeOrSpill();
    }

    private void chargeOrSpill() {
        boolean divisible = context.spill().isPresent() && groups.size() > 1 && level < Partitions.LEVELS;
        if (!divisible || context.isTrifling(groups.sizeInBytes())) {
            memory.set(groups.sizeInBytes());
        } else if (!memory.trySet(2 * groups.sizeInBytes())) {
            // Twice, because the arrays double before they can be charged, and are copied on their way out.
            spill();
        }
    }

    private void spill() {
        Batch states = groups.states();
        groups = new Groups(step);
        memory.set(0);
        if (spilled == null) {
            spilled = new Partitions(
                    IntStream.range(0, step.groupBy().size()).boxed().toList(), level, context);
        }
        context.emit(states, rows -> {
            spilled.add(rows);
            return true;
        });
    }

    @Override
    public void finish() {
        distinct.values().forEach(AggregationOperator::finish);
        if (spilled == null) {
            Batch rows = step.phase().givesStates() ? groups.states() : groups.results();
            groups = null;
            context.emit(rows, next);
        } else {
            spill();
            mergePartitions();
        }
        memory.close();
        next.finish();
    }

    private void mergePartitions() {
        Branch output = new Branch(next);
        for (SpillRun partition : spilled.runs()) {
            if (partition.rows() > 0 && output.wanted()) {
                AggregationOperator merging = new AggregationOperator(step.fromStates(), context, level + 1, output);
                context.emit(partition, merging);
                merging.finish();
            }
        }
        spilled.close();
    }
}
