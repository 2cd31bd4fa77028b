package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.HOUR;
import static io.cutline.core.expr.value.Intervals.MINUTE;
import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.TimeTemplate.Part;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** {@code to_date} and {@code to_timestamp}. Like PostgreSQL, it is lenient about blanks and separators, and stops where the text ends. */
public final class TimeReader {
    private enum Field {
        YEAR,
        BC,
        MONTH,
        DAY,
        DAY_OF_YEAR,
        ISO_WEEK,
        ISO_DAY,
        HOUR,
        PM,
        MINUTE,
        SECOND,
        MICROS,
        ZONE_SIGN,
        ZONE_HOUR,
        ZONE_MINUTE
    }

    private final String text;
    private final Map<Field, Long> found = new EnumMap<>(Field.class);
    private boolean twelveHours;
    private boolean isIso;
    private boolean isGregorian;
    private boolean namesDay;
    private int at;

    /** How many more characters were passed over since the last field than the template had there. */
    private int surplus;

    private TimeReader(String text) {
        this.text = text;
    }

    /** @param type {@code date} or {@code timestamptz} */
    public static long read(TimeTemplate template, String text, Type type, Zone zone) {
        TimeReader reader = new TimeReader(text);
        reader.read(template.parts());
        long time = reader.time();
        long day = reader.day();
        if (type == Type.DATE) {
            return day;
        }
        long local = Times.timestamp(day, time);
        if (!reader.found.containsKey(Field.ZONE_SIGN)) {
            return zone.toInstant(local);
        }
        if (reader.get(Field.ZONE_HOUR) > 15 || reader.get(Field.ZONE_MINUTE) > 59) {
            throw ErrorCode.INVALID_TIME_ZONE.error("time zone displacement out of range: \"", text, "\"");
        }
        return Zone.shift(
                local,
                -reader.get(Field.ZONE_SIGN)
                        * (reader.get(Field.ZONE_HOUR) * 3600 + reader.get(Field.ZONE_MINUTE) * 60));
    }

    private void read(List<Part> parts) {
        skipBlanks();
        if (at > 0
                && at == text.length()
                && !parts.isEmpty()
                && !parts.getFirst().field().isEmpty()) {
            // Blanks alone are a bad value of the first field, where no text at all is none.
            field(parts.getFirst(), true);
        }
        for (int i = 0; i < parts.size() && at < text.length(); i++) {
            Effort.step();
            Part part = parts.get(i);
            if (!part.field().isEmpty()) {
                skipBlanks();
                field(
                        part,
                        part.unpadded()
                                || !part.ordinal().isEmpty()
                                || i + 1 == parts.size()
                                || !beginsWithDigit(parts.get(i + 1)));
                at = Math.min(text.length(), at + part.ordinal().length());
                surplus = 0;
                skipBlanks();
            } else if (!part.quoted() && isSeparator(part.text().charAt(0))) {
                surplus -= isSeparator(text.charAt(at)) ? 0 : 1;
                at += isSeparator(text.charAt(at)) ? 1 : 0;
            } else if (surplus > 0) {
                surplus--;
            } else {
                at = text.offsetByCodePoints(at, 1);
            }
        }
    }

    private static boolean beginsWithDigit(Part part) {
        return part.field().isEmpty()
                ? isDigit(part.text().charAt(0))
                : !part.field().matches("MON.*|DAY|DY|[AP]\\.?M\\.?|B\\.?C\\.?|A\\.?D\\.?|TZH");
    }

