package io.cutline.core.expr.aggregate;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import java.util.Arrays;
import java.util.List;

/** {@code min} and {@code max} of the types stored as longs. Of booleans they are {@code bool_and} and {@code bool_or}. */
final class LongExtreme extends CountingAccumulator {
    private final boolean least;
    private long[] extremes = new long[0];

    LongExtreme(AggregateCall call) {
        super(call);
        this.least = call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.BOOL_AND;
    }

    @Override
    void grow(int capacity) {
        int known = extremes.length;
        extremes = Arrays.copyOf(extremes, capacity);
        Arrays.fill(extremes, known, capacity, least ? Long.MAX_VALUE : Long.MIN_VALUE);
    }

    @Override
    void addValues(Vector values, int[] groups) {
        long[] added = ((LongVector) values).values();
        long[] known = extremes;
        long flip = least ? 0 : -1;
        for (int row = 0; row < added.length; row++) {
            int group = groups[row];
            // It seldom stores, so no row waits for the one before.
            if (group >= 0 && (added[row] ^ flip) < (known[group] ^ flip)) {
                known[group] = added[row];
            }
        }
    }

    @Override
    void mergeValues(List<Vector> values, int[] groups) {
        addValues(values.getFirst(), groups);
    }

    @Override
    List<Vector> values(int groupCount) {
        return List.of(bigints(extremes, groupCount));
    }

    @Override
    Object resultOf(int group) {
        return extremes[group];
    }
}
