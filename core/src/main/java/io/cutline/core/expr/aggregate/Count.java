package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import java.util.List;

/** {@code count}, which needs nothing but the counts. */
final class Count extends CountingAccumulator {
    Count(AggregateCall call) {
        super(call);
    }

    @Override
    public long sizeInBytes() {
        return (long) Long.BYTES * counts.length;
    }

    @Override
    void grow(int capacity) {}

    @Override
    void addValues(Vector values, int[] groups) {}

    @Override
    void mergeValues(List<Vector> values, int[] groups) {}

    @Override
    List<Vector> values(int groupCount) {
        return List.of();
    }

    @Override
    Object resultOf(int group) {
        return counts[group];
    }

    @Override
    public Vector result(int groupCount) {
        return bigints(counts, groupCount);
    }
}
