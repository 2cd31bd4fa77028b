package io.cutline.core.expr.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.function.Predicate;

/**
 * The regular expressions that mean the same in PostgreSQL and in RE2, whose matching takes linear time. The others are
 * refused.
 */
public final class Regex {
    private static final int MAX_LENGTH = 1000;

    /** RE2 writes out each counted repetition, so nested ones multiply. */
    private static final long MAX_WRITTEN_OUT = 1_000_000;

    private static final Pattern ESCAPED_SIGN = Pattern.compile("\\\\[^a-zA-Z0-9]");

    /** Other escapes, flags and lookaround, collating elements, word bounds, and a bound that is not well formed. */
    private static final Pattern READ_OTHERWISE =
            Pattern.compile("\\\\[^dDsSwWnrtf]|\\(\\?[^:]|\\[[.=]|\\[:[<>^]|\\{\\d+(,\\d*([^\\d}]|$)|[^\\d,}]|$)");

    private static final Pattern COUNT = Pattern.compile("\\{(?:\\d+,)?(\\d+),?\\}");

    private Regex() {}

    /** Tests whether any part of a text matches. */
    public static Predicate<String> compile(String pattern, boolean ignoreCase) {
        if (pattern.length() > MAX_LENGTH || writtenOutLength(pattern) > MAX_WRITTEN_OUT) {
            throw ErrorCode.TOO_COMPLEX.error("the regular expression is too large");
        }
        // The C collation knows the case of ASCII letters only, and RE2 of all.
        if (READ_OTHERWISE
                        .matcher(ESCAPED_SIGN.matcher(pattern).replaceAll("_"))
                        .find()
                || (ignoreCase && pattern.chars().anyMatch(c -> c > 127))) {
            throw unsupported(pattern);
        }
        try {
            Pattern compiled = Pattern.compile(pattern, Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE : 0));
            return text -> compiled.matcher(text).find();
        } catch (PatternSyntaxException _) {
            throw unsupported(pattern);
        }
    }

    /** It errs upwards, by taking all repetitions to be nested. */
    private static double writtenOutLength(String pattern) {
        double length = pattern.length();
        for (var counts = COUNT.matcher(pattern); counts.find(); ) {
            length *= Math.max(1, Double.parseDouble(counts.group(1)));
        }
        return length;
    }

    private static CutlineException unsupported(String pattern) {
        return ErrorCode.UNSUPPORTED.error("the regular expression \"", pattern, "\" is not valid, or not supported");
    }
}
