package io.cutline.core.expr.value;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** Exact numbers. A numeric's scale is the count of digits that PostgreSQL shows, so it is never negative. */
public final class Numerics {
    /** The fewest significant digits of an inexact result. */
    static final int SIGNIFICANT_DIGITS = 16;

    static final int MAX_RESULT_SCALE = 1000;
    private static final int MAX_WHOLE_DIGITS = 131_072;
    private static final int MAX_SCALE = 16_383;
    private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private Numerics() {}

    public static CutlineException outOfRange(Type type) {
        return ErrorCode.OUT_OF_RANGE.error(type.sqlName(), " out of range");
    }

    public static CutlineException divisionByZero() {
        return ErrorCode.DIVISION_BY_ZERO.error("division by zero");
    }

    static CutlineException overflow() {
        return ErrorCode.OUT_OF_RANGE.error("value overflows numeric format");
    }

    public static boolean fits(long value, Type type) {
        if (type == Type.INTEGER) {
            return value == (int) value;
        } else if (type == Type.OID) {
            // An integer widens to it. Whoever takes a negative one for an oid refuses that.
            return value == (int) value || value >>> Integer.SIZE == 0;
        }
        return type != Type.SMALLINT || value == (short) value;
    }

    /** PostgreSQL would wrap a negative one round. */
    static long unsignedIfOid(long value, Type type) {
        if (type == Type.OID && value < 0) {
            throw ErrorCode.UNSUPPORTED.error("an oid below 0 is not supported");
        }
        return value;
    }

    public static long checkRange(long value, Type type) {
        if (!fits(value, type)) {
            throw outOfRange(type);
        }
        return value;
    }

    /** The limits also keep a hostile exponent from filling the heap. */
    static void checkDigits(BigDecimal value) {
        if ((long) value.precision() - value.scale() > MAX_WHOLE_DIGITS || value.scale() > MAX_SCALE) {
            throw overflow();
        }
    }

    /** Any BigDecimal as a numeric. */
    public static BigDecimal of(BigDecimal value) {
        checkDigits(value);
        BigDecimal numeric = value.scale() < 0 ? value.setScale(0) : value;
        Values.spendOn(numeric);
        return numeric;
    }

    public static BigDecimal of(double value) {
        if (!Double.isFinite(value)) {
            throw ErrorCode.UNSUPPORTED.error("NaN and infinity of type numeric are not supported");
        }
        return of(new BigDecimal(value).round(DOUBLE_DIGITS).stripTrailingZeros());
    }

    /** Rounds half away from zero. */
    public static long toInteger(BigDecimal value, Type type) {
        BigInteger whole = value.setScale(0, RoundingMode.HALF_UP).unscaledValue();
        if (whole.bitLength() >= Long.SIZE) {
            throw outOfRange(type);
        }
        return checkRange(whole.longValue(), type);
    }

    public static double toDouble(BigDecimal value) {
        double near = value.doubleValue();
        if (Double.isInfinite(near) || (near == 0 && value.signum() != 0)) {
            throw outOfRange(Type.DOUBLE);
        }
        return near;
    }

    public static BigDecimal multiply(BigDecimal a, BigDecimal b) {
        BigDecimal product = a.multiply(b);
        return of(product.scale() > MAX_SCALE ? product.setScale(MAX_SCALE, RoundingMode.HALF_UP) : product);
    }

    /** PostgreSQL guesses the quotient's size from the leading base-10,000 digits, and the scale follows from that. */
    public static BigDecimal divide(BigDecimal a, BigDecimal b) {
        int weight = weight(a) - weight(nonZero(b)) - (leadingDigit(a) <= leadingDigit(b) ? 1 : 0);
        int scale = resultScale(4 * weight, Math.max(a.scale(), b.scale()));
        return of(a.divide(b, scale, RoundingMode.HALF_UP));
    }

    public static BigDecimal quotient(BigDecimal a, BigDecimal b) {
        return of(a.divide(nonZero(b), 0, RoundingMode.DOWN));
    }

    public static BigDecimal remainder(BigDecimal a, BigDecimal b) {
        return a.subtract(quotient(a, b).multiply(b));
    }

    public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
        return of(value.setScale(Math.clamp(scale, -MAX_WHOLE_DIGITS - 1, MAX_SCALE), mode));
    }

    /** The value as a {@code numeric(precision, scale)}. */
    public static BigDecimal fit(BigDecimal value, long precision, long scale) {
        BigDecimal rounded = round(value, scale, RoundingMode.HALF_UP);
        if (rounded.signum() != 0 && rounded.precision() - rounded.scale() > precision - scale) {
            throw ErrorCode.OUT_OF_RANGE.error("numeric field overflow");
        }
        return rounded;
    }

    /** The scale of an inexact result of about {@code 10^magnitude}. */
    static int resultScale(int magnitude, int inputScale) {
        return Math.clamp(Math.max(SIGNIFICANT_DIGITS - magnitude, inputScale), 0, MAX_RESULT_SCALE);
    }

    /** The position of the leading digit in base 10,000. */
    static int weight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
    }

    private static int leadingDigit(BigDecimal value) {
        return value.abs().scaleByPowerOfTen(-4 * weight(value)).intValue();
    }

    private static BigDecimal nonZero(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw divisionByZero();
        }
        return divisor;
    }
}
