package io.cutline.core.expr.aggregate;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Doubles;
import java.util.Arrays;
import java.util.List;

/** {@code sum} and {@code avg} of doubles. */
final class DoubleSum extends CountingAccumulator {
    private double[] sums = new double[0];

    DoubleSum(AggregateCall call) {
        super(call);
    }

    @Override
    void grow(int capacity) {
        int known = sums.length;
        sums = Arrays.copyOf(sums, capacity);
        // Negative zero is the true identity of addition: the sum of -0.0 alone must be -0.0.
        Arrays.fill(sums, known, capacity, call.kind() == AggregateCall.Kind.SUM ? -0.0 : 0.0);
    }

    @Override
    public long sizeInBytes() {
        return 2L * Long.BYTES * counts.length;
    }

    @Override
    void addValues(Vector values, int[] groups) {
        double[] added = ((DoubleVector) values).values();
        for (int row = 0; row < added.length; row++) {
            if (groups[row] >= 0) {
                sums[groups[row]] = Doubles.add(sums[groups[row]], added[row]);
            }
        }
    }

    @Override
    void mergeValues(List<Vector> values, int[] groups) {
        addValues(values.getFirst(), groups);
    }

    @Override
    List<Vector> values(int groupCount) {
        return List.of(new DoubleVector(Arrays.copyOf(sums, groupCount), null));
    }

    @Override
    Object resultOf(int group) {
        return call.kind() == AggregateCall.Kind.AVG ? sums[group] / (double) counts[group] : sums[group];
    }
}
