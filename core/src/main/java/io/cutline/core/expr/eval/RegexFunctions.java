package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.LetterMark;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Regex;
import io.cutline.core.expr.value.RegexSearch;
import io.cutline.core.expr.value.RegexSearch.Matches;
import java.util.Arrays;
import java.util.Optional;

/**
 * {@code ~}, {@code ~*} and the {@code regexp_} functions. Their first arguments are the text and the pattern.
 *
 * <p>A pattern of a few characters can compile to many megabytes, and a statement can have any number of patterns. So each is
 * compiled anew for each batch, and is charged for as long as it is in use.
 */
final class RegexFunctions {
    private RegexFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Body body = switch (call.op()) {
            case REGEX, IREGEX -> test(call);
            case REGEXP_LIKE -> a -> matches(a, 1, flags(a, 2), false).next();
            case REGEXP_COUNT -> a -> count(matches(a, number(a, 2, 1), flags(a, 3), false));
            case REGEXP_INSTR -> RegexFunctions::place;
            case REGEXP_SUBSTR -> RegexFunctions::substring;
            case REGEXP_REPLACE -> RegexFunctions::replace;
            case REGEXP_MATCH ->
                a -> {
                    Matches matches = matches(a, 1, flags(a, 2), false);
                    return matches.next() ? matches.groups() : null;
                };
            case REGEXP_SPLIT_TO_ARRAY -> a -> matches(a, 1, flags(a, 2), false).split();
            default -> null;
        };
        return Optional.ofNullable(body);
    }

    private static Body test(Expr.Call call) {
        boolean ignoreCase = call.op() == Op.IREGEX;
        if (call.arg(1) instanceof Expr.Literal literal && literal.value() instanceof String pattern) {
            Regex.check(pattern);
        }
        return a -> a.prepared(
                        a.text(1),
                        Regex.class,
                        pattern -> Regex.compile(pattern, letters(a), ignoreCase, a::coverPrepared))
                .isIn(a.text(0));
    }

    private static Matches matches(Args a, long start, String flags, boolean mayBeGlobal) {
        String key = flags.length() + ":" + flags + a.text(1);
        return a.prepared(
                        key,
                        RegexSearch.class,
                        _ -> RegexSearch.compile(a.text(1), letters(a), flags, mayBeGlobal, a::coverPrepared))
                .in(a.text(0), start, a);
    }

    private static Letters letters(Args a) {
        return LetterMark.lettersOf(Arrays.asList(a.values()));
    }

    /** How many arguments the statement gave. */
    private static int written(Args a) {
        return a.count() - (letters(a) == Letters.UNICODE ? 1 : 0);
    }

    private static String flags(Args a, int index) {
        return index < written(a) ? a.text(index) : "";
    }

    /** An optional argument, which is as small as it may be when it is left out. */
    private static long number(Args a, int index, long least) {
        long value = index < written(a) ? a.whole(index) : least;
        if (value < least) {
            throw ErrorCode.BAD_REQUEST.error("invalid value for argument ", index + 1, ": ", value);
        }
        return value;
    }

    private static long count(Matches matches) {
        long count = 0;
        while (matches.next()) {
            count++;
        }
        return count;
    }

    private static long place(Args a) {
        long end = number(a, 4, 0);
        if (end > 1) {
            throw ErrorCode.BAD_REQUEST.error("invalid value for parameter \"endoption\": ", end);
        }
        Matches matches = matches(a, number(a, 2, 1), flags(a, 5), false);
        return matches.skipTo(number(a, 3, 1), number(a, 6, 0)) ? matches.place(number(a, 6, 0), end == 1) : 0;
    }

    private static String substring(Args a) {
        Matches matches = matches(a, number(a, 2, 1), flags(a, 4), false);
        return matches.skipTo(number(a, 3, 1), number(a, 5, 0)) ? matches.group(number(a, 5, 0)) : null;
    }

    /** After the replacement come either the flags, or the start, the number of the match and the flags. */
    private static String replace(Args a) {
        boolean flagsFirst = written(a) == 4 && a.get(3) instanceof String;
        String flags = flags(a, flagsFirst ? 3 : 5);
        long number = written(a) > 4 ? number(a, 4, 0) : flags.contains("g") ? 0 : 1;
        return matches(a, flagsFirst ? 1 : number(a, 3, 1), flags, true).replace(number, a.text(2));
    }
}
