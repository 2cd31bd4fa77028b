package io.cutline.core.expr;

import io.cutline.core.expr.value.Letters;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says in a call which {@link Letters} it goes by, so that it means the same on any node and in any cache. A last argument of TRUE stands
 * for Unicode. Without it a call knows only ASCII, as it does in every build below wire level 9.
 */
public final class LetterMark {
    private static final Set<Op> BY_LETTERS = EnumSet.of(
            Op.LOWER,
            Op.UPPER,
            Op.INITCAP,
            Op.ILIKE,
            Op.REGEX,
            Op.IREGEX,
            Op.REGEXP_LIKE,
            Op.REGEXP_COUNT,
            Op.REGEXP_INSTR,
            Op.REGEXP_SUBSTR,
            Op.REGEXP_REPLACE,
            Op.REGEXP_MATCH,
            Op.REGEXP_MATCHES,
            Op.REGEXP_SPLIT_TO_ARRAY);

    private LetterMark() {}

    public static boolean goesByLetters(Expr.Call call) {
        return BY_LETTERS.contains(call.op())
                || (call.op() == Op.ANY
                        && ((Expr.Literal) call.arg(2)).value() instanceof String symbol
                        && symbol.contains("~")
                        && !symbol.endsWith("~~"));
    }

    public static Expr.Call byUnicode(Expr.Call call) {
        assert goesByLetters(call) && lettersOf(call) == Letters.ASCII;
        return new Expr.Call(
                call.op(),
                call.type(),
                Stream.concat(call.args().stream(), Stream.of(Expr.TRUE)).toList());
    }

    public static Letters lettersOf(Expr.Call call) {
        return goesByLetters(call) && call.args().getLast().equals(Expr.TRUE) ? Letters.UNICODE : Letters.ASCII;
    }

    /** The same, by the values of a call that {@link #goesByLetters}. */
    public static Letters lettersOf(List<Object> values) {
        return values.getLast() instanceof Boolean ? Letters.UNICODE : Letters.ASCII;
    }

    /** Without the mark. */
    public static List<Expr> writtenArgs(Expr.Call call) {
        return call.args().subList(0, call.args().size() - (lettersOf(call) == Letters.UNICODE ? 1 : 0));
    }
}
