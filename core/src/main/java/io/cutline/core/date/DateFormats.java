package io.cutline.core.date;

import io.cutline.core.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reads dates by a mapping's {@code format}: OpenSearch's names, or Java's patterns. The first that fits counts. */
public final class DateFormats {
    public static final Instant FIRST = Instant.parse("0001-01-01T00:00:00Z");
    public static final Instant LAST = Instant.parse("9999-12-31T23:59:59.999999999Z");

    /** English names, and the weeks of ISO 8601, which begin on Monday and belong to the year of their Thursday. */
    private static final Locale LOCALE = Locale.forLanguageTag("en-u-fw-mon-rg-dezzzz");

    private static final DateTimeFormatter PLAIN_ISO = strict(new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendPattern("'T'HH[:mm[:ss")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
            .optionalEnd()
            .appendPattern("]]")
            .optionalEnd()
            .appendPattern("[XXX][X]"));

    private static final DateTimeFormatter PADDED_ISO = iso("uuuu-MM-dd['T'HH[:mm[:ss");
    private static final DateTimeFormatter UNPADDED_ISO = iso("uuuu-M-d['T'H[:m[:s");

    /** Each of these is some form of ISO 8601 with at least a day, and is taken for all of them. */
    private static final Pattern ISO_NAMES = Pattern.compile(
            "date|year_month_day|date_time(_no_millis)?|date_hour(_minute(_second(_fraction|_millis)?)?)?");

    private static final Map<String, String> NAMED_PATTERNS = Map.of(
            "year", "uuuu",
            "year_month", "uuuu-M",
            "basic_date", "uuuuMMdd",
            "basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX",
            "basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX",
            "ordinal_date", "uuuu-DDD",
            "basic_ordinal_date", "uuuuDDD",
            "week_date", "YYYY-'W'ww-e",
            "weekyear_week_day", "YYYY-'W'ww-e",
            "weekyear_week", "YYYY-'W'ww");

    private static final Pattern EPOCH = Pattern.compile("-?\\d{1,18}(\\.\\d{1,9})?");
    private static final Pattern WITHOUT_DAY = Pattern.compile("\\d{4}(-\\d\\d?)?");

    /** For a field without options. Old logs are replayed by it, so it must never take more or less than it does. */
    public static final DateFormats ISO = new DateFormats(PLAIN_ISO);

    public static final DateFormats DEFAULT = new DateFormats("strict_date_optional_time||epoch_millis");

    /** Each gives null, or throws, if the text is not of its form. */
    private final List<Function<String, Instant>> formats = new ArrayList<>();

    private final List<DateReader> readers = new ArrayList<>();

    private final Function<String, DateTimeFormatterBuilder> compiler;

    public DateFormats(String names) {
        this(names, DateFormats::plain);
    }

    /** @param compiler makes the parser of each pattern, for a reader of files that takes more spellings than a field does */
    public DateFormats(String names, Function<String, DateTimeFormatterBuilder> compiler) {
        this.compiler = compiler;
        for (String name : names.split("\\|\\|", -1)) {
            add(name.replaceFirst("^strict_", ""), name.startsWith("strict_") ? PADDED_ISO : UNPADDED_ISO);
        }
    }

    private DateFormats(DateTimeFormatter only) {
        compiler = DateFormats::plain;
        add(new DateReader(only));
    }

    /** Whether it lies in the years 1 to 9999. */
    public static boolean fitsAField(Instant instant) {
        return !instant.isBefore(FIRST) && !instant.isAfter(LAST);
    }

    private void add(String name, DateTimeFormatter iso) {
        switch (name) {
            case "epoch_millis" -> formats.add(text -> sinceEpoch(text, 3));
            case "epoch_second" -> formats.add(text -> sinceEpoch(text, 6));
            case "date_optional_time", "date_optional_time_nanos", "iso8601", "rfc3339_lenient" -> {
                add(new DateReader(iso));
                DateTimeFormatter withoutDay = pattern("uuuu[-M]");
                readers.add(new DateReader(withoutDay));
                formats.add(
                        text -> WITHOUT_DAY.matcher(text).matches() ? DateParts.instant(withoutDay.parse(text)) : null);
            }
            default -> {
                String pattern = NAMED_PATTERNS.getOrDefault(name, name);
                add(
                        ISO_NAMES.matcher(name).matches()
                                ? new DateReader(iso)
                                : new DateReader(pattern(pattern), new ZoneNameParser(pattern, this::pattern)));
            }
        }
    }

    /** All but those that count from 1970. */
    List<DateReader> readers() {
        return readers;
    }

    private void add(DateReader reader) {
        readers.add(reader);
        formats.add(reader::read);
    }

    /** A point or a comma may come before the fraction, and the zone may have a name. */
    private static DateTimeFormatter iso(String throughSeconds) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().appendPattern(throughSeconds);
        for (char mark : new char[] {'.', ','}) {
            builder.optionalStart()
                    .appendLiteral(mark)
                    .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false)
                    .optionalEnd();
        }
        return strict(builder.appendPattern("]]][XXX][X][VV]['['VV']']"));
    }

    private static DateTimeFormatterBuilder plain(String pattern) {
        return new DateTimeFormatterBuilder().appendPattern(pattern);
    }

    private DateTimeFormatter pattern(String pattern) {
        try {
            if (!pattern.isBlank() && !pattern.matches("[a-z]+(_[a-z]+)+")) {
                return strict(compiler.apply(pattern).parseDefaulting(ChronoField.ERA, 1));
            }
        } catch (IllegalArgumentException _) {
            // Refused below, like an unknown name.
        }
        throw ErrorCode.BAD_DOCUMENT.error("the date format [", pattern, "] is not supported");
    }

    private static DateTimeFormatter strict(DateTimeFormatterBuilder builder) {
        return builder.toFormatter(LOCALE).withResolverStyle(ResolverStyle.STRICT);
    }

    /** The same as {@link #parse}, and far quicker for a text that is of no such form, since nothing is thrown. */
    public Optional<Instant> tryParse(String text) {
        boolean mayFit = readers.stream().anyMatch(reader -> reader.given(text).isPresent())
                || (formats.size() > readers.size() && EPOCH.matcher(text).matches());
        return mayFit ? parse(text) : Optional.empty();
    }

    public Optional<Instant> parse(String text) {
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
}
