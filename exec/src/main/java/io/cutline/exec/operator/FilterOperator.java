package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.plan.physical.Step;

final class FilterOperator extends Operator {
    private final Evaluator condition;

    private final Scratch scratch;

    FilterOperator(Step.Filter step, Context context, Sink next) {
        super(next);
        scratch = new Scratch(context.account());
        condition = Evaluator.compile(step.condition());
    }

    @Override
    public boolean accept(Batch rows) {
        return pass(condition.filter(rows, scratch));
    }
}
