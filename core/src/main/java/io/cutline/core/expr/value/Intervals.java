package io.cutline.core.expr.value;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Interval;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on intervals. */
public final class Intervals {
    public static final long SECOND = 1_000_000;
    public static final long MINUTE = 60 * SECOND;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = 24 * HOUR;
    static final int DAYS_PER_MONTH = 30;
    private static final int SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    public static Interval add(Interval a, Interval b) {
        try {
            return new Interval(
                    Math.addExact(a.months(), b.months()),
                    Math.addExact(a.days(), b.days()),
                    Math.addExact(a.micros(), b.micros()));
        } catch (ArithmeticException _) {
            throw outOfRange();
        }
    }

    public static Interval negate(Interval a) {
        try {
            return new Interval(Math.negateExact(a.months()), Math.negateExact(a.days()), Math.negateExact(a.micros()));
        } catch (ArithmeticException _) {
            throw outOfRange();
        }
    }

    /** The time from one timestamp to another, in days and a remainder. */
    public static Interval between(long from, long to) {
        long micros = to - from;
        if (((to ^ from) & (to ^ micros)) < 0) {
            throw outOfRange();
        }
        return new Interval(0, (int) (micros / DAY), micros % DAY);
    }

    public static Interval multiply(Interval a, double factor) {
        return scale(a, part -> part * factor);
    }

    public static Interval divide(Interval a, double divisor) {
        if (divisor == 0) {
            throw Numerics.divisionByZero();
        }
        return scale(a, part -> part / divisor);
    }

    /** Fractions of a month spill into days, and those of a day into the time. Nothing is carried upwards. */
    private static Interval scale(Interval a, DoubleUnaryOperator scaling) {
        double months = scaling.applyAsDouble(a.months());
        double days = scaling.applyAsDouble(a.days());
        if (!(months >= -0x1p31 && months < 0x1p31 && days >= -0x1p31 && days < 0x1p31)) {
            throw outOfRange();
        }
        double spiltDays = toMillionths(months % 1 * DAYS_PER_MONTH);
        double spiltSeconds = toMillionths((days % 1 + spiltDays - (int) spiltDays) * SECONDS_PER_DAY);
        double micros = Math.rint(scaling.applyAsDouble((double) a.micros()) + spiltSeconds % SECONDS_PER_DAY * SECOND);
        if (!(Math.abs(micros) < 0x1p63)) {
            throw outOfRange();
        }
        int extraDays = (int) spiltDays + (int) (spiltSeconds / SECONDS_PER_DAY);
        return add(new Interval((int) months, (int) days, (long) micros), new Interval(0, extraDays, 0));
    }

    private static double toMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    private static CutlineException outOfRange() {
        return ErrorCode.DATETIME_OVERFLOW.error("interval out of range");
    }
}
