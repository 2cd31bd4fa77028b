package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.HOUR;
import static io.cutline.core.expr.value.Intervals.MINUTE;
import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Interval;
import io.cutline.core.expr.value.TimeTemplate.Part;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.Function;

/** {@code to_char} of a timestamp or an interval. */
public final class TimePrinter {
    private static final List<String> ROMAN_MONTHS = List.of("I II III IV V VI VII VIII IX X XI XII".split(" "));
    private static final int LONGEST_NAME = 9;

    private TimePrinter() {}

    /** @param zone null for a timestamp that has none */
    public static String print(TimeTemplate template, long timestamp, Zone zone) {
        long local = zone == null ? timestamp : zone.toLocal(timestamp);
        LocalDate date = LocalDate.ofEpochDay(Times.day(local));
        return print(template, Times.timeOfDay(local), part -> switch (part.field()) {
            case "TZ" -> zone == null ? "" : inCaseOf(part, abbreviation(zone));
            case "TZH" -> (local < timestamp ? "-" : "+") + padded(Math.abs(local - timestamp) / HOUR, 2);
            case "TZM" -> padded(Math.abs(local - timestamp) % HOUR / MINUTE, 2);
            case "OF" ->
                (local < timestamp ? "-" : "+")
                        + padded(Math.abs(local - timestamp) / HOUR, part.unpadded() ? 1 : 2)
                        + ((local - timestamp) % HOUR == 0
                                ? ""
                                : ":" + padded(Math.abs(local - timestamp) % HOUR / MINUTE, 2));
            default -> ofDate(part, date);
        });
    }

    public static String print(TimeTemplate template, Interval interval) {
        return print(template, interval.micros(), part -> switch (part.field()) {
            case "YYYY" -> number(part, interval.months() / 12, 4);
            case "YYY", "YY", "Y" ->
                lastDigits(part, interval.months() / 12, part.field().length());
            case "MM" -> number(part, interval.months() % 12, 2);
            case "DD" -> interval.days() < 0 ? number(part, interval.days(), 1) : number(part, interval.days(), 2);
            default ->
                throw ErrorCode.UNSUPPORTED.error("the field ", part.text(), " is not supported for an interval");
        });
    }

    private static String print(TimeTemplate template, long micros, Function<Part, String> beyondClock) {
        StringBuilder text = new StringBuilder();
        long hour = micros / HOUR;
        for (Part part : template.parts()) {
            Effort.step();
            text.append(
                    switch (part.field()) {
                        case "" -> part.text();
                        case "FX" -> "";
                        case "HH24" -> number(part, hour, 2);
                        case "HH", "HH12" -> number(part, hour % 12 == 0 ? 12 : hour % 12, 2);
                        case "MI" -> number(part, micros % HOUR / MINUTE, 2);
                        case "SS" -> number(part, micros % MINUTE / SECOND, 2);
                        case "SSSS", "SSSSS" -> number(part, micros / SECOND, 1);
                        case "MS" -> fraction(part, micros, 3);
                        case "US" -> fraction(part, micros, 6);
                        case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                            fraction(part, micros, part.field().charAt(2) - '0');
                        case "AM", "PM" -> inCaseOf(part, hour % 24 >= 12 ? "PM" : "AM");
                        case "A.M.", "P.M." -> inCaseOf(part, hour % 24 >= 12 ? "P.M." : "A.M.");
                        default -> beyondClock.apply(part);
                    });
        }
        return template.parts().isEmpty() ? null : text.toString();
    }

    private static String ofDate(Part part, LocalDate date) {
        int year = withoutEra(date.getYear());
        int isoYear = withoutEra(date.get(IsoFields.WEEK_BASED_YEAR));
        int weekday = date.getDayOfWeek().getValue();
        return switch (part.field()) {
            case "YYYY" -> number(part, year, 4);
            case "IYYY" -> number(part, isoYear, 4);
            case "YYY", "YY", "Y" -> lastDigits(part, year, part.field().length());
            case "IYY", "IY", "I" -> lastDigits(part, isoYear, part.field().length());
            case "Y,YYY" -> year / 1000 + "," + padded(year % 1000, 3) + ordinal(part, year);
            case "CC" -> number(part, Math.ceilDiv(year, 100) * (date.getYear() > 0 ? 1L : -1L), 2);
            case "BC", "AD" -> inCaseOf(part, date.getYear() > 0 ? "AD" : "BC");
            case "B.C.", "A.D." -> inCaseOf(part, date.getYear() > 0 ? "A.D." : "B.C.");
            case "MONTH" -> word(part, date.getMonth().name(), LONGEST_NAME);
            case "MON" -> inCaseOf(part, date.getMonth().name().substring(0, 3));
            case "RM" -> word(part, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
            case "DAY" -> word(part, date.getDayOfWeek().name(), LONGEST_NAME);
            case "DY" -> inCaseOf(part, date.getDayOfWeek().name().substring(0, 3));
            case "MM" -> number(part, date.getMonthValue(), 2);
            case "Q" -> number(part, date.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "DD" -> number(part, date.getDayOfMonth(), 2);
            case "DDD" -> number(part, date.getDayOfYear(), 3);
            case "IDDD" -> number(part, 7L * (date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) + weekday, 3);
            case "D" -> number(part, weekday % 7 + 1, 1);
            case "ID" -> number(part, weekday, 1);
            case "W" -> number(part, Math.ceilDiv(date.getDayOfMonth(), 7), 1);
            case "WW" -> number(part, Math.ceilDiv(date.getDayOfYear(), 7), 2);
            case "IW" -> number(part, date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "J" -> number(part, date.toEpochDay() - Times.FIRST_DAY, 1);
            default -> throw new IllegalArgumentException("no field " + part.field());
        };
    }

    private static int withoutEra(int year) {
        return year > 0 ? year : 1 - year;
    }

    private static String abbreviation(Zone zone) {
        if (!zone.isUtc()) {
            throw ErrorCode.UNSUPPORTED.error("the field TZ is not supported outside UTC: use OF");
        }
        return "UTC";
    }

    private static String number(Part part, long value, int digits) {
        return padded(value, part.unpadded() ? 1 : digits) + ordinal(part, value);
    }

    private static String lastDigits(Part part, long value, int digits) {
        return number(part, value % (long) Math.pow(10, digits), digits);
    }

    private static String fraction(Part part, long micros, int digits) {
        long value = micros % SECOND / (long) Math.pow(10, 6 - digits);
        return padded(value, value < 0 ? digits - 1 : digits) + ordinal(part, value);
    }

    private static String padded(long value, int digits) {
        String plain = Long.toString(Math.abs(value));
        return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, digits - plain.length())) + plain;
    }

    private static String ordinal(Part part, long value) {
        int last = (int) Math.abs(value % 100 / 10 % 10) == 1 ? 0 : (int) Math.abs(value % 10);
        String suffix = last > 3 ? "th" : List.of("th", "st", "nd", "rd").get(last);
        return part.ordinal().isEmpty() ? "" : part.ordinal().equals("th") ? suffix : Letters.ASCII.upper(suffix);
    }

    private static String word(Part part, String upper, int width) {
        return inCaseOf(part, upper) + " ".repeat(part.unpadded() ? 0 : width - upper.length());
    }

    private static String inCaseOf(Part part, String upper) {
        if (part.text().equals(part.field())) {
            return upper;
        }
        return Character.isUpperCase(part.text().charAt(0)) ? Letters.ASCII.initcap(upper) : Letters.ASCII.lower(upper);
    }
}
