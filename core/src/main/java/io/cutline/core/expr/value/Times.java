package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.DAY;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import java.time.DateTimeException;
import java.time.LocalDate;

/** Arithmetic on dates and timestamps. The calendar is Gregorian throughout, and the year 0 is 1 BC. */
public final class Times {
    /** Julian day 0, where PostgreSQL's calendar starts. */
    static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();

    private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final long LAST_TIMESTAMP_DAY = Long.MAX_VALUE / DAY - 2;

    private Times() {}

    public static long checkDate(long days) {
        if (days < FIRST_DAY || days > LAST_DAY) {
            throw ErrorCode.DATETIME_OVERFLOW.error("date out of range");
        }
        return days;
    }

    /** The timestamp that lies {@code micros}, of any size, from the start of a day. */
    public static long timestamp(long day, long micros) {
        long days = day + Math.floorDiv(micros, DAY);
        if (days < FIRST_DAY || days > LAST_TIMESTAMP_DAY) {
            throw outOfRange();
        }
        return days * DAY + Math.floorMod(micros, DAY);
    }

    public static long epochMillis(long timestamp) {
        return Math.floorDiv(timestamp, 1000);
    }

    public static long day(long timestamp) {
        return Math.floorDiv(timestamp, DAY);
    }

    public static long timeOfDay(long timestamp) {
        return Math.floorMod(timestamp, DAY);
    }

    /** A negative year is BC, and there is no year 0. */
    public static long makeDate(long year, long month, long day) {
        try {
            if (year != 0) {
                return checkDate(LocalDate.of((int) (year < 0 ? year + 1 : year), (int) month, (int) day)
                        .toEpochDay());
            }
        } catch (DateTimeException _) {
            // Reported below.
        }
        throw ErrorCode.DATETIME_OVERFLOW.error("date field value out of range: ", year, "-", month, "-", day);
    }

    /** To so many digits after the second. PostgreSQL rounds a half away from its own epoch, the year 2000. */
    public static long round(long timestamp, int digits) {
        long unit = (long) Math.pow(10, 6 - digits);
        long half = day(timestamp) < LocalDate.of(2000, 1, 1).toEpochDay() ? unit / 2 - 1 : unit / 2;
        return timestamp(day(timestamp), (timeOfDay(timestamp) + half) / unit * unit);
    }

    public static long fromEpochSeconds(double seconds) {
        // PostgreSQL rounds after moving to its own epoch, the year 2000.
        long epochDay = 10_957;
        double micros = Math.rint((seconds - epochDay * 86_400.0) * 1e6);
        if (Double.isInfinite(seconds)) {
            throw infinite();
        }
        if (!(Math.abs(micros) < 0x1p63)) {
            throw outOfRange();
        }
        return timestamp(epochDay, (long) micros);
    }

    /** Adds months first, keeping the day of the month where the month is long enough. */
    public static long add(long timestamp, Interval interval) {
        long day = day(timestamp);
        if (interval.months() != 0) {
            day = LocalDate.ofEpochDay(day).plusMonths(interval.months()).toEpochDay();
        }
        return timestamp(
                day + interval.days() + interval.micros() / DAY, timeOfDay(timestamp) + interval.micros() % DAY);
    }

    public static long truncate(Unit unit, long timestamp) {
        if (unit.micros > 0) {
            return timestamp - Math.floorMod(timestamp, unit.micros);
        }
        LocalDate date = LocalDate.ofEpochDay(day(timestamp));
        int year = date.getYear();
        LocalDate start = switch (unit) {
            case DAY -> date;
            case WEEK -> date.minusDays(date.getDayOfWeek().getValue() - 1);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
            case YEAR -> LocalDate.of(year, 1, 1);
            case DECADE -> LocalDate.of(year - Math.floorMod(year, 10), 1, 1);
            case CENTURY, MILLENNIUM -> LocalDate.of(year - Math.floorMod(year - 1, unit.months / 12), 1, 1);
            default -> throw notTruncatable(unit, Type.TIMESTAMP);
        };
        return timestamp(start.toEpochDay(), 0);
    }

    /** The start of the bin that a timestamp is in, among bins of one length of which one starts at the origin. */
    public static long bin(Interval stride, long timestamp, long origin) {
        if (stride.months() != 0) {
            throw ErrorCode.UNSUPPORTED.error("timestamps cannot be binned into intervals containing months or years");
        }
        try {
            long length = Math.addExact(Math.multiplyExact(stride.days(), DAY), stride.micros());
            if (length <= 0) {
                throw ErrorCode.DATETIME_OVERFLOW.error("stride must be greater than zero");
            }
            return timestamp(
                    day(timestamp),
                    timeOfDay(timestamp) - Math.floorMod(Math.subtractExact(timestamp, origin), length));
        } catch (ArithmeticException _) {
            throw outOfRange();
        }
    }

    /** The difference of each field of the local times. A month that is borrowed is as long as the earlier time's. */
    public static Interval age(long to, long from, Zone zone) {
        if (to < from) {
            return Intervals.negate(age(/* to= */ from, /* from= */ to, zone));
        }
        LocalDate first = LocalDate.ofEpochDay(day(zone.toLocal(from)));
        LocalDate last = LocalDate.ofEpochDay(day(zone.toLocal(to)));
        long micros = timeOfDay(zone.toLocal(to)) - timeOfDay(zone.toLocal(from));
        int days = last.getDayOfMonth() - first.getDayOfMonth() - (micros < 0 ? 1 : 0);
        int months = 12 * (last.getYear() - first.getYear()) + last.getMonthValue() - first.getMonthValue();
        return new Interval(
                days < 0 ? months - 1 : months,
                days < 0 ? days + first.lengthOfMonth() : days,
                Math.floorMod(micros, DAY));
    }

    public static Interval truncate(Unit unit, Interval interval) {
        if (!unit.hasLength() || unit == Unit.WEEK) {
            throw notTruncatable(unit, Type.INTERVAL);
        }
        return new Interval(
                interval.months() - (unit.months == 0 ? 0 : interval.months() % unit.months),
                unit.months == 0 ? interval.days() : 0,
                unit.micros == 0 ? 0 : interval.micros() - interval.micros() % unit.micros);
    }

    private static CutlineException notTruncatable(Unit unit, Type type) {
        return unit == Unit.WEEK || unit.isOfZone()
                ? unit.unsupportedFor(type)
                : ErrorCode.BAD_REQUEST.error("date_trunc does not recognize the unit ", unit);
    }

    static CutlineException infinite() {
        return ErrorCode.UNSUPPORTED.error("infinite dates and timestamps are not supported");
    }

    private static CutlineException outOfRange() {
        return ErrorCode.DATETIME_OVERFLOW.error("timestamp out of range");
    }
}
