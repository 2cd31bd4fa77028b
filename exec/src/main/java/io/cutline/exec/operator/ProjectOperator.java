package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;

final class ProjectOperator extends Operator {
    private final List<Evaluator> columns = new ArrayList<>();

    private final Scratch scratch;

    ProjectOperator(Step.Project step, Context context, Sink next) {
        super(next);
        scratch = new Scratch(context.account());
        step.columns().forEach(column -> columns.add(Evaluator.compile(column)));
    }

    @Override
    public boolean accept(Batch rows) {
        return Evaluator.project(columns, rows, scratch, this::pass);
    }
}
