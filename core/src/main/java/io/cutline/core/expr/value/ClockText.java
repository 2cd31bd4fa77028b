package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.DAY;
import static io.cutline.core.expr.value.Intervals.HOUR;
import static io.cutline.core.expr.value.Intervals.MINUTE;
import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.ErrorCode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of a {@code time}. */
final class ClockText {
    /** An offset is dropped, as in PostgreSQL. pgjdbc sends one. */
    private static final Pattern INPUT = Pattern.compile(
            "(?i)(\\d\\d?):(\\d\\d?)(?::(\\d\\d?(?:\\.\\d{0,30})?))? *+(am|pm)? *+(?:z|[-+](?:0\\d|1[0-5])(?::[0-5]\\d)?)?");

    private static final Pattern OTHER_FORM = Pattern.compile("(?is)now|allballs|.*\\d.*");

    private ClockText() {}

    static String format(long micros) {
        StringBuilder text = new StringBuilder();
        TimeText.appendClock(text, micros);
        return text.toString();
    }

    static long parse(String text) {
        Matcher parts = INPUT.matcher(text);
        if (!parts.matches()) {
            throw OTHER_FORM.matcher(text).matches()
                    ? ErrorCode.UNSUPPORTED.error("this form of a time is not supported: \"", text, "\"")
                    : ErrorCode.INVALID_DATETIME.error("invalid input syntax for type time: \"", text, "\"");
        }
        long hour = Long.parseLong(parts.group(1));
        long minute = Long.parseLong(parts.group(2));
        long micros = parts.group(3) == null ? 0 : TimeText.micros(parts.group(3));
        String half = parts.group(4);
        long time = (half == null ? hour : hour % 12 + (half.equalsIgnoreCase("pm") ? 12 : 0)) * HOUR
                + minute * MINUTE
                + micros;
        if (minute > 59 || micros >= MINUTE + SECOND || time > DAY || (half != null && hour > 12)) {
            throw ErrorCode.DATETIME_OVERFLOW.error("date/time field value out of range: \"", text, "\"");
        }
        return time;
    }
}
