package io.cutline.core.expr.value;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.MonthDay;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A zone written out as POSIX has it: {@code UTC+5}, or {@code CET-1CEST,M3.5.0,M10.5.0/3} with summer time. Its offsets
 * count <em>west</em> of Greenwich, against ISO 8601.
 */
final class PosixZone {
    private static final String NAME = "(?:<[^>]*+>|[^-+,0-9<][^-+,0-9]*+)";
    private static final String CLOCK = "[-+]?\\d{1,3}(?::[0-5]?\\d){0,2}";
    private static final String CHANGE = "(?:M\\d\\d?\\.[1-5]\\.[0-6]|J?\\d{1,3})(?:/" + CLOCK + ")?";
    private static final Pattern SYNTAX = Pattern.compile(NAME + "?(?<winter>" + CLOCK + ")(?<hasSummer>" + NAME
            + "(?<summer>" + CLOCK + ")?(?:,(?<start>" + CHANGE + "),(?<end>" + CHANGE + "))?)?");

    private static final long HOUR = 3600;
    private static final long DAY = 24 * HOUR;

    /** When in each year the clocks change, by the time that they show before it. */
    private record Change(IntFunction<LocalDate> date, long secondOfDay) {
        long epochSecond(int year, long offsetBefore) {
            return date.apply(year).toEpochDay() * DAY + secondOfDay - offsetBefore;
        }
    }

    private PosixZone() {}

    static Optional<Zone> parse(String text) {
        String name = text.toUpperCase(Locale.ROOT);
        Matcher parts = SYNTAX.matcher(name);
        try {
            return parts.matches() ? Optional.of(zone(name, parts)) : Optional.empty();
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static Zone zone(String name, Matcher parts) {
        long winter = -seconds(parts.group("winter"));
        if (parts.group("hasSummer") == null) {
            return new Zone(name, winter);
        }
        long summer = parts.group("summer") == null ? winter + HOUR : -seconds(parts.group("summer"));
        // Without dates, PostgreSQL takes those of the United States.
        Change start = change(Objects.requireNonNullElse(parts.group("start"), "M3.2.0"));
        Change end = change(Objects.requireNonNullElse(parts.group("end"), "M11.1.0"));
        return new Zone(name, second -> {
            int year = LocalDate.ofEpochDay(Math.floorDiv(second + winter, DAY)).getYear();
            long from = start.epochSecond(year, winter);
            long to = end.epochSecond(year, summer);
            boolean isSummer = from < to ? second >= from && second < to : second >= from || second < to;
            return isSummer ? summer : winter;
        });
    }

    private static Change change(String text) {
        String[] parts = text.split("/", -1);
        return new Change(date(parts[0]), parts.length == 1 ? 2 * HOUR : seconds(parts[1]));
    }

    /** {@code Mmonth.week.weekday} with week 5 for the last, or a day of the year: from J1 without leap days, or from 0. */
    private static IntFunction<LocalDate> date(String text) {
        if (text.startsWith("M")) {
            String[] parts = text.substring(1).split("\\.", -1);
            MonthDay first = MonthDay.of(Integer.parseInt(parts[0]), 1);
            int week = Integer.parseInt(parts[1]);
            DayOfWeek weekday = DayOfWeek.SUNDAY.plus(Integer.parseInt(parts[2]));
            return year -> first.atYear(year).with(TemporalAdjusters.dayOfWeekInMonth(week == 5 ? -1 : week, weekday));
        } else if (text.startsWith("J")) {
            return MonthDay.from(LocalDate.ofYearDay(2001, Integer.parseInt(text.substring(1))))::atYear;
        }
        int days = Integer.parseInt(text);
        if (days > 365) {
            throw new DateTimeException("no such day of the year");
        }
        return year -> LocalDate.of(year, 1, 1).plusDays(days);
    }

    private static long seconds(String clock) {
        long seconds = 0;
        long unit = HOUR;
        for (String part : clock.split(":", -1)) {
            seconds += Math.abs(Long.parseLong(part)) * unit;
            unit /= 60;
        }
        if (seconds >= 7 * DAY) {
            throw new DateTimeException("an offset of a week or more");
        }
        return clock.startsWith("-") ? -seconds : seconds;
    }
}
