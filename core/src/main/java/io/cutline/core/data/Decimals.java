package io.cutline.core.data;

import java.math.BigDecimal;
import java.util.Arrays;

/** Numerics of one scale, as whole numbers of its unit. */
public record Decimals(LongVector units, int scale) {
    /** Ten to this power is the highest that a long holds. */
    public static final int MAX_SCALE = 18;

    /** The numeric that a boxed whole number of units stands for, or an array of those. */
    public static Object of(Object units, int scale) {
        if (units instanceof SqlArray array) {
            return array.map(Type.NUMERIC, each -> of(each, scale));
        }
        return (units instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) units).movePointLeft(scale);
    }

    Object get(int row) {
        return units.isNull(row) ? null : BigDecimal.valueOf(units.values()[row], scale);
    }

    Object[] boxed() {
        Object[] values = new Object[units.size()];
        Arrays.setAll(values, this::get);
        return values;
    }
}
