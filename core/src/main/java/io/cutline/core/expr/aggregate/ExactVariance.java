package io.cutline.core.expr.aggregate;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Numerics;
import io.cutline.core.expr.value.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The variance and the standard deviation of integers and numerics, from their exact sum and that of their squares. */
final class ExactVariance extends CountingAccumulator {
    private static final int BYTES_PER_GROUP = 160;

    private BigDecimal[] sums = new BigDecimal[0];
    private BigDecimal[] squares = new BigDecimal[0];
    private long digitBytes;

    ExactVariance(AggregateCall call) {
        super(call);
    }

    @Override
    void grow(int capacity) {
        int known = sums.length;
        sums = Arrays.copyOf(sums, capacity);
        squares = Arrays.copyOf(squares, capacity);
        Arrays.fill(sums, known, capacity, BigDecimal.ZERO);
        Arrays.fill(squares, known, capacity, BigDecimal.ZERO);
    }

    @Override
    void addValues(Vector values, int[] groups) {
        for (int row = 0; row < values.size(); row++) {
            if (groups[row] >= 0) {
                BigDecimal value = values instanceof LongVector longs
                        ? BigDecimal.valueOf(longs.values()[row])
                        : (BigDecimal) values.get(row);
                add(groups[row], value, value.multiply(value));
            }
        }
    }

    @Override
    void mergeValues(List<Vector> values, int[] groups) {
        for (int row = 0; row < values.getFirst().size(); row++) {
            if (groups[row] >= 0) {
                add(groups[row], (BigDecimal) values.get(0).get(row), (BigDecimal)
                        values.get(1).get(row));
            }
        }
    }

    private void add(int group, BigDecimal sum, BigDecimal square) {
        Values.spendOn(squares[group]);
        digitBytes -= 2 * ObjectVector.widthOf(squares[group]);
        sums[group] = sums[group].add(sum);
        squares[group] = squares[group].add(square);
        digitBytes += 2 * ObjectVector.widthOf(squares[group]);
    }

    @Override
    List<Vector> values(int groupCount) {
        return Stream.of(sums, squares)
                .map(kept -> Vector.of(Type.NUMERIC, Arrays.asList(kept).subList(0, groupCount)))
                .toList();
    }

    @Override
    Object resultOf(int group) {
        boolean ofSample = call.kind() == AggregateCall.Kind.VAR_SAMP || call.kind() == AggregateCall.Kind.STDDEV_SAMP;
        if (ofSample && counts[group] == 1) {
            return null;
        }
        Values.spendOn(squares[group]);
        BigDecimal count = BigDecimal.valueOf(counts[group]);
        BigDecimal spread = count.multiply(squares[group]).subtract(sums[group].multiply(sums[group]));
        if (spread.signum() == 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance =
                Numerics.divide(spread, count.multiply(ofSample ? count.subtract(BigDecimal.ONE) : count));
        if (call.kind() == AggregateCall.Kind.VAR_SAMP || call.kind() == AggregateCall.Kind.VAR_POP) {
            return variance;
        }
        // PostgreSQL gives the root the scale of the variance. Cut off with a digit to spare, it rounds as the exact
        // one does.
        int scale = variance.scale() + 1;
        return new BigDecimal(variance.movePointRight(2 * scale).toBigInteger().sqrt(), scale)
                .setScale(variance.scale(), RoundingMode.HALF_UP);
    }

    @Override
    public long sizeInBytes() {
        return (long) BYTES_PER_GROUP * sums.length + digitBytes;
    }
}
