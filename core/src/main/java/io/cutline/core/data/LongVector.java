package io.cutline.core.data;

import java.util.Arrays;

/** Booleans, integers, dates and timestamps. {@code nulls} may be null when no row is; a NULL row's value is 0. */
public record LongVector(Type type, long[] values, boolean[] nulls) implements Vector {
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
        if (isNull(row)) {
            return null;
        }
        return type == Type.BOOLEAN ? Boolean.valueOf(values[row] != 0) : Long.valueOf(values[row]);
    }

    @Override
    public LongVector gather(int[] rows, int count) {
        long[] picked = new long[count];
        for (int i = 0; i < count; i++) {
            picked[i] = rows[i] < 0 ? 0 : values[rows[i]];
        }
        return new LongVector(type, picked, Nulls.gather(nulls, rows, count));
    }

    @Override
    public LongVector slice(int from, int to) {
        return new LongVector(type, Arrays.copyOfRange(values, from, to), Nulls.slice(nulls, from, to));
    }

    @Override
    public long sizeInBytes() {
        return 64 + 9L * values.length;
    }
}
