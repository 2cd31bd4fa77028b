package io.cutline.core.expr.aggregate;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** {@code sum} and {@code avg} of integers, exact past 64 bits: a sum is {@code low + wraps * 2^64}. */
final class IntegerSum extends CountingAccumulator {
    private long[] lows = new long[0];
    private long[] wraps = new long[0];

    IntegerSum(AggregateCall call) {
        super(call);
    }

    @Override
    void grow(int capacity) {
        lows = Arrays.copyOf(lows, capacity);
        wraps = Arrays.copyOf(wraps, capacity);
    }

    @Override
    void addValues(Vector values, int[] groups) {
        long[] added = ((LongVector) values).values();
        for (int row = 0; row < added.length; row++) {
            int group = groups[row];
            if (group >= 0) {
                add(group, added[row]);
            }
        }
    }

    /** The halves of the values are summed apart. Those sums cannot overflow, so the loop has no branch. */
    @Override
    void addValues(Vector values, GroupRuns runs) {
        long[] added = ((LongVector) values).values();
        for (int run = 0; run < runs.groups().length; run++) {
            long low = 0;
            long high = 0;
            for (int row = runs.starts()[run], end = runs.starts()[run + 1]; row < end; row++) {
                low += added[row] & 0xFFFF_FFFFL;
                high += added[row] >> Integer.SIZE;
            }
            int group = runs.groups()[run];
            add(group, low);
            add(group, high << Integer.SIZE);
            wraps[group] += (high - (int) high) >> Integer.SIZE;
        }
    }

    @Override
    void addValues(Vector values, FewGroups groups) {
        long[] sums = groups.sums(((LongVector) values).values());
        if (sums == null) {
            addValues(values, groups.ofEachRow());
            return;
        }
        for (int group = 0; group < sums.length; group++) {
            add(group, sums[group]);
        }
    }

    private void add(int group, long value) {
        long sum = lows[group] + value;
        if (((lows[group] ^ sum) & (value ^ sum)) < 0) {
            wraps[group] += Long.signum(value);
        }
        lows[group] = sum;
    }

    @Override
    void mergeValues(List<Vector> values, int[] groups) {
        addValues(values.get(0), groups);
        long[] added = ((LongVector) values.get(1)).values();
        for (int row = 0; row < added.length; row++) {
            if (groups[row] >= 0) {
                wraps[groups[row]] += added[row];
            }
        }
    }

    @Override
    List<Vector> values(int groupCount) {
        return List.of(bigints(lows, groupCount), bigints(wraps, groupCount));
    }

    @Override
    Object resultOf(int group) {
        if (call.type() == Type.BIGINT) {
            if (wraps[group] != 0) {
                throw Numerics.outOfRange(Type.BIGINT);
            }
            return lows[group];
        }
        BigDecimal sum = BigDecimal.valueOf(lows[group]);
        if (wraps[group] != 0) {
            sum = sum.add(new BigDecimal(BigInteger.valueOf(wraps[group]).shiftLeft(Long.SIZE)));
        }
        return call.kind() == AggregateCall.Kind.AVG ? Numerics.divide(sum, BigDecimal.valueOf(counts[group])) : sum;
    }
}
