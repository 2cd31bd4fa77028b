package io.cutline.core.expr.aggregate;

import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Values;

/** {@code min} and {@code max} of the types that are not stored as longs. */
final class BoxedExtreme extends BoxedAccumulator {
    BoxedExtreme(AggregateCall call) {
        super(call);
    }

    @Override
    Object combine(Object earlier, Object later) {
        int order = Values.compare(earlier, later);
        return (call.kind() == AggregateCall.Kind.MIN ? order < 0 : order > 0) ? earlier : later;
    }
}
