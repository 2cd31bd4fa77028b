package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A template of {@code to_char}, {@code to_date} or {@code to_timestamp}, such as {@code YYYY-MM-DD}. */
public record TimeTemplate(List<Part> parts) {
    /** Each is compared with every field. */
    private static final int STEPS_PER_PART = 512;

    static final List<String> MONTHS =
            Stream.of(Month.values()).map(Month::name).toList();

    /** From Monday. */
    static final List<String> DAYS =
            Stream.of(DayOfWeek.values()).map(DayOfWeek::name).toList();

    /** Each is also known in lower case. The longest that fits is meant. */
    private static final List<String> FIELDS = Stream.of("""
            HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 AM PM A.M. P.M. BC AD B.C. A.D. Y,YYY YYYY YYY YY Y
            IYYY IYY IY I MONTH Month MON Mon MM DAY Day DY Dy DDD IDDD DD D ID WW W IW CC J Q RM TZH TZM TZ OF FX""".split("\\s+"))
            .flatMap(field -> Stream.of(field, field.toLowerCase(Locale.ROOT)))
            .sorted(Comparator.comparingInt(field -> -field.length()))
            .toList();

    /**
     * @param text a field as it was written, or one character that stands for itself
     * @param field in upper case, or empty for such a character
     * @param unpadded whether it has the prefix FM, or TM where that means the same
     * @param ordinal the suffix TH or th, or empty
     */
    record Part(String text, String field, boolean unpadded, String ordinal, boolean quoted) {}

    public static TimeTemplate of(String template) {
        List<Part> parts = new ArrayList<>();
        boolean quoted = false;
        for (int at = 0; at < template.length(); ) {
            Effort.spend(STEPS_PER_PART);
            String prefix = quoted ? "" : next(template, at, List.of("FM", "fm", "TM", "tm"));
            at += prefix.length();
            String field = quoted ? "" : next(template, at, FIELDS);
            if (!field.isEmpty()) {
                String suffix = next(template, at + field.length(), List.of("TH", "th", "SP"));
                String upper = field.toUpperCase(Locale.ROOT);
                boolean unpadded = prefix.equalsIgnoreCase("FM")
                        || (!prefix.isEmpty() && (upper.equals("MONTH") || upper.equals("DAY")));
                parts.add(new Part(field, upper, unpadded, suffix.equals("SP") ? "" : suffix, false));
                at += field.length() + suffix.length();
            } else if (template.startsWith("\"", at)) {
                quoted = !quoted;
                at++;
            } else if (at < template.length()) {
                at += template.startsWith(quoted ? "\\" : "\\\"", at) && at + 1 < template.length() ? 1 : 0;
                parts.add(new Part(Character.toString(template.codePointAt(at)), "", false, "", quoted));
                at += parts.getLast().text().length();
            }
        }
        return new TimeTemplate(parts);
    }

    /** The first of these words that stands there, or else nothing. */
    private static String next(String template, int at, List<String> words) {
        return words.stream()
                .filter(word -> template.startsWith(word, at))
                .findFirst()
                .orElse("");
    }
}
