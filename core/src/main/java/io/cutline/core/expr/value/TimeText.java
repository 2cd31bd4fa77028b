package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.DAY;
import static io.cutline.core.expr.value.Intervals.HOUR;
import static io.cutline.core.expr.value.Intervals.MINUTE;
import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates and timestamps as text, in PostgreSQL's ISO style. Input is year first, with an optional zone. */
final class TimeText {
    /** Runs of blanks are possessive, or a failure would try each way of sharing one run between four places. */
    private static final Pattern INPUT = Pattern.compile("""
            (?: (?<year>\\d{4,7}) [-/] (?<month>\\d{1,2}) [-/] (?<day>\\d{1,2}) | (?<packed>\\d{8}) )
            (?: (?:\\s++|T) (?<hour>\\d{1,2}) : (?<minute>\\d{1,2}) (?: : (?<second>\\d{1,2}(?:\\.\\d*)?) )?
                \\s*+ (?: (?<half>AM|PM) (?![a-z]) )? )?
            \\s*+ (?: (?<earlyEra>BC|AD) (?![a-z]) )?
            \\s*+ (?: (?<zone>[a-z]++ (?: [/_+-] [\\w/+:-]*+ | \\d [a-z]++ \\w*+ )?)
                | (?<sign>[+-]) (?<zoneHour>\\d{1,2}) (?: :? (?<zoneMinute>\\d{2}) (?: : (?<zoneSecond>\\d{2}) )? )? )?
            \\s*+ (?<era>BC|AD)?
            """, Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

    private static final Pattern RELATIVE = Pattern.compile("now|today|tomorrow|yesterday", Pattern.CASE_INSENSITIVE);

    /** What any other form that PostgreSQL reads must have: three numbers, a packed or Julian date, a day of the year or a month. */
    private static final Pattern OTHER_FORM = Pattern.compile("""
            \\d\\D++\\d++\\D++\\d | ^(\\d{6}|\\d{8,14})(\\D|$) | ^j[a-z\\s]*+\\d | ^\\d{4}[-./\\s]\\d{3}(\\D|$)
            | (?<![a-z]) (jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec) .* \\d | \\d .* \\b(today|tomorrow|yesterday|epoch)\\b
            | \\b(today|tomorrow|yesterday|epoch)\\b .* (\\d|allballs)
            """, Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

    /** The words that PostgreSQL takes after a date, beside zones. */
    private static final Pattern OTHER_WORD = Pattern.compile(
            "(sun|mon|tues?|wed(s|nes)?|thu(rs?)?|fri|sat(ur)?)(day)?|allballs|at|on|am|pm", Pattern.CASE_INSENSITIVE);

    private static final int MAX_LENGTH = 128;

    private TimeText() {}

    static String format(Type type, long value, Zone zone) {
        long offset = type == Type.TIMESTAMPTZ ? zone.offsetSeconds(value) : 0;
        long time = Times.timeOfDay(value) + offset * SECOND;
        LocalDate date = LocalDate.ofEpochDay(type == Type.DATE ? value : Times.day(value) + Times.day(time));
        StringBuilder text = new StringBuilder(32);
        pad(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4).append('-');
        pad(text, date.getMonthValue(), 2).append('-');
        pad(text, date.getDayOfMonth(), 2);
        if (type != Type.DATE) {
            appendClock(text.append(' '), Times.timeOfDay(time));
        }
        if (type == Type.TIMESTAMPTZ) {
            appendOffset(text, offset);
        }
        return text.append(date.getYear() > 0 ? "" : " BC").toString();
    }

    /** Appends a sign and hours, and the minutes and seconds as far as there are any. */
    static StringBuilder appendOffset(StringBuilder text, long seconds) {
        pad(text.append(seconds < 0 ? '-' : '+'), Math.abs(seconds / 3600), 2);
        if (seconds % 3600 != 0) {
            pad(text.append(':'), Math.abs(seconds / 60 % 60), 2);
        }
        return seconds % 60 == 0 ? text : pad(text.append(':'), Math.abs(seconds % 60), 2);
    }

    /** Appends hours, minutes and seconds without a sign, and a fraction if there is one. */
    static void appendClock(StringBuilder text, long micros) {
        pad(text, Math.abs(micros / HOUR), 2).append(':');
        pad(text, Math.abs(micros % HOUR / MINUTE), 2).append(':');
        pad(text, Math.abs(micros % MINUTE / SECOND), 2);
        if (micros % SECOND != 0) {
            pad(text.append('.'), Math.abs(micros % SECOND), 6);
            while (text.charAt(text.length() - 1) == '0') {
                text.setLength(text.length() - 1);
            }
        }
    }

    private static StringBuilder pad(StringBuilder text, long number, int width) {
        String digits = Long.toString(number);
        return text.repeat('0', Math.max(0, width - digits.length())).append(digits);
    }

    /** As in PostgreSQL, only a timestamp with time zone heeds a zone: the one in the text, or else the one given. */
    static long parse(Type type, String text, Zone unnamed) {
        if (text.equalsIgnoreCase("epoch")) {
            return 0;
        }
        Matcher parts = INPUT.matcher(text);
        if (text.length() > MAX_LENGTH || !parts.matches()) {
            throw refusal(
                    type,
                    text,
                    text.length() <= MAX_LENGTH && OTHER_FORM.matcher(text).find());
        }
        long day = day(parts);
        long time = time(parts, text);
        long offset = offset(parts, text);
        Zone zone = parts.group("zone") == null ? unnamed : zone(parts.group("zone"), type, text);
        if (type != Type.TIMESTAMPTZ) {
            return type == Type.DATE ? day : Times.timestamp(day, time);
        }
        if (parts.group("sign") != null) {
            return Times.timestamp(day, time - offset);
        }
        // As in PostgreSQL, a fraction that rounds up to the next second keeps the offset of the second that was
        // written.
        String seconds = parts.group("second");
        long carried = seconds != null && seconds.contains(".")
                ? micros("0" + seconds.substring(seconds.indexOf('.'))) / SECOND
                : 0;
        return Zone.shift(zone.toInstant(Times.timestamp(day, time - carried * SECOND)), carried);
    }

    /** A plain word that is no zone may have been meant as anything. */
    private static Zone zone(String name, Type type, String text) {
        return Zones.find(name)
                .orElseThrow(() -> name.contains("/") || Zones.isRareAbbreviation(name)
                        ? Zones.missing(name)
                        : refusal(type, text, OTHER_WORD.matcher(name).matches()));
    }

    private static CutlineException refusal(Type type, String text, boolean mayBeValid) {
        if (text.equalsIgnoreCase("infinity") || text.equalsIgnoreCase("-infinity")) {
            return Times.infinite();
        }
        if (RELATIVE.matcher(text).matches()) {
            return ErrorCode.UNSUPPORTED.error("the time '", text, "' is not supported: use now() or current_date");
        }
        if (mayBeValid) {
            return ErrorCode.UNSUPPORTED.error(
                    "the time '",
                    text,
                    "' is not valid, or its form is not supported: write it as 2024-01-31 23:59:59");
        }
        return ErrorCode.INVALID_DATETIME.error("invalid input syntax for type ", type.sqlName(), ": \"", text, "\"");
    }

    private static long day(Matcher parts) {
        int sign = "BC".equalsIgnoreCase(parts.group("era")) || "BC".equalsIgnoreCase(parts.group("earlyEra")) ? -1 : 1;
        long packed = number(parts, "packed");
        return parts.group("packed") != null
                ? Times.makeDate(sign * (packed / 10_000), packed / 100 % 100, packed % 100)
                : Times.makeDate(sign * number(parts, "year"), number(parts, "month"), number(parts, "day"));
    }

    private static long time(Matcher parts, String text) {
        long hour = number(parts, "hour");
        long minute = number(parts, "minute");
        long micros = parts.group("second") == null ? 0 : micros(parts.group("second"));
        String half = parts.group("half");
        long hourOfDay = half == null ? hour : hour % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0);
        long time = hourOfDay * HOUR + minute * MINUTE + micros;
        if (minute > 59 || micros > 61 * SECOND || time > DAY || (half != null && hour > 12)) {
            throw ErrorCode.DATETIME_OVERFLOW.error("date/time field value out of range: \"", text, "\"");
        }
        return time;
    }

    /** Unsigned seconds. The fraction alone passes through a double, so that halves round as PostgreSQL's do. */
    static long micros(String seconds) {
        int point = seconds.indexOf('.');
        return point < 0
                ? Long.parseLong(seconds) * SECOND
                : Long.parseLong(seconds, 0, point, 10) * SECOND
                        + (long) Math.rint(Double.parseDouble("0" + seconds.substring(point)) * SECOND);
    }

    private static long offset(Matcher parts, String text) {
        long hour = number(parts, "zoneHour");
        long minute = number(parts, "zoneMinute");
        if (hour > 15 || minute > 59) {
            throw ErrorCode.INVALID_TIME_ZONE.error("time zone displacement out of range: \"", text, "\"");
        }
        long offset = hour * HOUR + minute * MINUTE + number(parts, "zoneSecond") * SECOND;
        return "-".equals(parts.group("sign")) ? -offset : offset;
    }

    private static long number(Matcher parts, String name) {
        return parts.group(name) == null ? 0 : Long.parseLong(parts.group(name));
    }
}
