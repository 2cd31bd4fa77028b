package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;

/** Turns places in one batch of a list into places in the whole list. */
public final class PlaceOffsetOperator extends Operator {
    private final int column;
    private final long offset;

    public PlaceOffsetOperator(int column, long offset, Sink next) {
        super(next);
        this.column = column;
        this.offset = offset;
    }

    @Override
    public boolean accept(Batch rows) {
        long[] places = ((LongVector) rows.column(column)).values().clone();
        for (int row = 0; row < places.length; row++) {
            places[row] += offset;
        }
        return pass(rows.with(column, new LongVector(Type.INTEGER, places, null)));
    }
}
