package io.cutline.core.expr.value;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Text functions. Positions count code points from 1. */
public final class Strings {
    /** The most that functions may lengthen a value, in characters, whatever memory there is. */
    public static final int MAX_GROWTH = 64 << 20;

    private static final int LONGEST_COMPARED = 255;

    private Strings() {}

    public static void checkGrowth(long addedChars) {
        if (addedChars > MAX_GROWTH) {
            throw ErrorCode.TOO_LARGE.error("requested length too large");
        }
    }

    public static long length(String text) {
        return text.codePointCount(0, text.length());
    }

    /** How many characters must be added, dropped or replaced to make the one of the other. */
    public static long levenshtein(String one, String other) {
        if (one.isEmpty() || other.isEmpty()) {
            return length(one) + length(other);
        } else if (Math.max(length(one), length(other)) > LONGEST_COMPARED) {
            throw ErrorCode.BAD_REQUEST.error(
                    "levenshtein argument exceeds maximum length of ", LONGEST_COMPARED, " characters");
        }
        int[] target = other.codePoints().toArray();
        int[] costs = new int[target.length + 1];
        Arrays.setAll(costs, i -> i);
        for (int character : one.codePoints().toArray()) {
            Effort.spend(target.length);
            int diagonal = costs[0]++;
            for (int i = 1; i < costs.length; i++) {
                int replacing = diagonal + (character == target[i - 1] ? 0 : 1);
                diagonal = costs[i];
                costs[i] = Math.min(replacing, 1 + Math.min(costs[i], costs[i - 1]));
            }
        }
        return costs[target.length];
    }

    public static String substring(String text, long start, long count) {
        if (count < 0) {
            throw ErrorCode.INVALID_SUBSTRING.error("negative substring length not allowed");
        }
        return slice(text, start - 1, start - 1 + count);
    }

    /** The code points from one offset up to another, as far as there are any. */
    public static String slice(String text, long from, long to) {
        int length = (int) length(text);
        int first = Math.clamp(from, 0, length);
        int begin = text.offsetByCodePoints(0, first);
        return text.substring(begin, text.offsetByCodePoints(begin, Math.clamp(to, first, length) - first));
    }

    public static String left(String text, long count) {
        return slice(text, 0, count < 0 ? length(text) + count : count);
    }

    /** PostgreSQL's negation of the least integer overflows, and so drops nothing. */
    public static String right(String text, long count) {
        if (count == Integer.MIN_VALUE) {
            return text;
        }
        return slice(text, count < 0 ? -count : length(text) - count, Integer.MAX_VALUE);
    }

    public static long position(String text, String part) {
        int index = Needle.find(text, part, 0);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    }

    public static String trim(String text, String characters, boolean leading, boolean trailing) {
        int begin = 0;
        int end = text.length();
        IntPredicate trimmed = anyOf(characters);
        while (leading && begin < end && trimmed.test(text.codePointAt(begin))) {
            begin = text.offsetByCodePoints(begin, 1);
        }
        while (trailing && begin < end && trimmed.test(text.codePointBefore(end))) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(begin, end);
    }

    private static IntPredicate anyOf(String characters) {
        if (characters.length() <= Needle.LONGEST_PLAIN) {
            return character -> characters.indexOf(character) >= 0;
        }
        BitSet set = new BitSet();
        characters.codePoints().forEach(set::set);
        return set::get;
    }

    public static String pad(String text, long length, String fill, boolean leading) {
        long missing = length - length(text);
        if (missing <= 0 || fill.isEmpty()) {
            return slice(text, 0, length);
        }
        String padding = slice(repeat(fill, missing / length(fill) + 1), 0, missing);
        return leading ? padding + text : text + padding;
    }

    public static String repeat(String text, long times) {

        return text.repeat((int) Math.max(times, 0));
    }

    public static String replace(String text, String from, String to) {
        if (from.length() <= Needle.LONGEST_PLAIN) {
            return from.isEmpty() ? text : text.replace(from, to);
        }
        long length = text.length() + occurrences(text, from) * (to.length() - from.length());
        StringBuilder result = new StringBuilder(Math.toIntExact(length));
        int begin = 0;
        for (int at = Needle.find(text, from, 0); at >= 0; at = Needle.find(text, from, begin)) {
            result.append(text, begin, at).append(to);
            begin = at + from.length();
        }
        return result.append(text, begin, text.length()).toString();
    }

    /** How many characters {@link #replace} adds, or 0. */
    public static long growthOfReplace(String text, String from, String to) {
        return to.length() <= from.length() ? 0 : occurrences(text, from) * (to.length() - from.length());
    }

    public static String translate(String text, String from, String to) {
        StringBuilder result = new StringBuilder(text.length());
        int[] replacements = to.codePoints().toArray();
        IntUnaryOperator places = placesIn(from);
        text.codePoints().forEach(character -> {
            Effort.step();
            int place = places.applyAsInt(character);
            if (place < replacements.length) {
                result.appendCodePoint(place < 0 ? character : replacements[place]);
            }
        });
        return result.toString();
    }

    /** Where a character first stands among these, or -1. Many are looked up in a table. */
    private static IntUnaryOperator placesIn(String characters) {
        if (characters.length() <= Needle.LONGEST_PLAIN) {
            return character -> {
                int index = characters.indexOf(character);
                return index < 0 ? -1 : characters.codePointCount(0, index);
            };
        }
        int[] listed = characters.codePoints().toArray();
        int[] table = new int[Arrays.stream(listed).max().orElseThrow() + 1];
        Arrays.fill(table, -1);
        for (int place = listed.length - 1; place >= 0; place--) {
            table[listed[place]] = place;
        }
        return character -> character < table.length ? table[character] : -1;
    }

    /** How many characters' worth of memory {@link #translate} may add: any may become two, and its table has a place for each. */
    public static long growthOfTranslate(String text, String from) {
        boolean hasTable = from.length() > Needle.LONGEST_PLAIN;
        return 2L * text.length() + (hasTable ? from.codePoints().max().orElseThrow() : 0);
    }

    /** A negative field counts from the end. */
    public static String splitPart(String text, String separator, long field) {
        if (field == 0) {
            throw ErrorCode.BAD_REQUEST.error("field position must not be zero");
        }
        long separators = occurrences(text, separator);
        long index = field > 0 ? field - 1 : separators + 1 + field;
        if (index < 0 || index > separators) {
            return "";
        }
        int begin = 0;
        for (long passed = 0; passed < index; passed++) {
            Effort.spend(separator.length());
            begin = Needle.find(text, separator, begin) + separator.length();
        }
        return text.substring(begin, index == separators ? text.length() : Needle.find(text, separator, begin));
    }

    /** Those that do not overlap, from the left. An empty part has none. */
    private static long occurrences(String text, String part) {
        long count = 0;
        for (int at = part.isEmpty() ? -1 : Needle.find(text, part, 0);
                at >= 0;
                at = Needle.find(text, part, at + part.length())) {
            Effort.spend(part.length());
            count++;
        }
        return count;
    }

    public static String character(long codePoint) {
        if (codePoint < 0) {
            throw ErrorCode.BAD_REQUEST.error("character number must be positive");
        }
        if (codePoint == 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType((int) codePoint) == Character.SURROGATE) {
            throw ErrorCode.TOO_LARGE.error("requested character not valid for encoding: ", codePoint);
        }
        return Character.toString((int) codePoint);
    }

    public static String md5(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
