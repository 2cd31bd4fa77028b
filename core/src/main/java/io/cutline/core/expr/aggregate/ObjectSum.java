package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Decimals;
import io.cutline.core.data.Interval;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Doubles;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.Reals;
import io.cutline.core.expr.value.Values;
import java.math.BigDecimal;
import java.util.Arrays;

/** {@code sum} and {@code avg} of numerics and intervals, and {@code sum} of reals. */
final class ObjectSum extends BoxedAccumulator {
    ObjectSum(AggregateCall call) {
        super(call);
    }

    /** Decimals in few groups are added up as longs, and only each group's total is boxed. */
    @Override
    void addValues(Vector values, int[] groups) {
        Decimals decimals = ObjectVector.decimalsOf(values);
        if (decimals == null || counts.length > values.size()) {
            super.addValues(values, groups);
            return;
        }
        long[] units = decimals.units().values();
        long[] totals = new long[counts.length];
        int[] touched = new int[counts.length];
        Arrays.fill(touched, -1);
        try {
            for (int row = 0; row < units.length; row++) {
                int group = groups[row];
                if (group >= 0) {
                    totals[group] = Math.addExact(totals[group], units[row]);
                    touched[group] = group;
                }
            }
        } catch (ArithmeticException _) {
            super.addValues(values, groups);
            return;
        }
        super.addValues(
                new ObjectVector(new Decimals(new LongVector(Type.BIGINT, totals, null), decimals.scale())), touched);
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
