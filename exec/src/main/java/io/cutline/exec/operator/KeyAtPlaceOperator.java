package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.plan.physical.Step;

final class KeyAtPlaceOperator extends Operator {
    private final int column;
    private final Vector keys;

    KeyAtPlaceOperator(Step.KeyAtPlace step, JoinTable table, Sink next) {
        super(next);
        column = step.column();
        keys = table.distinct(0);
    }

    @Override
    public boolean accept(Batch rows) {
        LongVector places = (LongVector) rows.column(column);
        int[] picked = new int[rows.rows()];
        for (int row = 0; row < picked.length; row++) {
            picked[row] = places.isNull(row) ? -1 : (int) places.values()[row];
        }
        return pass(rows.with(column, keys.gather(picked, picked.length)));
    }
}
