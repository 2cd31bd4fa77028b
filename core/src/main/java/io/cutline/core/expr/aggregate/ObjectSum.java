package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Interval;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Doubles;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.Numerics;
<<<<<<< HEAD
import io.cutline.core.expr.value.Values;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import io.cutline.core.expr.value.Reals;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.math.BigDecimal;

/** {@code sum} and {@code avg} of numerics and intervals, and {@code sum} of reals. */
final class ObjectSum extends BoxedAccumulator {
    ObjectSum(AggregateCall call) {
        super(call);
    }

    @Override
    Object combine(Object earlier, Object later) {
<<<<<<< HEAD
        Values.spendOn(earlier);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
        if (earlier instanceof Float sum) {
            return Reals.narrow(Doubles.add(sum, (Float) later));
        }
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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
