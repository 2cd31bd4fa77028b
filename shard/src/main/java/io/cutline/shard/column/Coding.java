package io.cutline.shard.column;

import org.apache.lucene.util.NumericUtils;

/** The codes of everything but text. They sort as the values do, except that -0.0 comes just before its equal, 0.0. */
public final class Coding {
    private Coding() {}

    /** The code of a boxed Long, Boolean or Double. */
    public static long of(Object value) {
        return switch (value) {
            case Double number -> NumericUtils.doubleToSortableLong(number);
            case Boolean flag -> flag ? 1 : 0;
            default -> (Long) value;
        };
    }

    /** The lowest code of a value equal to this one. */
    public static long lowest(Object value) {
        return isZero(value) ? of(-0.0) : of(value);
    }

    /** The highest code of a value equal to this one. */
    public static long highest(Object value) {
        return isZero(value) ? of(0.0) : of(value);
    }

    public static double toDouble(long code) {
        return NumericUtils.sortableLongToDouble(code);
    }

    private static boolean isZero(Object value) {
        return value instanceof Double number && number == 0;
    }
}
