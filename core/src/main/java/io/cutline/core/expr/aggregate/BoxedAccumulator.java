package io.cutline.core.expr.aggregate;

import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import java.util.Arrays;
import java.util.List;

/** Keeps one boxed value a group, of the call's type, and combines each new value with it. */
abstract class BoxedAccumulator extends CountingAccumulator {
    private static final int BYTES_PER_VALUE = 64;

    private Object[] kept = new Object[0];
    private long valueBytes;

    BoxedAccumulator(AggregateCall call) {
        super(call);
    }

    abstract Object combine(Object earlier, Object later);

    @Override
    final void grow(int capacity) {
        kept = Arrays.copyOf(kept, capacity);
    }

    @Override
    void addValues(Vector values, int[] groups) {
        for (int row = 0; row < values.size(); row++) {
            if (groups[row] >= 0) {
                Object earlier = kept[groups[row]];
                Object combined = earlier == null ? values.get(row) : combine(earlier, values.get(row));
                kept[groups[row]] = combined;
                valueBytes += ObjectVector.widthOf(combined) - ObjectVector.widthOf(earlier);
            }
        }
    }

    @Override
    final void mergeValues(List<Vector> values, int[] groups) {
        addValues(values.getFirst(), groups);
    }

    @Override
    final List<Vector> values(int groupCount) {
        return List.of(Vector.of(call.type(), Arrays.asList(kept).subList(0, groupCount)));
    }

    @Override
    Object resultOf(int group) {
        return kept[group];
    }

    @Override
    public final long sizeInBytes() {
        return (long) BYTES_PER_VALUE * kept.length + valueBytes;
    }
}
