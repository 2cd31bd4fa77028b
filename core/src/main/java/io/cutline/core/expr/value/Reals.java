package io.cutline.core.expr.value;

import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Arithmetic on reals. It is done on doubles, which have digits enough that rounding twice changes nothing. */
public final class Reals {
    private static final MathContext NUMERIC_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

    private Reals() {}

    public static float narrow(double value) {
        return checked((float) value, Double.isInfinite(value), value == 0);
    }

    static float of(BigDecimal value) {
        return checked(value.floatValue(), false, value.signum() == 0);
    }

    static BigDecimal toNumeric(float value) {
        return Float.isFinite(value)
                ? Numerics.of(new BigDecimal(value).round(NUMERIC_DIGITS).stripTrailingZeros())
                : Numerics.of(value);
    }

    /** The fewest digits that are nearer to this real than to any other. Java's may lie just halfway, and are at least two. */
    static String shortestDigits(float value) {
        float magnitude = Math.abs(value);
        if (!Float.isFinite(value) || value == 0) {
            return Float.toString(value);
        }
        BigDecimal exact = new BigDecimal(magnitude);
        BigDecimal low = new BigDecimal(((double) magnitude + Math.nextDown(magnitude)) / 2);
        BigDecimal high = new BigDecimal(magnitude + Math.ulp(magnitude) / 2.0);
        for (int digits = 1; ; digits++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal rounded = exact.round(new MathContext(digits, mode));
                if (rounded.compareTo(low) > 0 && rounded.compareTo(high) < 0) {
                    return rounded.toString();
                }
            }
        }
    }

    static float checked(float result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Float.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw Numerics.outOfRange(Type.REAL);
        }
        return result;
    }
}
