package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.DAY;
import static io.cutline.core.expr.value.Intervals.HOUR;
import static io.cutline.core.expr.value.Intervals.MINUTE;

import io.cutline.core.data.Interval;
import io.cutline.core.data.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;

/** {@code extract}. */
public final class TimeFields {
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_YEAR = 31_557_600;

    private TimeFields() {}

    public static BigDecimal extract(Unit unit, Type type, Object value) {
        return switch (type) {
            case DATE -> BigDecimal.valueOf(ofDate(unit, (Long) value));
            case INTERVAL -> ofInterval(unit, (Interval) value);
            case TIMESTAMPTZ -> extract(unit, (Long) value, Zone.UTC);
            default -> ofTimestamp(unit, (Long) value);
        };
    }

    public static BigDecimal extract(Unit unit, long instant, Zone zone) {
        return switch (unit) {
            case EPOCH -> ofTimestamp(unit, instant);
            case TIMEZONE -> BigDecimal.valueOf(zone.offsetSeconds(instant));
            case TIMEZONE_HOUR -> BigDecimal.valueOf(zone.offsetSeconds(instant) / 3600);
            case TIMEZONE_MINUTE -> BigDecimal.valueOf(zone.offsetSeconds(instant) / 60 % 60);
            default -> ofTimestamp(unit, zone.toLocal(instant));
        };
    }

    private static BigDecimal ofTimestamp(Unit unit, long timestamp) {
        long time = Times.timeOfDay(timestamp);
        if (unit.micros > 0) {
            return ofTime(unit, time);
        }
        return switch (unit) {
            case EPOCH -> BigDecimal.valueOf(timestamp, 6);
            case JULIAN ->
                Numerics.divide(BigDecimal.valueOf(time), BigDecimal.valueOf(DAY))
                        .add(BigDecimal.valueOf(ofDate(unit, Times.day(timestamp))));
            case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> throw unit.unsupportedFor(Type.TIMESTAMP);
            default -> BigDecimal.valueOf(ofDate(unit, Times.day(timestamp)));
        };
    }

    private static BigDecimal ofTime(Unit unit, long micros) {
        return switch (unit) {
            case HOUR -> BigDecimal.valueOf(micros / HOUR);
            case MINUTE -> BigDecimal.valueOf(micros % HOUR / MINUTE);
            case SECOND -> BigDecimal.valueOf(micros % MINUTE, 6);
            case MILLISECOND -> BigDecimal.valueOf(micros % MINUTE, 3);
            default -> BigDecimal.valueOf(micros % MINUTE);
        };
    }

    private static long ofDate(Unit unit, long day) {
        LocalDate date = LocalDate.ofEpochDay(day);
        return switch (unit) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR, CENTURY, MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), unit.months / 12));
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case DOW -> date.getDayOfWeek().getValue() % 7;
            case ISODOW -> date.getDayOfWeek().getValue();
            case DOY -> date.getDayOfYear();
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case EPOCH -> day * SECONDS_PER_DAY;
            case JULIAN -> day - Times.FIRST_DAY;
            default -> throw unit.unsupportedFor(Type.DATE);
        };
    }

    /** There is no year, century or millennium 0. */
    private static long skipZero(long ordinal) {
        return ordinal > 0 ? ordinal : ordinal - 1;
    }

    private static BigDecimal ofInterval(Unit unit, Interval interval) {
        if (unit.micros > 0) {
            return ofTime(unit, interval.micros());
        }
        int months = interval.months();
        return switch (unit) {
            case DAY -> BigDecimal.valueOf(interval.days());
            case MONTH -> BigDecimal.valueOf(months % 12);
            case QUARTER -> BigDecimal.valueOf(months % 12 / 3 + 1);
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(months / unit.months);
            case EPOCH ->
                BigDecimal.valueOf(months / 12 * SECONDS_PER_YEAR
                                + (months % 12 * 30L + interval.days()) * SECONDS_PER_DAY)
                        .add(BigDecimal.valueOf(interval.micros(), 6));
            default -> throw unit.unsupportedFor(Type.INTERVAL);
        };
    }
}
