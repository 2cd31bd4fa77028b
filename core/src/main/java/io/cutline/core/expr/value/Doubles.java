package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;

/** Arithmetic on doubles. As in PostgreSQL, finite arguments never give an infinite or a vanished result. */
public final class Doubles {
    private Doubles() {}

    public static double add(double a, double b) {
        return refuseOverflow(a + b, a, b);
    }

    public static double multiply(double a, double b) {
        return refuseUnderflow(refuseOverflow(a * b, a, b), a == 0 || b == 0);
    }

    public static double divide(double a, double b) {
        if (b == 0 && !Double.isNaN(a)) {
            throw Numerics.divisionByZero();
        }
        return refuseUnderflow(refuseOverflow(a / b, a, b), a == 0 || Double.isInfinite(b));
    }

    public static double power(double base, double exponent) {
        // C's pow, unlike Java's, takes one to any power for one.
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        if (!Double.isNaN(exponent)) {
            checkPower(Math.signum(base), exponent < 0, Math.floor(exponent) == exponent);
        }
        return refuseUnderflow(
                refuseOverflow(Math.pow(base, exponent), base, exponent),
                base == 0 || Double.isInfinite(base) || Double.isInfinite(exponent));
    }

    public static double exp(double value) {
        return refuseUnderflow(refuseOverflow(Math.exp(value), value, 0), Double.isInfinite(value));
    }

    public static double sqrt(double value) {
        checkRoot(value);
        return Math.sqrt(value);
    }

    /** The argument of a logarithm, or an error. Numerics pass their sign, here and below. */
    public static double checkLogarithm(double value) {
        if (value <= 0) {
            throw ErrorCode.INVALID_LOGARITHM.error(
                    "cannot take logarithm of ", value == 0 ? "zero" : "a negative number");
        }
        return value;
    }

    static void checkRoot(double value) {
        if (value < 0) {
            throw ErrorCode.INVALID_POWER.error("cannot take square root of a negative number");
        }
    }

    static void checkPower(double baseSign, boolean negativeExponent, boolean wholeExponent) {
        if (baseSign == 0 && negativeExponent) {
            throw ErrorCode.INVALID_POWER.error("zero raised to a negative power is undefined");
        }
        if (baseSign < 0 && !wholeExponent) {
            throw ErrorCode.INVALID_POWER.error(
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    /** Rounds half to even. */
    public static long toInteger(double value, Type type) {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw Numerics.outOfRange(type);
        }
        return Numerics.checkRange((long) rounded, type);
    }

    private static double refuseOverflow(double result, double a, double b) {
        if (Double.isInfinite(result) && Double.isFinite(a) && Double.isFinite(b)) {
            throw ErrorCode.OUT_OF_RANGE.error("value out of range: overflow");
        }
        return result;
    }

    private static double refuseUnderflow(double result, boolean zeroIsExact) {
        if (result == 0 && !zeroIsExact) {
            throw ErrorCode.OUT_OF_RANGE.error("value out of range: underflow");
        }
        return result;
    }
}
