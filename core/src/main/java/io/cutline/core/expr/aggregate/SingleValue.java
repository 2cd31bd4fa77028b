package io.cutline.core.expr.aggregate;

import io.cutline.core.ErrorCode;
import io.cutline.core.expr.AggregateCall;

/** The value of a scalar subquery. A NULL is a row like any other, and a second row is an error. */
final class SingleValue extends BoxedAccumulator {
    SingleValue(AggregateCall call) {
        super(call);
    }

    @Override
    boolean skipsNulls() {
        return false;
    }

    @Override
    Object combine(Object earlier, Object later) {
        return earlier;
    }

    @Override
    Object resultOf(int group) {
        if (counts[group] > 1) {
            throw ErrorCode.TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression");
        }
        return super.resultOf(group);
    }
}
