package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Decimals;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.expr.value.Values;
import java.util.Arrays;

/** {@code min} and {@code max} of the types that are not stored as longs. */
final class BoxedExtreme extends BoxedAccumulator {
    BoxedExtreme(AggregateCall call) {
        super(call);
    }

    /** Of doubles and decimals, only the rows that are the best of their group in this batch are boxed. */
    @Override
    void addValues(Vector values, int[] groups) {
        int rows = values.size();
        Decimals decimals = ObjectVector.decimalsOf(values);
        if (counts.length > rows || (decimals == null && !(values instanceof DoubleVector))) {
            super.addValues(values, groups);
            return;
        }
        long[] keys = decimals != null ? decimals.units().values() : AbbreviatedKeys.of(values);
        long flip = call.kind() == AggregateCall.Kind.MIN ? 0 : -1;
        long[] least = new long[counts.length];
        Arrays.fill(least, Long.MAX_VALUE);
        for (int row = 0; row < rows; row++) {
            if (groups[row] >= 0 && (keys[row] ^ flip) < least[groups[row]]) {
                least[groups[row]] = keys[row] ^ flip;
            }
        }
        int[] best = new int[rows];
        int count = 0;
        for (int row = 0; row < rows; row++) {
            if (groups[row] >= 0 && (keys[row] ^ flip) == least[groups[row]]) {
                best[count++] = row;
            }
        }
        int[] theirs = new int[count];
        Arrays.setAll(theirs, i -> groups[best[i]]);
        super.addValues(values.gather(best, count), theirs);
    }

    @Override
    Object combine(Object earlier, Object later) {
        int order = Values.compare(earlier, later);
        return (call.kind() == AggregateCall.Kind.MIN ? order < 0 : order > 0) ? earlier : later;
    }
}
