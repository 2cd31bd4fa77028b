package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Hash aggregation, in any phase.
 *
 * <p>Where it gathers the rows of many threads or nodes, groups that outgrow the CPU's cache become {@link PartitionedGroups}.
 *
 * <p>When the groups outgrow memory, their states go to partitions on disk and it starts afresh. At the end each partition is
 * merged by an aggregation of its own, which may spill in turn. A DISTINCT call has another aggregation in front of it, to drop
 * the repeats, so its state can be merged like any other.
 */
final class AggregationOperator extends Operator {
    private static final Knob CACHED_GROUPS = new Knob("aggregation_operator.cached_groups", 1 << 15, 2);

    /** A worker stops grouping if it has this many groups, and nearly every row has begun one. */
    private static final Knob TRIED_GROUPS = new Knob("aggregation_operator.tried_groups", 1 << 16, 4);

    private static final double NEARLY_ALL = 0.9;

    private final Step.Aggregate step;
    private final Context context;
    private final int level;
    private final Memory memory;
    /** By the position of the call. */
    private final Map<Integer, AggregationOperator> distinct = new TreeMap<>();

    /** Whether its groups may be partitioned. A worker's slices already have a thread each, and gathering arrays must be interruptible. */
    private final boolean mayPartition;

    private boolean mayRepeatGroups;
    private boolean passesRows;
    private long rowsSeen;
    private Groups groups;

    /** Null, or else it has the groups. */
    private PartitionedGroups partitioned;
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
        mayPartition = (context.spill().isPresent() || step.phase().takesStates())
                && distinct.isEmpty()
                && step.calls().stream().noneMatch(call -> call.kind() == AggregateCall.Kind.ARRAY_AGG);
    }

    /** Lets it give a group more than once, since its states will be merged anyway. */
    AggregationOperator repeatingGroups() {
        mayRepeatGroups = true;
        return this;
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
        rowsSeen += rows.rows();
        if (passesRows) {
            pass(Groups.stateOfEach(step, rows));
            return;
        } else if (partitioned != null) {
            addToPartitions(rows);
            return;
        } else if (distinct.isEmpty()) {
            groups.add(rows);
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
        if (mayPartition
                && groups.size() > CACHED_GROUPS.value()
                && groups.isHashed()
                && memory.trySet(3 * groups.sizeInBytes())) {
            partitioned = new PartitionedGroups(step, groups);
            groups = new Groups(step);
        } else if (mayRepeatGroups
                && groups.size() > Math.max(TRIED_GROUPS.value(), NEARLY_ALL * rowsSeen)
                && groups.isHashed()) {
            passesRows = true;
            drain(Groups::states, next);
            memory.set(0);
        }
    }

    private void addToPartitions(Batch rows) {
        partitioned.add(rows);
        if (!memory.trySet(2 * partitioned.sizeInBytes()) || partitioned.hasFullRound()) {
            partitioned.runRound();
            chargeOrSpill();
        }
    }

    private void chargeOrSpill() {
        long bytes = partitioned != null ? partitioned.sizeInBytes() : groups.sizeInBytes();
        boolean divisible =
                context.spill().isPresent() && (partitioned != null || groups.size() > 1) && level < Partitions.LEVELS;
        if (!divisible || context.isTrifling(bytes)) {
            memory.set(bytes);
        } else if (!memory.trySet(2 * bytes)) {
            // Twice, because the arrays double before they can be charged, and are copied on their way out.
            spill();
        }
    }

    private void spill() {
        if (spilled == null) {
            spilled = new Partitions(
                    IntStream.range(0, step.groupBy().size()).boxed().toList(), level, context);
        }
        memory.set(0);
        drain(Groups::states, rows -> {
            spilled.add(rows);
            return true;
        });
    }

    /** Hands on the groups, and starts afresh. */
    private void drain(Function<Groups, Batch> toRows, Sink out) {
        if (partitioned != null) {
            partitioned.drain(toRows, context, out);
            partitioned = null;
        } else {
            Batch rows = toRows.apply(groups);
            groups = new Groups(step);
            context.emit(rows, out);
        }
    }

    @Override
    public void finish() {
        distinct.values().forEach(AggregationOperator::finish);
        if (spilled == null) {
            drain(Groups::output, next);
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
