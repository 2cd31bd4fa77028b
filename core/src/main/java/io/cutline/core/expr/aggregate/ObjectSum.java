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
        addTotals(totals, decimals.scale(), touched);
    }

    @Override
    void addValues(Vector values, GroupRuns runs) {
        Decimals decimals = ObjectVector.decimalsOf(values);
        if (decimals == null || runs.groups().length > counts.length) {
            super.addValues(values, runs);
            return;
        }
        long[] units = decimals.units().values();
        long[] totals = new long[runs.groups().length];
        try {
            for (int run = 0; run < totals.length; run++) {
                long total = 0;
                for (int row = runs.starts()[run], end = runs.starts()[run + 1]; row < end; row++) {
                    total = Math.addExact(total, units[row]);
                }
                totals[run] = total;
            }
        } catch (ArithmeticException _) {
            super.addValues(values, runs);
            return;
        }
        addTotals(totals, decimals.scale(), runs.groups());
    }

    @Override
    void addValues(Vector values, FewGroups groups) {
        Decimals decimals = ObjectVector.decimalsOf(values);
        long[] totals = decimals == null ? null : groups.sums(decimals.units().values());
        if (totals == null) {
            addValues(values, groups.ofEachRow());
            return;
        }
        int[] touched = new int[totals.length];
        Arrays.setAll(touched, group -> groups.sizes()[group] == 0 ? -1 : group);
        addTotals(totals, decimals.scale(), touched);
    }

    private void addTotals(long[] units, int scale, int[] groups) {
        super.addValues(new ObjectVector(new Decimals(new LongVector(Type.BIGINT, units, null), scale)), groups);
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
