package io.cutline.core.expr.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;

/**
 * The regular expressions that mean the same in PostgreSQL and in RE2, whose matching takes linear time. The others are
 * refused.
 */
public final class Regex {
    private static final int MAX_LENGTH = 1000;

    /** RE2 writes out each counted repetition, so nested ones multiply. */
    private static final long MAX_SIZE = 10_000;

    /** A match that cannot take more steps than this runs on the text itself, which is faster. */
    private static final long UNCOUNTED_STEPS = 1 << 20;

    private static final Pattern ESCAPED_SIGN = Pattern.compile("\\\\[^a-zA-Z0-9]");

    /** Other escapes, flags and lookaround, collating elements, word bounds, and a bound that is not well formed. */
    private static final Pattern READ_OTHERWISE =
            Pattern.compile("\\\\[^dDsSwWnrtf]|\\(\\?[^:]|\\[[.=]|\\[:[<>^]|\\{\\d+(,\\d*([^\\d}]|$)|[^\\d,}]|$)");

    /** A count, whose upper bound is the group; or an escape, a class or a character. */
    private static final Pattern ITEM = Pattern.compile(
            "\\{(?:\\d+,)?(\\d+),?\\}|\\\\.|\\[\\^?\\]?(?:\\[:[a-z]+:\\]|\\\\.|[^\\]])*\\]|.", Pattern.DOTALL);

    private Regex() {}

    /** Tests whether any part of a text matches. */
    public static TextTest compile(String pattern, boolean ignoreCase) {
        int size = (int) size(pattern);
        Pattern compiled = checked(pattern, ignoreCase, 0);
        return (text, steps) -> matcher(compiled, size, text, steps).find();
    }

    /**
     * For finding where the matches are. PostgreSQL takes the longest, or the shortest if the first quantifier is not greedy. RE2 can
     * do the first. Its usual choice is the second if no quantifier is greedy and there is no alternative.
     */
    public static RegexSearch search(String pattern, boolean ignoreCase) {
        int size = (int) size(pattern);
        int quantifiers = 0;
        int lazy = 0;
        String last = "";
        for (var item = ITEM.matcher(pattern); item.find(); last = item.group()) {
            if (item.group().equals("?") && (last.startsWith("{") || (!last.isEmpty() && "*+?".contains(last)))) {
                lazy++;
            } else if ("*+?|".contains(item.group())
                    ? !last.equals("(") || item.group().equals("|")
                    : item.group(1) != null) {
                quantifiers++;
            }
        }
        if (lazy > 0 && lazy < quantifiers) {
            throw unsupported(pattern);
        }
        Pattern compiled = checked(pattern, ignoreCase, lazy == 0 ? Pattern.LONGEST_MATCH : 0);
        // Each search may read on to the end of the text, so all are counted. Each thread of a match copies its groups.
        return new RegexSearch((text, steps) ->
                compiled.matcher(new Counted(text, size * (1 + compiled.groupCount() / 8), steps)));
    }

    private static Matcher matcher(Pattern compiled, int size, String text, LongConsumer steps) {
        long mostSteps = (long) size * text.length();
        if (mostSteps > UNCOUNTED_STEPS) {
            return compiled.matcher(new Counted(text, size, steps));
        }
        steps.accept(mostSteps);
        return compiled.matcher(text);
    }

    private static Pattern checked(String pattern, boolean ignoreCase, int flags) {
        // The C collation knows the case of ASCII letters only, and RE2 of all.
        if (READ_OTHERWISE
                        .matcher(ESCAPED_SIGN.matcher(pattern).replaceAll("_"))
                        .find()
                || (ignoreCase && pattern.chars().anyMatch(c -> c > 127))) {
            throw unsupported(pattern);
        }
        try {
            return Pattern.compile(pattern, flags | Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException _) {
            throw unsupported(pattern);
        }
    }

    /** About how many instructions the pattern compiles to. */
    public static long size(String pattern) {
        if (pattern.length() > MAX_LENGTH) {
            throw tooLarge();
        }
        Deque<Long> enclosing = new ArrayDeque<>();
        long size = 0;
        long lastItem = 0;
        for (var item = ITEM.matcher(pattern); item.find(); ) {
            if (item.group(1) != null) {
                long times = Math.clamp((long) Double.parseDouble(item.group(1)), 1, MAX_SIZE);
                // Each copy may be optional, which takes an instruction of its own.
                size += times * (lastItem + 1) - lastItem;
                lastItem = times * (lastItem + 1);
            } else if (item.group().equals("(")) {
                enclosing.push(size);
                size = 0;
                lastItem = 0;
            } else if (item.group().equals(")") && !enclosing.isEmpty()) {
                lastItem = size + 2;
                size = enclosing.pop() + lastItem;
            } else {
                lastItem = "*+?".contains(item.group()) ? lastItem + 1 : 1;
                size++;
            }
            if (size > MAX_SIZE) {
                throw tooLarge();
            }
        }
        return size;
    }

    /** A text that counts what is read of it. The matcher may run every instruction for each character. */
    private record Counted(String text, int size, LongConsumer steps) implements CharSequence {
        @Override
        public char charAt(int index) {
            steps.accept(size);
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private static CutlineException tooLarge() {
        return ErrorCode.TOO_COMPLEX.error("the regular expression is too large");
    }

    private static CutlineException unsupported(String pattern) {
        return ErrorCode.UNSUPPORTED.error("the regular expression \"", pattern, "\" is not valid, or not supported");
    }
}
