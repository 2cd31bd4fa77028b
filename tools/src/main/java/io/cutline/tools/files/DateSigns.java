package io.cutline.tools.files;

import java.util.regex.Pattern;

/** Whether a text looks like a date or a period in some spelling, known or not. That only decides whether the user is asked. */
final class DateSigns {
    private static final int LONGEST_DATE = 80;
    private static final String YEAR = "(19|20)\\d\\d";

    /** With a year of four digits, in any language, and perhaps with a weekday and a time. */
    private static final Pattern WITH_A_YEAR = Pattern.compile(
            "(\\p{L}{2,12}\\.?,? )?((DAY_(DAY|MONTH)|MONTH_DAY)_YEAR|YEAR_(DAY|MONTH)_DAY[.\u65e5]?)(\\D{1,5}\\d\\d?[:.]\\d\\d.*)?"
                    .replace("DAY", "[0-3]?\\d")
                    .replace("MONTH", "\\p{L}{3,12}")
                    .replace("YEAR", YEAR)
                    .replace("_", "[-/., \u5e74\u6708]{1,2}"));

    /** A month, a quarter or a week with its year, or a time as .NET writes it. */
    private static final Pattern PERIOD = Pattern.compile(
            "(?i)(Q[1-4]|[CK]?W\\d\\d?)[-/ ]?YEAR|YEAR[-/ ]?(Q[1-4]|W\\d\\d(-?[1-7])?)|(0?[1-9]|1[0-2])/YEAR|/Date\\(-?\\d+([-+]\\d{4})?\\)/"
                    .replace("YEAR", YEAR));

    /** An English month beside a number, a day in digits beside a time, or ISO 8601's short form. */
    private static final Pattern ANYWHERE = Pattern.compile(
            "(?i)\\d(st|nd|rd|th)?[-/., ]{0,2}(of )?MONTH(?!\\p{L})|(?<!\\p{L})MONTH[-/., ]{1,3}\\d|DAY.*TIME|TIME.*DAY|^\\d{8}T\\d{4}"
                    .replace(
                            "MONTH",
                            "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)")
                    .replace("DAY", "(?<![\\d.])\\d{1,4}[-/.]\\d\\d?[-/.]\\d{2,4}(?![\\d.])")
                    .replace("TIME", "\\d:\\d\\d"));

    private DateSigns() {}

    static boolean areIn(String text) {
        return text.length() <= LONGEST_DATE
                && text.chars().anyMatch(Character::isDigit)
                && (WITH_A_YEAR.matcher(text).matches()
                        || PERIOD.matcher(text).matches()
                        || ANYWHERE.matcher(text).find());
    }
}
