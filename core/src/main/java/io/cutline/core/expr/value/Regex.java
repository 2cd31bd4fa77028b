package io.cutline.core.expr.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.expr.value.RegexClasses.Spelling;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The regular expressions that mean the same in PostgreSQL and in RE2, whose matching takes linear time. The others are
 * refused.
 */
public final class Regex {
    private static final int MAX_LENGTH = 1000;

    /** RE2 writes out each counted repetition, so nested ones multiply. */
    private static final long MAX_WRITTEN_OUT = 1_000_000;

    /** An instruction, its places in the matcher's two queues, and a thread in each. */
    private static final long BYTES_PER_INSTRUCTION = 200;

    /** Its two places, in each of those threads. */
    private static final long BYTES_PER_GROUP = 16;

    /** A match that cannot take more steps than this runs on the text itself, which is faster. */
    private static final long UNCOUNTED_STEPS = 1 << 18;

    /** RE2/J copies the rest of a pattern for each member of a class. */
    private static final int CHARS_COPIED_PER_STEP = 64;

    private static final Pattern ESCAPED_SIGN = Pattern.compile("\\\\[^a-zA-Z0-9]");

    /** Other escapes, flags and lookaround, collating elements, word bounds, and a bound that is not well formed. */
    private static final Pattern READ_OTHERWISE =
            Pattern.compile("\\\\[^dDsSwWnrtf]|\\(\\?[^:]|\\[[.=]|\\[:[<>^]|\\{\\d+(,\\d*([^\\d}]|$)|[^\\d,}]|$)");

    private static final String RANGE_END = "(?:-(?:\\\\.|[^\\]]))?";

    /** It must end where RE2 ends it. There a {@code [} that ends a range begins no named class. */
    private static final String CLASS =
            "\\[\\^?(?:\\]" + RANGE_END + ")?(?:\\[:\\^?[a-z]+:\\]|\\\\[dDsSwW]|(?:\\\\.|[^\\]])" + RANGE_END + ")*\\]";

    private static final String CHARACTER = "(?:\\\\[^dDsSwW]|(?!\\[:)[^\\]\\\\])";

    /** A class in which each dash is first, last, or between two characters of its own. RE2 takes any other for a plain one. */
    private static final Predicate<String> HAS_SOUND_RANGES = java.util.regex.Pattern.compile(
                    "\\[\\^?+(?:[\\]-](?:-C)?+)?+(?:\\[:[a-z]++:\\]|\\\\[dDsSwW]|(?!-)C(?:-C)?+)*+-?\\]"
                            .replace("C", CHARACTER))
            .asMatchPredicate();

    /** A count, whose upper bound is the group; or an escape, a class or a character. */
    private static final Pattern ITEM =
            Pattern.compile("\\{(?:\\d+,)?(\\d+),?\\}|\\\\.|" + CLASS + "|.", Pattern.DOTALL);

    private static final Pattern QUANTIFIER = Pattern.compile("[*+?]|\\{.+");

    private final Pattern compiled;
    private final Spelling spelling;

    /** The most work for one character of a text. */
    private final long stepsPerChar;

    private Regex(Pattern compiled, Spelling spelling, long stepsPerChar) {
        this.compiled = compiled;
        this.spelling = spelling;
        this.stepsPerChar = stepsPerChar;
    }

    /**
     * For testing whether it {@linkplain #isIn is in} a text.
     *
     * @param room is first told how many bytes that takes, and throws if it may not
     */
    public static Regex compile(String pattern, Letters letters, boolean ignoreCase, LongConsumer room) {
        long size = size(pattern);
        long bytes = size * BYTES_PER_INSTRUCTION + bytesOfClasses(pattern);
        room.accept(bytes);
        Effort.spend(bytes);
        List<String> items = supportedItems(pattern);
        Spelling spelling = new RegexClasses(letters, ignoreCase).spellingOf(items);
        return new Regex(parse(items, spelling, 0), spelling, size);
    }

    /**
     * For finding where the matches are. PostgreSQL takes the longest, or the shortest if the first quantifier is not greedy. RE2 can
     * do the first. Its usual choice is the second if no quantifier is greedy and the pattern is flat: it has no alternative,
     * and repeats only single characters. Only for a flat pattern are its groups sure to be PostgreSQL's too.
     */
    static RegexSearch forSearch(String pattern, RegexClasses classes, LongConsumer room) {
        long bytes = bytesToSearch(pattern);
        room.accept(bytes);
        Effort.spend(bytes);
        int quantifiers = 0;
        int lazy = 0;
        boolean flat = true;
        String last = "";
        for (var item = ITEM.matcher(pattern); item.find(); last = item.group()) {
            flat &= !item.group().equals("|") && !(last.equals(")") && QUANTIFIER.matches(item.group()));
            if (item.group().equals("?") && QUANTIFIER.matches(last)) {
                lazy++;
            } else if ("*+?|".contains(item.group())
                    ? !last.equals("(") || item.group().equals("|")
                    : item.group(1) != null) {
                quantifiers++;
            }
        }
        if (lazy > 0 && (lazy < quantifiers || !flat)) {
            throw unsupported(pattern);
        }
        List<String> items = supportedItems(pattern);
        Spelling spelling = classes.spellingOf(items);
        Pattern compiled = parse(items, spelling, lazy == 0 ? Pattern.LONGEST_MATCH : 0);
        // Each thread of a match copies its groups.
        Regex regex = new Regex(compiled, spelling, size(pattern) * (1 + compiled.groupCount() / 8));
        return new RegexSearch(
                regex,
                flat || compiled.groupCount() == 0 ? null : new RegexGroups(items),
                more -> room.accept(bytes + more));
    }

