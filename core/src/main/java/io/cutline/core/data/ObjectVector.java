package io.cutline.core.data;

import java.math.BigDecimal;

/**
 * Text, numerics and intervals. A NULL row holds null.
 *
 * <p>Text is String, so a key that a shard's dictionary hands out is shared by reference and hashed only once.
 */
public record ObjectVector(Type type, Object[] values) implements Vector {
    @Override
    public int size() {
        return values.length;
    }

    @Override
    public boolean isNull(int row) {
        return values[row] == null;
    }

    @Override
    public Object get(int row) {
        return values[row];
    }

    @Override
    public ObjectVector gather(int[] rows, int count) {
        Object[] picked = new Object[count];
        for (int i = 0; i < count; i++) {
            picked[i] = rows[i] < 0 ? null : values[rows[i]];
        }
        return new ObjectVector(type, picked);
    }

    @Override
    public long sizeInBytes() {
        long bytes = 64 + 52L * values.length;
        for (Object value : values) {
            bytes += widthOf(value);
        }
        return bytes;
    }

    /** What a boxed value takes beyond the least that any takes, in memory or written out. It errs high. */
    public static long widthOf(Object value) {
        if (value instanceof String text) {
            return 2L * text.length();
        }
        return value instanceof BigDecimal number ? Math.max(number.precision(), number.scale()) : 0;
    }
}
