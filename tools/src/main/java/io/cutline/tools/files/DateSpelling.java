package io.cutline.tools.files;

import java.text.Format;
import java.text.ParsePosition;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One way to write a day, with or without a time.
 *
 * @param toIso gives ISO 8601, or nothing for a cell that is not spelled this way
 */
record DateSpelling(String pattern, Function<String, Optional<String>> toIso) {
    private static final Pattern ISO_8601 =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d(T\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(Z|[-+]\\d\\d(:\\d\\d)?)?)?");
    private static final Pattern COUNT = Pattern.compile("-?\\d{1,15}");

    private static final int LONGEST_DATE = 80;

    /** With a year of four digits, in any language, and perhaps with a weekday and a time. */
    private static final Pattern WITH_A_YEAR = Pattern.compile(
            "(\\p{L}{2,12}\\.?,? )?((DAY_(DAY|MONTH)|MONTH_DAY)_YEAR|YEAR_(DAY|MONTH)_DAY[.\u65e5]?)(\\D{1,5}\\d\\d?[:.]\\d\\d.*)?"
                    .replace("DAY", "[0-3]?\\d")
                    .replace("MONTH", "\\p{L}{3,12}")
                    .replace("YEAR", "(19|20)\\d\\d")
                    .replace("_", "[-/., \u5e74\u6708]{1,2}"));

    /** An English month beside a number, a day in digits beside a time, or ISO 8601's short form. */
    private static final Pattern SIGNS_OF_A_DATE = Pattern.compile(
            "(?i)\\d(st|nd|rd|th)?[-/., ]{0,2}(of )?MONTH(?!\\p{L})|(?<!\\p{L})MONTH[-/., ]{1,3}\\d|DAY.*TIME|TIME.*DAY|^\\d{8}T\\d{4}"
                    .replace(
                            "MONTH",
                            "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)")
                    .replace("DAY", "(?<![\\d.])\\d{1,4}[-/.]\\d\\d?[-/.]\\d{2,4}(?![\\d.])")
                    .replace("TIME", "\\d:\\d\\d"));

    static final String SERIAL_DAY = "serial_day";

    /** From April 1900, since spreadsheets disagree on that February. */
    private static final Pattern DAYS = Pattern.compile("[1-9]\\d{2,6}([.,]\\d{1,20})?");

    private static final LocalDate DAY_ZERO = LocalDate.of(1899, 12, 30);

    /** Two digits are a year from this one on, as in PostgreSQL. */
    private static final int FIRST_SHORT_YEAR = 1970;

    /** It goes by the form alone, so that 30 February is refused as a date, and does not make its column text. */
    static final DateSpelling ISO = new DateSpelling(
            "yyyy-MM-dd", cell -> Optional.of(cell.replace(' ', 'T')).filter(DateSpelling::isIso));

    static final DateSpelling DIGITS = of("yyyyMMdd");
    static final DateSpelling MILLISECONDS = of("epoch_millis");

    /** Those that are tried if the user names none. */
    static final List<DateSpelling> USUAL = Stream.of(
                    "yyyy-M-d",
                    "yyyy/M/d",
                    "d.M.yyyy",
                    "d/M/yyyy",
                    "M/d/yyyy",
                    "d-M-yyyy",
                    "M-d-yyyy",
                    "d [MMMM][MMM] yyyy",
                    "d-MMM-yyyy",
                    "[MMMM][MMM] d, yyyy",
                    "d/M/yy",
                    "M/d/yy",
                    "dd.MM.yy",
                    "d-MMM-yy")
            .map(DateSpelling::of)
            .toList();

    /** Whether the text looks like a date in some spelling, known or not. That only decides whether the user is asked. */
    static boolean mayBeDate(String text) {
        return text.length() <= LONGEST_DATE
                && text.chars().anyMatch(Character::isDigit)
                && (WITH_A_YEAR.matcher(text).matches()
                        || SIGNS_OF_A_DATE.matcher(text).find());
    }

    static boolean isIso(String text) {
        return ISO_8601.matcher(text).matches();
    }

    static DateSpelling of(String pattern) {
        return switch (pattern) {
            case "epoch_millis" -> counting(pattern, Instant::ofEpochMilli);
            case "epoch_second" -> counting(pattern, Instant::ofEpochSecond);
            case SERIAL_DAY ->
                new DateSpelling(
                        pattern,
                        cell -> Optional.of(cell)
                                .filter(DAYS.asMatchPredicate())
                                .map(DateSpelling::serialDay));
            default -> {
                Format fullDay = format(pattern, "H", "[ ][XXX][X]['UTC']");
                Format halfDay = format(pattern, "h", "[ ]a");
                yield new DateSpelling(pattern, cell -> parse(fullDay, cell).or(() -> parse(halfDay, cell)));
            }
        };
    }

    private static DateSpelling counting(String name, LongFunction<Instant> instant) {
        return new DateSpelling(
                name,
                cell -> Optional.of(cell)
                        .filter(COUNT.asMatchPredicate())
                        .map(count -> instant.apply(Long.parseLong(count)).toString()));
    }

    /** A spreadsheet saves too few places for anything finer than a second. */
    private static String serialDay(String cell) {
        double days = Double.parseDouble(cell.replace(',', '.'));
        var time = DAY_ZERO.atStartOfDay()
                .plusSeconds(Math.round(days * Duration.ofDays(1).toSeconds()));
        return days == Math.floor(days)
                ? time.toLocalDate().toString()
                : time.toInstant(ZoneOffset.UTC).toString();
    }

    private static Format format(String day, String hour, String ending) {
        var format = new DateTimeFormatterBuilder().parseCaseInsensitive();
        for (String piece : day.splitWithDelimiters("y+", -1)) {
            if (piece.equals("yy")) {
                format.appendValueReduced(ChronoField.YEAR, 2, 2, FIRST_SHORT_YEAR);
            } else {
                // A strict parser takes a year of the era only together with an era.
                format.appendPattern(piece.replace('y', 'u'));
            }
        }
        return format.appendPattern("[[,][ ]['T']" + hour + ":mm[:ss")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern("]" + ending + "]")
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT)
                .toFormat();
    }

    private static Optional<String> parse(Format format, String cell) {
        var position = new ParsePosition(0);
        if (!(format.parseObject(cell, position) instanceof TemporalAccessor parts)
                || position.getIndex() < cell.length()) {
            return Optional.empty();
        }
        LocalDate day = parts.query(TemporalQueries.localDate());
        LocalTime time = parts.query(TemporalQueries.localTime());
        if (day == null || (time == null && parts.isSupported(ChronoField.MINUTE_OF_HOUR))) {
            return Optional.empty();
        }
        var zone = Optional.ofNullable(parts.query(TemporalQueries.zone())).orElse(ZoneOffset.UTC);
        return Optional.of(
                time == null
                        ? day.toString()
                        : day.atTime(time).atZone(zone).toInstant().toString());
    }

    Optional<String> read(String cell) {
        return toIso.apply(cell);
    }

    boolean lacksCentury() {
        return !pattern.contains("yyyy");
    }
}
