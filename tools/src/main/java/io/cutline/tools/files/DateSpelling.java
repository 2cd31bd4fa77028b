package io.cutline.tools.files;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Type;
import io.cutline.core.date.DateFormats;
import io.cutline.core.expr.value.TextFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One way to write a day, with or without a time. What a cell means is for the nodes' own {@link DateFormats} to say.
 *
 * @param reader gives nothing for a cell that is not spelled this way, or that may mean several instants
 */
record DateSpelling(String pattern, Function<String, Optional<Instant>> reader) {
    static final String SERIAL_DAY = "serial_day";

    private static final Pattern ISO_8601 = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d([T ]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(Z|[-+]\\d\\d(:?\\d\\d)?)?)?");

    /** An old offset has seconds, and a zone can take the first or the last instant of a field into another year. */
    private static final Pattern COPIED =
            Pattern.compile("1?\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?[-+]\\d\\d(:\\d\\d){0,2}( BC)?");

    /** From April 1900, since spreadsheets disagree on that February. */
    private static final Pattern DAYS = Pattern.compile("[1-9]\\d{2,6}([.,]\\d{1,20})?");

    private static final Instant DAY_ZERO =
            LocalDate.of(1899, 12, 30).atStartOfDay(ZoneOffset.UTC).toInstant();

    /** Two digits are a year from this one on, as in PostgreSQL. */
    private static final int FIRST_SHORT_YEAR = 1970;

    /** As milliseconds these are the years 2001 to 2286, and no other way to write a time has so many. */
    private static final Pattern SURELY_MILLISECONDS = Pattern.compile("\\d{13}");

    /** Those that a column of dates is tried by, if the user names none that fits. */
    static final List<DateSpelling> USUAL = Stream.concat(
                    Stream.of(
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
                                    "d-MMM-yy",
                                    "yyyyMMdd")
                            .map(DateSpelling::of),
                    Stream.of(of("epoch_millis").onlyFor(SURELY_MILLISECONDS)))
            .toList();

    /** With a T or a space. It goes by the form alone, so that 30 February is refused as a date, and does not make its column text. */
    static boolean isIso(String text) {
        return ISO_8601.matcher(text).matches();
    }

    /** Whether it is in ISO 8601, or as {@code COPY} writes a time. Those have one meaning. */
    static boolean isStandard(String text) {
        return isIso(text) || COPIED.matcher(text).matches();
    }

    static Optional<Instant> readStandard(String text) {
        if (isIso(text)) {
            return DateFormats.ISO.tryParse(text.replace(' ', 'T'));
        }
        try {
            return Optional.of(text)
                    .filter(COPIED.asMatchPredicate())
                    .map(time ->
                            Instant.EPOCH.plus((Long) TextFormat.parse(Type.TIMESTAMPTZ, time), ChronoUnit.MICROS));
        } catch (CutlineException _) {
            return Optional.empty();
        }
    }

    /** As {@code --date-format} takes it: letters may have either case, and a time may follow a day. */
    static DateSpelling of(String pattern) {
        if (pattern.equals(SERIAL_DAY)) {
            return new DateSpelling(pattern, cell -> Optional.of(serialDay(cell))).onlyFor(DAYS);
        }
        if (pattern.replaceAll("'[^']*'", "").matches(".*[Hhk].*[zv].*")) {
            // It has its time, and is compiled in pieces around the name of its zone.
            return new DateSpelling(pattern, new DateFormats(pattern, DateSpelling::anyCase)::tryParse);
        }
        var fullDay = new DateFormats(pattern, day -> withTime(day, "H", "[ ][XXX][X]['UTC']"));
        var halfDay = new DateFormats(pattern, day -> withTime(day, "h", "[ ]a"));
        return new DateSpelling(pattern, cell -> fullDay.tryParse(cell).or(() -> halfDay.tryParse(cell)));
    }

    /** Just as a field with that format reads its values. */
    static DateSpelling ofField(String format) {
        return new DateSpelling(format, new DateFormats(format)::tryParse);
    }

    private DateSpelling onlyFor(Pattern form) {
        return new DateSpelling(pattern, cell -> form.matcher(cell).matches() ? reader.apply(cell) : Optional.empty());
    }

    /** A spreadsheet saves too few places for anything finer than a second. */
    private static Instant serialDay(String cell) {
        double days = Double.parseDouble(cell.replace(',', '.'));
        return DAY_ZERO.plusSeconds(Math.round(days * Duration.ofDays(1).toSeconds()));
    }

    private static DateTimeFormatterBuilder anyCase(String pattern) {
        var format = new DateTimeFormatterBuilder().parseCaseInsensitive();
        for (String piece : pattern.splitWithDelimiters("'[^']*'|y+", -1)) {
            if (piece.equals("yy")) {
                format.appendValueReduced(ChronoField.YEAR, 2, 2, FIRST_SHORT_YEAR);
            } else {
                format.appendPattern(piece);
            }
        }
        return format;
    }

    private static DateTimeFormatterBuilder withTime(String day, String hour, String ending) {
        return anyCase(day)
                .appendPattern("[[,][ ]['T']" + hour + ":mm[:ss")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern("]" + ending + "]");
    }

    Optional<Instant> read(String cell) {
        return reader.apply(cell).filter(DateFormats::fitsAField);
    }

    boolean countsUnits() {
        return pattern.startsWith("epoch_") || pattern.equals(SERIAL_DAY);
    }

    boolean lacksCentury() {
        return !countsUnits() && !pattern.contains("yyyy");
    }

    /** Whether they differ only in the order of their parts, or in the unit that they count. */
    boolean isLike(DateSpelling other) {
        return (countsUnits() && other.countsUnits())
                || pattern.replaceAll("[dMy]", "").equals(other.pattern.replaceAll("[dMy]", ""));
    }
}