    /** @param anyWidth whether what follows shows where a number ends */
    private void field(Part part, boolean anyWidth) {
        int start = at;
        isIso |= part.field().startsWith("I");
        isGregorian |= part.field().matches("Y+|MM|MON.*|DDD?");
        namesDay |= part.field().matches("DA?Y");
        if (isIso && isGregorian) {
            throw ErrorCode.INVALID_DATETIME.error("invalid combination of date conventions");
        }
        switch (part.field()) {
            case "IW" -> set(Field.ISO_WEEK, number(part, 2, anyWidth));
            case "ID" -> set(Field.ISO_DAY, number(part, 1, anyWidth));
            case "YYYY", "IYYY" -> set(Field.YEAR, number(part, 4, anyWidth));
            case "YYY", "YY", "Y" -> {
                long year = number(part, part.field().length(), anyWidth);
                // The year nearest to 2020 that ends so.
                set(
                        Field.YEAR,
                        at - start >= 4
                                ? year
                                : year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
            }
            case "MM" -> set(Field.MONTH, number(part, 2, anyWidth));
            case "MONTH", "MON" ->
                set(
                        Field.MONTH,
                        1 + word(part, TimeTemplate.MONTHS, part.field().equals("MON")));
            case "DD" -> set(Field.DAY, number(part, 2, anyWidth));
            case "DDD" -> set(Field.DAY_OF_YEAR, number(part, 3, anyWidth));
            // These say nothing that fixes a date.
            case "DAY", "DY" -> word(part, TimeTemplate.DAYS, part.field().equals("DY"));
            case "Q" -> number(part, 1, anyWidth);
            case "HH24", "HH12", "HH" -> {
                twelveHours |= !part.field().equals("HH24");
                set(Field.HOUR, number(part, 2, anyWidth));
            }
            case "MI" -> set(Field.MINUTE, number(part, 2, anyWidth));
            case "SS" -> set(Field.SECOND, number(part, 2, anyWidth));
            case "MS", "US" -> {
                int width = part.field().equals("MS") ? 3 : 6;
                long digits = number(part, width, anyWidth);
                set(Field.MICROS, digits * (long) Math.pow(10, 6 - Math.min(width, at - start)));
            }
            case "AM", "PM", "A.M.", "P.M." -> {
                twelveHours = true;
                set(
                        Field.PM,
                        word(part, part.field().length() == 2 ? List.of("AM", "PM") : List.of("A.M.", "P.M."), false));
            }
            case "BC", "AD", "B.C.", "A.D." ->
                set(
                        Field.BC,
                        word(part, part.field().length() == 2 ? List.of("AD", "BC") : List.of("A.D.", "B.C."), false));
            case "TZH" -> {
                boolean signed = text.startsWith("+", at) || text.startsWith("-", at);
                // The sign may have been taken for a separator.
                set(Field.ZONE_SIGN, text.startsWith("-", signed ? at : surplus > 0 ? at - 1 : -1) ? -1 : 1);
                at += signed ? 1 : 0;
                set(Field.ZONE_HOUR, number(part, 2, anyWidth));
            }
            case "TZM" -> {
                found.putIfAbsent(Field.ZONE_SIGN, 1L);
                set(Field.ZONE_MINUTE, number(part, 2, anyWidth));
            }
            default ->
                throw ErrorCode.UNSUPPORTED.error(
                        "the field ", part.text(), " is not supported in to_date or to_timestamp");
        }
    }

    private long number(Part part, int width, boolean anyWidth) {
        int start = at;
        at += text.startsWith("-", at) || text.startsWith("+", at) ? 1 : 0;
        int firstDigit = at;
        while (at < text.length() && isDigit(text.charAt(at)) && (anyWidth || at < start + width)) {
            at++;
        }
        if (at == firstDigit || (!anyWidth && at < start + width)) {
            throw invalid(part);
        }
        try {
            return Integer.parseInt(text, start, at, 10);
        } catch (NumberFormatException _) {
            throw outOfRange();
        }
    }

    /** The place among these of the word that comes next, or of which the first three letters do. */
    private int word(Part part, List<String> words, boolean shortened) {
        for (int i = 0; i < words.size(); i++) {
            int length = shortened ? 3 : words.get(i).length();
            if (text.regionMatches(true, at, words.get(i), 0, length)) {
                at += length;
                return i;
            }
        }
        throw invalid(part);
    }

    private void set(Field field, long value) {
        if (get(field) != 0 && get(field) != value) {
            throw ErrorCode.INVALID_DATETIME.error("conflicting values for a field in \"", text, "\"");
        }
        found.put(field, value);
    }

    private long get(Field field) {
        return found.getOrDefault(field, 0L);
    }

    private long day() {
        long signed = get(Field.BC) == 1 ? -get(Field.YEAR) : get(Field.YEAR);
        long year = signed == 0 ? -1 : signed;
        if (get(Field.ISO_WEEK) != 0) {
            return dayOfIsoWeek(year);
        }
        long month = get(Field.MONTH);
        long day = get(Field.DAY);
        if (get(Field.DAY_OF_YEAR) != 0 && (month <= 1 || day <= 1)) {
            if (signed == 0) {
                throw ErrorCode.INVALID_DATETIME.error("cannot calculate day of year without year information");
            }
            LocalDate first = LocalDate.ofEpochDay(Times.makeDate(year, 1, 1));
            LocalDate date = first.plusDays(within(Field.DAY_OF_YEAR, first.lengthOfYear() + 1) - 1);
            month = month <= 1 ? date.getMonthValue() : month;
            day = day <= 1 ? date.getDayOfMonth() : day;
        }
        return Times.makeDate(year, month == 0 ? 1 : month, day == 0 ? 1 : day);
    }

    /** The fourth of January always lies in the first week. */
    private long dayOfIsoWeek(long year) {
        long day = found.getOrDefault(Field.ISO_DAY, 1L);
        if (namesDay || day < 1 || day > 7 || year < 1) {
            throw ErrorCode.UNSUPPORTED.error(
                    "an ISO week without a year, or with another day than ID from 1 to 7, is not supported");
        }
        long fourth = Times.makeDate(year, 1, 4);
        return Times.checkDate(
                fourth - LocalDate.ofEpochDay(fourth).getDayOfWeek().getValue() + 7 * (get(Field.ISO_WEEK) - 1) + day);
    }

    private long time() {
        long hour = get(Field.HOUR);
        if (twelveHours && (hour < 1 || hour > 12)) {
            throw ErrorCode.INVALID_DATETIME.error("hour \"", hour, "\" is invalid for the 12-hour clock");
        }
        return (twelveHours ? hour % 12 + 12 * get(Field.PM) : within(Field.HOUR, 24)) * HOUR
                + within(Field.MINUTE, 60) * MINUTE
                + within(Field.SECOND, 60) * SECOND
                + within(Field.MICROS, SECOND);
    }

    private long within(Field field, long bound) {
        if (get(field) < 0 || get(field) >= bound) {
            throw outOfRange();
        }
        return get(field);
    }

    private void skipBlanks() {
        for (; at < text.length() && text.charAt(at) < 128 && Character.isWhitespace(text.charAt(at)); at++) {
            surplus++;
        }
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isSeparator(char c) {
        return c < 127 && !Character.isLetterOrDigit(c);
    }

    private CutlineException invalid(Part part) {
        return ErrorCode.INVALID_DATETIME.error("invalid value for \"", part.text(), "\" in \"", text, "\"");
    }

    private CutlineException outOfRange() {
        return ErrorCode.DATETIME_OVERFLOW.error("date/time field value out of range: \"", text, "\"");
    }
}
