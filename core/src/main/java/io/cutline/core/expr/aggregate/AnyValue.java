package io.cutline.core.expr.aggregate;

import io.cutline.core.expr.AggregateCall;

/** Keeps the first value that it meets. */
final class AnyValue extends BoxedAccumulator {
    AnyValue(AggregateCall call) {
        super(call);
    }

    @Override
    Object combine(Object earlier, Object later) {
        return earlier;
    }
}
