package io.cutline.core.date;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_WEEK;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;

import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Makes an instant of the parts that a date format has read. What it leaves out is the start of the period, in UTC. */
final class DateParts {
    private static final TemporalField WEEK = WeekFields.ISO.weekOfWeekBasedYear();
    private static final TemporalField WEEK_YEAR = WeekFields.ISO.weekBasedYear();
    private static final List<TemporalField> ALL = Stream.concat(
                    Stream.of(ChronoField.values()).filter(LocalDateTime.MIN::isSupported),
                    Stream.of(IsoFields.QUARTER_OF_YEAR, WEEK, WEEK_YEAR, WeekFields.ISO.weekOfMonth()))
            .toList();

    private DateParts() {}

    /** Null if some part would be dropped, such as minutes without an hour. Throws DateTimeException if there is no year. */
    static Instant instant(TemporalAccessor parts) {
        return instant(parts, false);
    }

    /** @param meansLater of two equal times in a region, by the rules of earlier builds */
    static Instant instant(TemporalAccessor parts, boolean meansLater) {
        ZoneId named = Objects.requireNonNullElse(parts.query(TemporalQueries.zone()), ZoneOffset.UTC);
        if (!ZoneEdition.named(named).equals(named)) {
            return null;
        }
        Instant instant = byEdition(named, parts);
        boolean wentByTheJdk = instant != null
                && ZoneEdition.current() == ZoneEdition.JDK
                && !(named instanceof ZoneOffset)
                && !(parts.isSupported(ChronoField.INSTANT_SECONDS) && parts.isSupported(ChronoField.OFFSET_SECONDS));
        return wentByTheJdk
                ? byRules(PinnedZones.currentRulesOf(named).orElseGet(named::getRules), parts, meansLater)
                        .orElse(instant)
                : instant;
    }

    private static Optional<Instant> byRules(ZoneRules rules, TemporalAccessor parts, boolean meansLater) {
        return Optional.ofNullable(instantIn(ZoneOffset.UTC, parts))
                .map(time -> LocalDateTime.ofInstant(time, ZoneOffset.UTC))
                .map(time -> {
                    List<ZoneOffset> offsets = rules.getValidOffsets(time);
                    boolean takesLater =
                            meansLater && offsets.size() > 1 && parts.isSupported(ChronoField.INSTANT_SECONDS);
                    return time.toInstant(takesLater ? offsets.getLast() : rules.getOffset(time));
                });
    }

    private static Instant byEdition(ZoneId named, TemporalAccessor parts) {
        ZoneId zone =
                named instanceof ZoneOffset ? named : ZoneEdition.current().of(named);
        // The format has gone by the JDK's rules.
        boolean isResolved = parts.isSupported(ChronoField.INSTANT_SECONDS)
                && (zone.equals(named) || parts.isSupported(ChronoField.OFFSET_SECONDS));
        if (isResolved) {
            return Instant.from(parts);
        }
        ZoneOffset written = parts.query(TemporalQueries.offset());
        return instantIn(written == null || ZoneEdition.current() == ZoneEdition.JDK ? zone : written, parts);
    }

    /** The same, whatever zone the parts have. */
    static Instant instantIn(ZoneId zone, TemporalAccessor parts) {
        LocalDate date = parts.query(TemporalQueries.localDate());
        LocalTime time = parts.query(TemporalQueries.localTime());
        LocalDateTime start = LocalDateTime.of(
                date == null ? firstDay(parts) : date, Objects.requireNonNullElse(time, LocalTime.MIDNIGHT));
        if (date == null || time == null) {
            for (TemporalField part : ALL) {
                if (parts.isSupported(part) && parts.getLong(part) != start.getLong(part)) {
                    return null;
                }
            }
        }
        return start.atZone(zone).toInstant();
    }

    private static LocalDate firstDay(TemporalAccessor parts) {
        if (parts.isSupported(WEEK) || parts.isSupported(WEEK_YEAR)) {
            int year = Math.toIntExact(parts.getLong(parts.isSupported(WEEK_YEAR) ? WEEK_YEAR : YEAR));
            // The fourth of January always lies in the first week.
            return LocalDate.of(year, 1, 4)
                    .plusWeeks(valueOr(1, parts, WEEK) - 1L)
                    .with(DAY_OF_WEEK, valueOr(1, parts, DAY_OF_WEEK));
        }
        int quarter = IsoFields.QUARTER_OF_YEAR
                .range()
                .checkValidIntValue(valueOr(1, parts, IsoFields.QUARTER_OF_YEAR), IsoFields.QUARTER_OF_YEAR);
        return LocalDate.of(
                parts.get(YEAR), valueOr(3 * quarter - 2, parts, MONTH_OF_YEAR), valueOr(1, parts, DAY_OF_MONTH));
    }

    private static int valueOr(int absent, TemporalAccessor parts, TemporalField part) {
        return parts.isSupported(part) ? Math.toIntExact(parts.getLong(part)) : absent;
    }
}
