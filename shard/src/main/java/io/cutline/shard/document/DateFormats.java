package io.cutline.shard.document;

import io.cutline.core.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reads dates by a mapping's {@code format}: OpenSearch's names, or Java's patterns. The first that fits counts. */
final class DateFormats {
    private static final DateTimeFormatter ISO_8601 = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendPattern("'T'HH[:mm[:ss")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
            .optionalEnd()
            .appendPattern("]]")
            .optionalEnd()
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Each of these is some form of ISO 8601 with at least a day, and is taken for all of them. */
    private static final Pattern ISO_NAMES = Pattern.compile(
            "date|year_month_day|date_time(_no_millis)?|date_hour(_minute(_second(_fraction|_millis)?)?)?");

    private static final Map<String, String> NAMED_PATTERNS = Map.of(
            "year", "uuuu",
            "year_month", "uuuu-MM",
            "basic_date", "uuuuMMdd",
            "basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX",
            "basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX");

    private static final Pattern EPOCH = Pattern.compile("-?\\d{1,18}(\\.\\d{1,9})?");

    /** ISO 8601 with at least a day. */
    static final DateFormats ISO = new DateFormats("date");

    static final DateFormats DEFAULT = new DateFormats("strict_date_optional_time||epoch_millis");

    /** Each gives null, or throws, if the text is not of its form. */
    private final List<Function<String, Instant>> formats = new ArrayList<>();

    DateFormats(String names) {
        for (String name : names.split("\\|\\|", -1)) {
            add(name.replaceFirst("^strict_", ""));
        }
    }

    private void add(String name) {
        switch (name) {
            case "epoch_millis" -> formats.add(text -> sinceEpoch(text, 3));
            case "epoch_second" -> formats.add(text -> sinceEpoch(text, 6));
            case "date_optional_time", "date_optional_time_nanos", "iso8601", "rfc3339_lenient" -> {
                add("date");
                DateTimeFormatter withoutDay = pattern("uuuu[-MM]");
                formats.add(text -> text.length() <= "2024-01".length() ? instant(withoutDay.parse(text)) : null);
            }
            default -> {
                DateTimeFormatter formatter =
                        ISO_NAMES.matcher(name).matches() ? ISO_8601 : pattern(NAMED_PATTERNS.getOrDefault(name, name));
                formats.add(text -> instant(formatter.parse(text)));
            }
        }
    }

    private static DateTimeFormatter pattern(String pattern) {
        try {
            if (!pattern.isBlank() && !pattern.matches("[a-z]+(_[a-z]+)+")) {
                return new DateTimeFormatterBuilder()
                        .appendPattern(pattern)
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.ROOT)
                        .withResolverStyle(ResolverStyle.STRICT);
            }
        } catch (IllegalArgumentException _) {
            // Refused below, like an unknown name.
        }
        throw ErrorCode.BAD_DOCUMENT.error("the date format [", pattern, "] is not supported");
    }

    Optional<Instant> parse(String text) {
        for (Function<String, Instant> format : formats) {
            try {
                Instant parsed = format.apply(text);
                if (parsed != null) {
                    return Optional.of(parsed);
                }
            } catch (DateTimeException | ArithmeticException _) {
                // The next may fit.
            }
        }
        return Optional.empty();
    }

    private static Instant sinceEpoch(String text, int digitsToMicros) {
        if (!EPOCH.matcher(text).matches()) {
            return null;
        }
        long micros = new BigDecimal(text)
                .movePointRight(digitsToMicros)
                .setScale(0, RoundingMode.FLOOR)
                .longValueExact();
        return Instant.ofEpochSecond(micros / 1_000_000, micros % 1_000_000 * 1000);
    }

    /** What a format leaves out is the first month, the first day, midnight and UTC. */
    private static Instant instant(TemporalAccessor parsed) {
        LocalDate date = parsed.query(TemporalQueries.localDate());
        if (date == null) {
            boolean hasMonth = parsed.isSupported(ChronoField.MONTH_OF_YEAR);
            date = LocalDate.of(parsed.get(ChronoField.YEAR), hasMonth ? parsed.get(ChronoField.MONTH_OF_YEAR) : 1, 1);
        }
        LocalTime time = parsed.query(TemporalQueries.localTime());
        if (time == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM)) {
            return null;
        }
        return date.atTime(Objects.requireNonNullElse(time, LocalTime.MIDNIGHT))
                .atZone(Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), ZoneOffset.UTC))
                .toInstant();
    }
}
