package io.cutline.core.date;

import io.cutline.core.expr.value.ZoneEdition;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.TemporalQuery;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Dates in a search and in its answer, by the formats that a mapping may name and in some zone. */
public final class DateText {
    public static final String USUAL_FORMAT = "strict_date_optional_time||epoch_millis";

    private final DateFormats formats;
    private final List<String> names;
    private final ZoneId zone;
    private final Function<Instant, String> printer;

    public DateText(String format, ZoneId zone) {
        this.formats = format.equals(USUAL_FORMAT) ? DateFormats.DEFAULT : new DateFormats(format);
        this.names = List.of(format.replace("strict_", "").split("\\|\\|", -1));
        this.zone = ZoneEdition.current().of(zone);
        this.printer = printerOf(names.getFirst());
    }

    /** With the rules of its {@link ZoneEdition}. */
    public ZoneId zone() {
        return zone;
    }

    /** @param roundUp whether the parts of the time of day that the text leaves out are the last, and not the first */
    public Optional<Instant> parse(String text, boolean roundUp) {
        return formats.parse(text).map(inUtc -> {
            for (DateReader reader : formats.readers()) {
                TemporalAccessor given = reader.given(text).orElse(null);
                if (given != null && reads(reader, text, inUtc)) {
                    ZoneId sent = given.query(TemporalQueries.zone());
                    ZonedDateTime time = sent != null
                            ? reader.inItsZone(text, sent, inUtc)
                            : DateParts.instant(reader.formatter()
                                            .withZone(ZoneEdition.named(zone))
                                            .parse(text))
                                    .atZone(zone);
                    return roundUp ? endOf(time, given).minusNanos(1) : time.toInstant();
                }
            }
            return roundUp && !text.contains(".")
                    ? inUtc.plus(1, unitSinceEpoch()).minusNanos(1)
                    : inUtc;
        });
    }

    private static boolean reads(DateReader reader, String text, Instant expected) {
        try {
            return expected.equals(reader.read(text));
        } catch (DateTimeException | ArithmeticException _) {
            return false;
        }
    }

    private ChronoUnit unitSinceEpoch() {
        return names.stream().filter(name -> name.startsWith("epoch_")).limit(1).anyMatch("epoch_second"::equals)
                ? ChronoUnit.SECONDS
                : ChronoUnit.MILLIS;
    }

    /** A day whose midnight the clocks skipped begins late, and still ends at the next. */
    private static Instant endOf(ZonedDateTime start, TemporalAccessor given) {
        return Stream.of(ChronoField.values())
                .filter(part -> part.isTimeBased() && given.isSupported(part))
                .findFirst()
                .map(finest -> start.plus(1, finest.getBaseUnit()))
                .orElseGet(() -> start.toLocalDate().plusDays(1).atStartOfDay(start.getZone()))
                .toInstant();
    }

    /** By the first of the formats. */
    public String format(Instant instant) {
        return printer.apply(instant);
    }

    private Function<Instant, String> printerOf(String name) {
        return switch (name) {
            case "epoch_millis" -> instant -> Long.toString(instant.toEpochMilli());
            case "epoch_second" ->
                instant -> BigDecimal.valueOf(instant.toEpochMilli(), 3)
                        .stripTrailingZeros()
                        .toPlainString();
            case "date", "year_month_day" -> printing("uuuu-MM-dd");
            case "year_month" -> printing("uuuu-MM");
            case "date_hour" -> printing("uuuu-MM-dd'T'HH");
            case "date_hour_minute" -> printing("uuuu-MM-dd'T'HH:mm");
            case "date_hour_minute_second" -> printing("uuuu-MM-dd'T'HH:mm:ss");
            case "date_hour_minute_second_fraction", "date_hour_minute_second_millis" ->
                printing("uuuu-MM-dd'T'HH:mm:ss.SSS");
            case "date_time_no_millis" -> printing("uuuu-MM-dd'T'HH:mm:ssXXX");
            case "date_time", "date_optional_time", "date_optional_time_nanos", "iso8601", "rfc3339_lenient" ->
                printing("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");
            default -> printing(formats.readers().getFirst().formatter());
        };
    }

    private Function<Instant, String> printing(String pattern) {
        return printing(DateTimeFormatter.ofPattern(pattern, Locale.ROOT));
    }

    private Function<Instant, String> printing(DateTimeFormatter formatter) {
        ZoneId named = ZoneEdition.named(zone);
        return instant -> formatter.format(new Shown(OffsetDateTime.ofInstant(instant, zone), named));
    }

    /** A time whose offset is the edition's, in a zone as the client calls it. */
    private record Shown(OffsetDateTime time, ZoneId named) implements TemporalAccessor {
        @Override
        public boolean isSupported(TemporalField field) {
            return time.isSupported(field);
        }

        @Override
        public long getLong(TemporalField field) {
            return time.getLong(field);
        }

        @Override
        public <R> R query(TemporalQuery<R> query) {
            boolean asksForZone = query.equals(TemporalQueries.zoneId()) || query.equals(TemporalQueries.zone());
            return asksForZone ? time.atZoneSameInstant(named).query(query) : time.query(query);
        }
    }
}
