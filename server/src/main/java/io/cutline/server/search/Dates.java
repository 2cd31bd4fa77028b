package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Comparators;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.date.DateText;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** OpenSearch's date math, such as {@code now-1d/d} and {@code 2024-01-31||+1M}. */
record Dates(DateText text, Instant now) {
    private static final int MAX_LENGTH = 256;
    private static final Pattern STEP = Pattern.compile("([-+]\\d{0,9}|/)([yMwdhHms])");

    /** What a field can hold, with room for any zone. A bound beyond these means the same as they do. */
    private static final Instant FIRST = Instant.parse("0000-12-01T00:00:00Z");

    private static final Instant LAST = Instant.parse("+10000-02-01T00:00:00Z");

    static Dates of(String format, Optional<String> zone, Instant now) {
        if (format.length() > MAX_LENGTH) {
            throw ErrorCode.BAD_REQUEST.error("a [format] may have ", MAX_LENGTH, " characters");
        }
        try {
            return new Dates(new DateText(format, zone.map(ZoneId::of).orElse(ZoneOffset.UTC)), now);
        } catch (DateTimeException _) {
            throw ErrorCode.BAD_REQUEST.error("unknown time_zone [", zone.orElseThrow(), "]");
        }
    }

    static long microsOf(Instant instant) {
        return 1_000_000 * instant.getEpochSecond() + instant.getNano() / 1000;
    }

    /** As {@link #microsOf}, for an instant that a client has given. */
    static long bounded(Instant instant) {
        return microsOf(Comparators.min(Comparators.max(instant, FIRST), LAST));
    }

    static Instant instantOf(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    /** @param roundUp whether a day, say, stands for its last moment and not its first */
    long micros(String given, boolean roundUp) {
        try {
            if (given.length() <= MAX_LENGTH) {
                return bounded(evaluate(given, roundUp));
            }
        } catch (DateTimeException | ArithmeticException _) {
            // Refused below.
        }
        throw notADate(given);
    }

    private Instant evaluate(String given, boolean roundUp) {
        int bars = given.indexOf("||");
        if (given.startsWith("now")) {
            return apply(now, given, "now".length(), roundUp);
        } else if (bars >= 0) {
            return apply(
                    text.parse(given.substring(0, bars), false).orElseThrow(() -> notADate(given)),
                    given,
                    bars + 2,
                    roundUp);
        }
        return text.parse(given, roundUp).orElseThrow(() -> notADate(given));
    }

    private Instant apply(Instant anchor, String given, int from, boolean roundUp) {
        ZonedDateTime time = anchor.atZone(text.zone());
        Matcher step = STEP.matcher(given);
        for (int at = from; at < given.length(); at = step.end()) {
            if (!step.region(at, given.length()).lookingAt()) {
                throw notADate(given);
            }
            CalendarUnit unit =
                    CalendarUnit.named("1" + step.group(2).replace('H', 'h')).orElseThrow();
            String count = step.group(1);
            if (!count.equals("/")) {
                time = unit.add(time, Long.parseLong(count.length() == 1 ? count + "1" : count));
            } else {
                time = roundUp ? unit.startOf(unit.add(unit.startOf(time), 1)).minusNanos(1) : unit.startOf(time);
            }
        }
        return time.toInstant();
    }

    private static CutlineException notADate(String given) {
        return ErrorCode.BAD_REQUEST.error("[", given, "] is no date of the field's format");
    }

    void writeKey(JsonGenerator json, long micros) throws IOException {
        json.writeStringField("key_as_string", format(instantOf(micros)));
        json.writeNumberField("key", Math.floorDiv(micros, 1000));
    }

    String format(Instant instant) {
        try {
            return text.format(instant);
        } catch (DateTimeException e) {
            throw ErrorCode.BAD_REQUEST.error("the [format] cannot show ", instant, ": ", e.getMessage());
        }
    }
}
