package io.cutline.core.data;

import java.util.Arrays;

/** Doubles. {@code nulls} may be null when no row is; a NULL row's value is 0. */
public record DoubleVector(double[] values, boolean[] nulls) implements Vector {
    @Override
    public Type type() {
        return Type.DOUBLE;
    }

    @Override
    public int size() {
        return values.length;
    }

    @Override
    public boolean isNull(int row) {
        return nulls != null && nulls[row];
    }

    @Override
    public Object get(int row) {
        return isNull(row) ? null : Double.valueOf(values[row]);
    }

    @Override
    public DoubleVector gather(int[] rows, int count) {
        double[] picked = new double[count];
        for (int i = 0; i < count; i++) {
            picked[i] = rows[i] < 0 ? 0 : values[rows[i]];
        }
        return new DoubleVector(picked, Nulls.gather(nulls, rows, count));
    }

    @Override
    public DoubleVector slice(int from, int to) {
        return new DoubleVector(Arrays.copyOfRange(values, from, to), Nulls.slice(nulls, from, to));
    }

    @Override
    public long sizeInBytes() {
        return 64 + 9L * values.length;
    }
}
