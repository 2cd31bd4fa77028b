package io.cutline.shard.document;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.apache.lucene.util.BitUtil;

/** Reads the commonest spellings of JSON's scalars straight from their bytes. Each method declines whatever it is not sure of. */
final class Scalars {
    static final long DECLINED = Long.MIN_VALUE;

    private static final int MOST_DIGITS = 18;

    /** Both this many digits and their power of ten are exact as doubles, so their quotient is rounded rightly. */
    private static final int MOST_EXACT_DIGITS = 15;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final String TIME_PATTERN = "0000-00-00T00:00:00";

    private Scalars() {}

    /** Where the first quote, backslash, control character or byte beyond ASCII is, or else the end. */
    static int endOfPlainText(byte[] json, int from) {
        int at = from;
        for (; at + Long.BYTES <= json.length; at += Long.BYTES) {
            long word = (long) BitUtil.VH_LE_LONG.get(json, at);
            // A borrow can mark only bytes after the first that is marked rightly.
            long marks = (word
                            | (word - ' ' * EACH_BYTE)
                            | ((word ^ '"' * EACH_BYTE) - EACH_BYTE)
                            | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE))
                    & (EACH_BYTE << 7);
            if (marks != 0) {
                return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        while (at < json.length && json[at] >= ' ' && json[at] != '"' && json[at] != '\\') {
            at++;
        }
        return at;
    }

    /** Just past the closing quote of the string that {@code from} is inside of, or -1. Nothing else is checked. */
    static int endOfString(byte[] json, int from) {
        for (int at = from; at < json.length; at = endOfPlainText(json, at + (json[at] == '\\' ? 2 : 1))) {
            if (json[at] == '"') {
                return at + 1;
            }
        }
        return -1;
    }

    /** Just past the characters that a number, a truth value or null can have. */
    static int endOfWord(byte[] json, int from) {
        int at = from;
        while (at < json.length && isOfWord(json[at])) {
            at++;
        }
        return at;
    }

    private static boolean isOfWord(byte next) {
        return isDigit(next)
                || (next >= 'a' && next <= 'z')
                || next == '.'
                || next == '-'
                || next == '+'
                || next == 'E';
    }

    private static boolean isDigit(byte next) {
        return next >= '0' && next <= '9';
    }

    static boolean spells(byte[] json, int from, int to, String word) {
        boolean same = to - from == word.length();
        for (int i = 0; same && i < word.length(); i++) {
            same = json[from + i] == word.charAt(i);
        }
        return same;
    }

    static long whole(byte[] json, int from, int to) {
        int first = json[from] == '-' ? from + 1 : from;
        long size = to - first > 1 && json[first] == '0' ? DECLINED : digits(json, first, to);
        return first == from || size == DECLINED ? size : -size;
    }

    /** NaN if it declines. */
    static double fraction(byte[] json, int from, int to) {
        int point = from;
        while (point < to && json[point] != '.') {
            point++;
        }
        long before = to - from > MOST_EXACT_DIGITS ? DECLINED : whole(json, from, point);
        long after = point == to ? 0 : digits(json, point + 1, to);
        if (before == DECLINED || after == DECLINED) {
            return Double.NaN;
        }
        long scale = Math.powExact(10L, Math.max(0, to - point - 1));
        double size = (double) (Math.abs(before) * scale + after) / scale;
        // Whether a zero keeps its sign is for the parser to say.
        return json[from] != '-' ? size : size == 0 ? Double.NaN : -size;
    }

    /** Of a string such as {@code "2024-01-06T12:30:00Z"}, with or without three digits of a fraction. */
    static long epochMillis(byte[] json, int from, int to) {
        int at = from + 1;
        int end = at + TIME_PATTERN.length();
        boolean hasFraction = to == end + ".000Z\"".length();
        if ((!hasFraction && to != end + "Z\"".length()) || json[to - 2] != 'Z' || (hasFraction && json[end] != '.')) {
            return DECLINED;
        }
        for (int i = 0; i < TIME_PATTERN.length(); i++) {
            if (TIME_PATTERN.charAt(i) == '0' ? !isDigit(json[at + i]) : json[at + i] != TIME_PATTERN.charAt(i)) {
                return DECLINED;
            }
        }
        int year = 100 * pair(json, at) + pair(json, at + 2);
        int month = pair(json, at + 5);
        int day = pair(json, at + 8);
        int hour = pair(json, at + 11);
        int minute = pair(json, at + 14);
        int second = pair(json, at + 17);
        long millis = hasFraction ? digits(json, end + 1, end + 4) : 0;
        boolean isDay = year > 0
                && month > 0
                && month <= 12
                && day > 0
                && day <= Month.of(month).length(Year.isLeap(year));
        if (!isDay || hour > 23 || minute > 59 || second > 59 || millis == DECLINED) {
            return DECLINED;
        }
        return (((LocalDate.of(year, month, day).toEpochDay() * 24 + hour) * 60 + minute) * 60 + second) * 1000
                + millis;
    }

    private static int pair(byte[] json, int at) {
        return 10 * (json[at] - '0') + json[at + 1] - '0';
    }

    private static long digits(byte[] json, int from, int to) {
        if (from >= to || to - from > MOST_DIGITS) {
            return DECLINED;
        }
        long number = 0;
        for (int at = from; at < to; at++) {
            if (!isDigit(json[at])) {
                return DECLINED;
            }
            number = 10 * number + json[at] - '0';
        }
        return number;
    }
}
