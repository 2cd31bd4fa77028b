package io.cutline.exec.coordinator;

import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.TopNPushdown;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the pipelines of one physical plan, and fills each table when it is first needed. For the query's own thread. */
final class PipelineRunner {

    private final PhysicalPlan physicalPlan;
    private final Scans scans;
    private final JoinTasks tasks;
    private final Context context;
    private final Map<Integer, HashBuilder> filled = new HashMap<>();

    PipelineRunner(
            PhysicalPlan physicalPlan, Scans scans, JoinTasks tasks, Memory memory, Spill spill, Runnable checkpoint) {
        this.physicalPlan = physicalPlan;
        this.scans = scans;
        this.tasks = tasks;
        context = new Context(memory, checkpoint, this::table, Optional.of(spill));
    }

    void run(Pipeline pipeline, Sink out) {
        tasks.divide(physicalPlan, pipeline)
                .filter(_ -> pipeline.steps().reversed().stream().noneMatch(this::isShutGate))
                .ifPresentOrElse(partitionedJoin -> runDivided(partitionedJoin, out), () -> runWhole(pipeline, out));
        for (Step step : pipeline.steps()) {
            if (step instanceof Step.Probe probe && filled.containsKey(probe.table())) {
                filled.remove(probe.table()).close();
            }
        }
    }

    /** The tasks of a divided join would not wait to see whether their rows are wanted, and might fail on them. */
    private boolean isShutGate(Step step) {
        return step instanceof Step.Probe probe
                && probe.kind() == Plan.Join.Kind.SEMI
                && probe.keys().isEmpty()
                && !table(probe.table()).mayMatch();
    }

    /** Runs a pipeline with these rows as one of its tables. */
    void runWith(int table, HashBuilder rows, Pipeline pipeline, Sink out) {
        filled.put(table, rows);
        run(pipeline, out);
        filled.remove(table);
    }

    private void runDivided(PartitionedJoin partitionedJoin, Sink out) {
        Sink merge = context.open(partitionedJoin.merge(), out);
        Branch results = new Branch(merge);
        tasks.run(partitionedJoin, context, results, task -> pipelinesOf(task).run(task.answer(), results));
        merge.finish();
    }

    private PipelineRunner pipelinesOf(PhysicalPlan other) {
        return new PipelineRunner(
                other, scans, tasks, context.memory(), context.spill().orElseThrow(), context.checkpoint());
    }

    private void runWhole(Pipeline pipeline, Sink out) {
        List<Step> steps = pipeline.steps();
        int empty = lastEmptyJoin(steps);
        if (empty >= 0) {
            context.open(steps.subList(empty, steps.size()), out).finish();
        } else if (pipeline.source() instanceof Pipeline.Scan scan) {
            scans.run(scan, List.of(), EarlyAggregate.rewrite(steps, physicalPlan, this::table), context, out);
        } else {
            Sink sink = context.open(steps, out);
            feed(pipeline.source(), sink);
            sink.finish();
        }
    }

    /** The last join whose table has no keys and whose input therefore need not be read, or -1. */
    private int lastEmptyJoin(List<Step> steps) {
        for (int i = steps.size() - 1; i >= 0; i--) {
            if (steps.get(i) instanceof Step.Probe probe
                    && !table(probe.table()).mayMatch()
                    && !probe.keepsUnmatchedInput()) {
                return i;
            }
        }
        return -1;
    }

    private void feed(Pipeline.Source source, Sink sink) {
        switch (source) {
            case Pipeline.Values values -> context.emit(values.rows(), sink);
            case Pipeline.Replay replay -> table(replay.table()).replay(context, sink);
            case Pipeline.Union union -> {
                Branch branch = new Branch(sink);
                for (int i = 0; i < union.inputs().size() && branch.wanted(); i++) {
                    run(union.inputs().get(i), branch);
                }
            }
            case TopNPushdown candidates -> {
                if (!new TopNPushdownRun(candidates, physicalPlan, this, scans, context).answer(sink)) {
                    run(candidates.whole(), new Branch(sink));
                }
            }
            case Pipeline.Scan _ -> throw new IllegalArgumentException("a scan takes its steps with it");
        }
    }

    private BuildSide table(int number) {
        if (!filled.containsKey(number)) {
            PhysicalPlan.Table table = physicalPlan.tables().get(number);
            HashBuilder hashBuilder = new HashBuilder(table.types(), table.keys(), context);
            run(table.pipeline(), hashBuilder);
            filled.put(number, hashBuilder);
        }
        return filled.get(number).table();
    }
}
