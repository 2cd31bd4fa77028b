package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.plan.physical.Step;

final class LimitOperator extends Operator {
    private long toSkip;
    private long toTake;

    LimitOperator(Step.Limit step, Sink next) {
        super(next);
        toSkip = step.offset();
        toTake = step.count();
    }

    @Override
    public boolean accept(Batch rows) {
        int skipped = (int) Math.min(toSkip, rows.rows());
        int taken = (int) Math.min(toTake, rows.rows() - skipped);
        toSkip -= skipped;
        toTake -= taken;
        return pass(rows.slice(skipped, skipped + taken)) && toTake > 0;
    }
}
