package io.cutline.server.search;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The units of date math and of a {@code calendar_interval}. Their names are those of {@code date_trunc} too. */
enum CalendarUnit {
    SECOND("1s", ChronoUnit.SECONDS, 1),
    MINUTE("1m", ChronoUnit.MINUTES, 1),
    HOUR("1h", ChronoUnit.HOURS, 1),
    DAY("1d", ChronoUnit.DAYS, 1),
    WEEK("1w", ChronoUnit.WEEKS, 1),
    MONTH("1M", ChronoUnit.MONTHS, 1),
    QUARTER("1q", ChronoUnit.MONTHS, 3),
    YEAR("1y", ChronoUnit.YEARS, 1);

    private final String shortName;
    private final ChronoUnit base;
    private final int times;

    CalendarUnit(String shortName, ChronoUnit base, int times) {
        this.shortName = shortName;
        this.base = base;
        this.times = times;
    }

    static Optional<CalendarUnit> named(String name) {
        return Stream.of(values())
                .filter(unit -> unit.shortName.equals(name) || unit.label().equals(name))
                .findFirst();
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    Duration usualLength() {
        return base.getDuration().multipliedBy(times);
    }

    ZonedDateTime add(ZonedDateTime time, long count) {
        return time.plus(count * times, base);
    }

    ZonedDateTime startOf(ZonedDateTime time) {
        LocalDate day = time.toLocalDate();
        return switch (this) {
            case SECOND, MINUTE, HOUR ->
                time.toOffsetDateTime().truncatedTo(base).atZoneSameInstant(time.getZone());
            case DAY -> day.atStartOfDay(time.getZone());
            case WEEK -> day.with(DayOfWeek.MONDAY).atStartOfDay(time.getZone());
            case MONTH -> day.withDayOfMonth(1).atStartOfDay(time.getZone());
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay(time.getZone());
            case YEAR -> day.withDayOfYear(1).atStartOfDay(time.getZone());
        };
    }
}
