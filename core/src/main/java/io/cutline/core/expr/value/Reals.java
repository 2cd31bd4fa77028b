package io.cutline.core.expr.value;

import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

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

    static float checked(float result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Float.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw Numerics.outOfRange(Type.REAL);
        }
        return result;
    }
}
