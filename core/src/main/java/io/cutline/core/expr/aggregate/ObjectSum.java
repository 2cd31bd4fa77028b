package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Interval;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Doubles;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.Reals;
import io.cutline.core.expr.value.Values;
import java.math.BigDecimal;

/** {@code sum} and {@code avg} of numerics and intervals, and {@code sum} of reals. */
final class ObjectSum extends BoxedAccumulator {
    ObjectSum(AggregateCall call) {
        super(call);
    }

    @Override
    Object combine(Object earlier, Object later) {
        if (earlier instanceof Float sum) {
            return Reals.narrow(Doubles.add(sum, (Float) later));
        }
        Values.spendOn(earlier);
        return earlier instanceof BigDecimal sum
                ? sum.add((BigDecimal) later)
                : Intervals.add((Interval) earlier, (Interval) later);
    }

    @Override
    Object resultOf(int group) {
        Object sum = super.resultOf(group);
        if (call.kind() == AggregateCall.Kind.SUM) {
            return sum;
        }
        return sum instanceof BigDecimal number
                ? Numerics.divide(number, BigDecimal.valueOf(counts[group]))
                : Intervals.divide((Interval) sum, (double) counts[group]);
    }
}
