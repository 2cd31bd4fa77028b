package io.cutline.tools.files;

import java.util.Optional;

/**
 * One {@code --date-format}.
 *
 * @param column the one that it names, which then holds dates and is read by no other
 */
record DateOption(Optional<String> column, DateSpelling spelling) {
    /** A pattern has an equals sign only in quotes. */
    static DateOption of(String given) {
        int sign = given.indexOf('=');
        boolean isQuoted = sign >= 0
                && given.substring(sign).chars().filter(c -> c == '\'').count() % 2 == 1;
        return sign <= 0 || isQuoted
                ? new DateOption(Optional.empty(), DateSpelling.of(given))
                : new DateOption(Optional.of(given.substring(0, sign)), DateSpelling.of(given.substring(sign + 1)));
    }

    static String naming(String column, String pattern) {
        return "--date-format '" + column + "=" + pattern + "'";
    }

    /** The question about one that no column was read by. */
    String doesNothing() {
        return column.map(name -> "--date-format names %s, which is no column of dates".formatted(name))
                .orElseGet(() -> "--date-format '%s' fits no column of dates; leave it out, or name its column as in %s"
                        .formatted(spelling.pattern(), naming("COLUMN", spelling.pattern())));
    }
}
