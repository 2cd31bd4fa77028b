package io.cutline.exec.coordinator;

import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.TopNPushdown;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Gives one pipeline's strategy for each {@link JoinMethod} that can run it and is likely to pay. */
final class JoinOffers {
    private record Ways(Optional<TopGroups> top, Optional<NumberedJoin> numbered, Optional<NumberedJoin> totalled) {}

    private final PipelineRunner runner;
    private final Pipeline pipeline;
    private final Scans.Reader reader;
    private final PhysicalPlan plan;
    private final Scans scans;
    private final Context context;
    private final Optional<TopGroups> top;
    private final Optional<NumberedJoin> numbered;
    private final Optional<NumberedJoin> totalled;

    JoinOffers(PipelineRunner runner, Pipeline pipeline, Scans.Reader reader) {
        this.runner = runner;
        this.pipeline = pipeline;
        this.reader = reader;
        plan = runner.plan();
        scans = runner.scans();
        context = runner.context();
        Ways ways = scans.choose(plan, pipeline, this::findWays);
        top = ways.top;
        numbered = ways.numbered;
        totalled = ways.totalled;
    }

    private Ways findWays() {
        Optional<NumberedJoin> join = scans.numbered(plan, pipeline);
        return new Ways(
                TopGroups.of(plan, pipeline, scans.isForced()),
                join,
                join.isEmpty() ? scans.numberedIfTotalled(plan, pipeline) : Optional.empty());
    }

    Optional<JoinStrategy> of(JoinMethod method) {
        return switch (method) {
            case BY_NUMBERS_IN_PARTS -> numbered.flatMap(join -> JoinInParts.of(runner, pipeline, join));
            case TOP_GROUPS_BY_NUMBERS ->
                numbered.filter(_ -> scans.mayNumber())
                        .flatMap(_ -> top)
                        .flatMap(groups -> groups.byNumbers(scans, runner.observer()));
            case BY_NUMBERS ->
                numbered.map(join -> certain(attempt -> new NumberedJoinRun(
                                        join, pipeline, plan, attempt.numbered(), runner.observer())
                                .answer(attempt.context(), attempt.out())))
                        .or(() -> totalled.map(this::byTotals));
            case TOP_GROUPS_BY_KEYS -> top.flatMap(groups -> groups.byKeys(scans, context));
            case DIVIDED ->
                top.filter(TopGroups::groupsByKey).isPresent()
                        ? Optional.empty()
                        : runner.tasks().divide(plan, pipeline).map(this::divided);
            case NO_KEYS -> noKeys();
            case TOP_ROWS ->
                pipeline.source() instanceof TopNPushdown candidates
                        ? Optional.of(attempt -> new TopNPushdownRun(candidates, runner, attempt.context())
                                .answer(pipeline.steps(), attempt.out()))
                        : Optional.empty();
            case DEEP_OFFSET ->
                DeepOffset.of(pipeline, scans.isForced())
                        .map(deep -> certain(attempt -> deep.run(scans, attempt.context(), reader, attempt.out())));
            case LOCATED ->
                pipeline.source() instanceof Pipeline.Scan
                        ? scans.located(pipeline, context).flatMap(LocatedScan::locate)
                        : Optional.empty();
            case BY_KEYS -> Optional.of(certain(attempt -> runner.runByKeys(pipeline, reader, attempt.out())));
        };
    }

    private JoinStrategy byTotals(NumberedJoin join) {
        return attempt -> new NumberedJoinRun(join, pipeline, plan, attempt.numbered(), runner.observer())
                        .answerByTotals(attempt.context(), attempt.out())
                ? new JoinStrategy.Outcome.Done()
                : new JoinStrategy.Outcome.Declined(
                        JoinMethod.Premise.JOIN_INDEX,
                        "A join went by its keys and not by numbers, since a key of both sides makes too many pairs");
    }

    private JoinStrategy divided(PartitionedJoin join) {
        return certain(attempt -> {
            Sink merge = attempt.context().open(join.merge(), attempt.out());
            Branch results = new Branch(merge);
            runner.tasks()
                    .run(
                            join,
                            attempt.context(),
                            results,
                            task -> runner.pipelinesOf(task).run(task.answer(), results));
            merge.finish();
        });
    }

    /** This fills the pipeline's tables, which all later methods need. */
    private Optional<JoinStrategy> noKeys() {
        runner.fillSideBySide(pipeline.steps());
        Optional<List<Step>> rest = runner.stepsFromEmptyJoin(pipeline.steps());
        return rest.map(steps ->
                certain(attempt -> attempt.context().open(steps, attempt.out()).finish()));
    }

    /** Work that has given all the rows if it returns. */
    static JoinStrategy certain(Consumer<JoinStrategy.Attempt> work) {
        return attempt -> {
            work.accept(attempt);
            return JoinStrategy.DONE;
        };
    }
}
