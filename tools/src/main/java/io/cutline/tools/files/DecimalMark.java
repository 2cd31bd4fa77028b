package io.cutline.tools.files;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The two ways to spell a number: {@code 1,234.5} and {@code 1.234,5}. */
enum DecimalMark {
    POINT('.', ','),
    COMMA(',', '.');

    private static final Pattern NOT_A_DIGIT = Pattern.compile("\\D");

    private static final int SHORT = 30;

    private final char mark;
    private final Pattern number;

    DecimalMark(char mark, char thousands) {
        this.mark = mark;
        // Postcodes and telephone numbers begin with a spare zero or a plus, or have plain spaces. But they have no
        // cents.
        String cents = "(?=.*[%s]\\d\\d?$)".formatted(mark);
        String lakhs = "[1-9]\\d?(?:,\\d\\d){1,9},\\d{3}(?=\\.)";
        this.number = Pattern.compile(
                "(?:([-\u2212])|\\+%3$s)?(?=[%1$s]?\\d)(?:(0|[1-9]\\d{0,300})|([1-9]\\d{0,2}(?:(?:[%2$s'\u2019\u00a0\u202f]| %3$s)\\d{3}){1,100}|%4$s))?"
                                .formatted(mark, thousands, cents, lakhs)
                        + "(?:[%s](\\d{1,300}))?([eE][-+]?\\d{1,3})?".formatted(mark));
    }

    /** The number as JSON spells it, with every digit. */
    Optional<String> read(String cell) {
        if (isAsInJson(cell)) {
            return Optional.of(cell);
        }
        Matcher parts = number.matcher(cell);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String whole = parts.group(3) == null
                ? parts.group(2)
                : NOT_A_DIGIT.matcher(parts.group(3)).replaceAll("");
        return Optional.of((parts.group(1) == null ? "" : "-")
                + (whole == null ? "0" : whole)
                + (parts.group(4) == null ? "" : "." + parts.group(4))
                + (parts.group(5) == null ? "" : parts.group(5)));
    }

    /** Whether it is only digits, with a point between them if that is the mark. Most numbers are, and need no pattern. */
    private boolean isAsInJson(String cell) {
        int point = this == POINT ? cell.indexOf(mark) : -1;
        for (int i = 0; i < cell.length(); i++) {
            if (i != point && (cell.charAt(i) < '0' || cell.charAt(i) > '9')) {
                return false;
            }
        }
        return point != 0 && point != cell.length() - 1 && cell.length() <= SHORT && cell.charAt(0) != '0';
    }

    boolean isIn(String cell) {
        return cell.indexOf(mark) >= 0;
    }
}
