package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as the REST conventions write them: {@code 500ms}, {@code 1s}, {@code 2m}. */
public final class TimeValue {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
    private static final Duration LONGEST = Duration.ofDays(3650);

    private TimeValue() {}

    public static Duration parse(String name, String text) {
        Matcher matcher = FORM.matcher(text.equals("0") ? "0s" : text);
        if (!matcher.matches()) {
            throw ErrorCode.BAD_REQUEST.error(name, " must be a time such as 500ms, 1s or 2m, but is [", text, "]");
        }
        long count = Long.parseLong(matcher.group(1));
        Duration time = switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(count);
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
        if (time.compareTo(LONGEST) > 0) {
            throw ErrorCode.BAD_REQUEST.error(name, " may be at most ", LONGEST.toDays(), "d");
        }
        return time;
    }

    public static String format(Duration time) {
        return time.toMillisPart() == 0 ? time.toSeconds() + "s" : time.toMillis() + "ms";
    }
}