    /**
     * A part of this pattern, for a part of a text.
     *
     * @param atStart whether that begins where the text does, so that {@code ^} can match. Likewise {@code atEnd}
     */
    Regex part(String pattern, boolean atStart, boolean atEnd) {
        List<String> anchored = items(pattern).stream()
                .map(item -> (item.equals("^") && !atStart) || (item.equals("$") && !atEnd) ? "[^\\d\\D]" : item)
                .toList();
        return new Regex(parse(anchored, spelling, Pattern.LONGEST_MATCH), spelling, stepsPerChar);
    }

    /** The most that a {@link #part} takes. */
    long bytesOfAPart() {
        return stepsPerChar * 3 * BYTES_PER_INSTRUCTION;
    }

    private static List<String> items(String pattern) {
        List<String> items = new ArrayList<>();
        for (var item = ITEM.matcher(pattern); item.find(); ) {
            items.add(item.group());
        }
        return items;
    }

    /** The most that it takes to compile a pattern and to find its groups. */
    private static long bytesToSearch(String pattern) {
        long groups = pattern.chars().filter(c -> c == '(').count();
        return size(pattern) * (2 * BYTES_PER_INSTRUCTION + BYTES_PER_GROUP * groups) + bytesOfClasses(pattern);
    }

    /** Whether any part of the text matches. */
    public boolean isIn(String text) {
        long mostSteps = stepsPerChar * text.length();
        if (mostSteps > UNCOUNTED_STEPS) {
            return matcher(encoded(text)).find();
        }
        Effort.spend(mostSteps);
        return compiled.matcher(encoded(text)).find();
    }

    /** What its matchers, and those of its parts, must be given for this text. Each character keeps its place. */
    String encoded(String text) {
        return spelling.alphabet().encoded(text);
    }

    /** For an {@link #encoded} text. Each of its searches may read on to the end, so all are counted. */
    Matcher matcher(CharSequence text) {
        return compiled.matcher(new Counted(text, stepsPerChar));
    }

    /** Raises the pattern's error, if that can be found in little memory. */
    public static void check(String pattern) {
        if (size(pattern) <= MAX_LENGTH) {
            compile(pattern, Letters.ASCII, false, _ -> {});
        }
    }

    private static List<String> supportedItems(String pattern) {
        if (READ_OTHERWISE
                .matcher(ESCAPED_SIGN.matcher(pattern).replaceAll("_"))
                .find()) {
            throw unsupported(pattern);
        }
        List<String> items = items(pattern);
        boolean afterAnchor = false;
        for (String item : items) {
            // RE2 would repeat an anchor, which PostgreSQL rejects.
            if (item.equals("[")
                    || item.equals("[]")
                    || item.equals("[^]")
                    || (item.startsWith("[") && pattern.contains("-") && !HAS_SOUND_RANGES.test(item))
                    || (afterAnchor && QUANTIFIER.matches(item))) {
                throw unsupported(pattern);
            }
            afterAnchor = item.equals("^") || item.equals("$");
        }
        return items;
    }

    private static Pattern parse(List<String> items, Spelling spelling, int flags) {
        StringBuilder respelled = new StringBuilder();
        for (String item : items) {
            // To RE2 a count with a leading zero is plain text.
            respelled.append(item.startsWith("{") ? item.replaceAll("\\b0+\\B", "") : spelling.of(item));
        }
        Effort.spend((long) respelled.length() * respelled.length() / CHARS_COPIED_PER_STEP);
        try {
            return Pattern.compile(respelled.toString(), flags | Pattern.DOTALL);
        } catch (PatternSyntaxException _) {
            throw unsupported(String.join("", items));
        }
    }

    private static long bytesOfClasses(String pattern) {
        return RegexClasses.mayBeLarge(pattern)
                ? RegexClasses.MOST_BYTES
                        * items(pattern).stream()
                                .filter(RegexClasses::mayBeLarge)
                                .distinct()
                                .count()
                : 0;
    }

    /** About how many instructions the pattern compiles to. */
    private static long size(String pattern) {
        if (pattern.length() > MAX_LENGTH) {
            throw tooLarge();
        } else if (pattern.indexOf('{') < 0) {
            return pattern.length();
        }
        Deque<Long> enclosing = new ArrayDeque<>();
        long size = 0;
        long lastItem = 0;
        for (var item = ITEM.matcher(pattern); item.find(); ) {
            if (item.group(1) != null) {
                long times = Math.clamp((long) Double.parseDouble(item.group(1)), 1, MAX_WRITTEN_OUT);
                // Each copy may be optional, which takes an instruction of its own.
                size += times * (lastItem + 1) - lastItem;
                lastItem = times * (lastItem + 1);
            } else if (item.group().equals("(")) {
                enclosing.push(size);
                lastItem = 0;
            } else if (item.group().equals(")") && !enclosing.isEmpty()) {
                size += 2;
                lastItem = size - enclosing.pop();
            } else {
                lastItem = "*+?".contains(item.group()) ? lastItem + 1 : 1;
                size++;
            }
            if (size > MAX_WRITTEN_OUT) {
                throw tooLarge();
            }
        }
        return size;
    }

    /** A text that spends as it is read. The matcher may run every instruction for each character. */
    private record Counted(CharSequence text, long size) implements CharSequence {
        @Override
        public char charAt(int index) {
            Effort.spend(size);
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
            return text.toString();
        }
    }

    private static CutlineException tooLarge() {
        return ErrorCode.TOO_COMPLEX.error("the regular expression is too large");
    }

    private static CutlineException unsupported(String pattern) {
        return ErrorCode.UNSUPPORTED.error("the regular expression \"", pattern, "\" is not valid, or not supported");
    }
}
