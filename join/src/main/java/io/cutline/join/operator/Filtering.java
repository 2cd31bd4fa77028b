package io.cutline.join.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.eval.Evaluator;

final class Filtering extends Operator {
    private final Evaluator condition;

    Filtering(Step.Filter step, Sink next) {
        super(next);
        condition = Evaluator.compile(step.condition());
    }

    @Override
    public boolean accept(Batch rows) {
        return pass(condition.filter(rows));
    }
}
