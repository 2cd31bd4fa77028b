package io.cutline.core.expr.eval;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.LetterMark;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Accents;
import io.cutline.core.expr.value.Jsonb;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Like;
import io.cutline.core.expr.value.Strings;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Trigrams;
import io.cutline.core.expr.value.Words;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The functions on text. */
final class TextFunctions {
    /** The largest pattern that is kept with its expression, where no account is charged for it. */
    private static final int LARGEST_KEPT_PATTERN = 4096;

    private interface TextTest {
        boolean matches(String text);
    }

    private TextFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Letters letters = LetterMark.lettersOf(call);
        Body body = switch (call.op()) {
            case LIKE -> test(call, pattern -> Like.compile(pattern, Optional.empty())::matches);
            case ILIKE -> test(call, pattern -> Like.compile(pattern, Optional.of(letters))::matches);
            case MATCH -> test(call, TextFunctions::hasAnyWordOf);
            case LIKE_ESCAPE -> a -> Like.withBackslashes(a.text(0), a.text(1));
            case APPEND -> a -> a.text(0) + a.text(1);
            case CONCAT -> a -> join("", call, a, 0);
            case CONCAT_WS -> a -> a.get(0) == null ? null : join(a.text(0), call, a, 1);
            case LENGTH -> a -> Strings.length(a.text(0));
            case OCTET_LENGTH -> a -> (long) a.text(0).getBytes(StandardCharsets.UTF_8).length;
            case LOWER -> a -> letters.lower(a.text(0));
            case UPPER -> a -> letters.upper(a.text(0));
            case INITCAP -> a -> letters.initcap(a.text(0));
            case SUBSTR -> a -> Strings.substring(a.text(0), a.whole(1), a.count() > 2 ? a.whole(2) : 1L << 32);
            case LEFT -> a -> Strings.left(a.text(0), a.whole(1));
            case RIGHT -> a -> Strings.right(a.text(0), a.whole(1));
            case STRPOS -> a -> Strings.position(a.text(0), a.text(1));
            case STARTS_WITH -> a -> a.text(0).startsWith(a.text(1));
            case REPLACE -> a -> Strings.replace(a.text(0), a.text(1), a.text(2));
            case TRANSLATE -> a -> Strings.translate(a.text(0), a.text(1), a.text(2));
            case SPLIT_PART -> a -> Strings.splitPart(a.text(0), a.text(1), a.whole(2));
            case BTRIM, LTRIM, RTRIM ->
                a -> Strings.trim(a.text(0), a.textOrSpace(1), call.op() != Op.RTRIM, call.op() != Op.LTRIM);
            case LPAD, RPAD -> a -> Strings.pad(a.text(0), a.whole(1), a.textOrSpace(2), call.op() == Op.LPAD);
            case REPEAT -> a -> Strings.repeat(a.text(0), a.whole(1));
            case REVERSE -> a -> new StringBuilder(a.text(0)).reverse().toString();
            case ASCII -> a -> a.text(0).isEmpty() ? 0L : a.text(0).codePointAt(0);
            case CHR -> a -> Strings.character(a.whole(0));
            case UNACCENT -> a -> Accents.removed(a.text(0));
            case SIMILARITY ->
                a -> a.prepared(a.text(1), Trigrams.class, Trigrams::new).similarityTo(new Trigrams(a.text(0)));
            case LEVENSHTEIN -> a -> Strings.levenshtein(a.text(0), a.text(1));
            case RANDOM -> TextFunctions::random;
            case MD5 -> a -> Strings.md5(a.text(0));
            default -> null;
        };
        return Optional.ofNullable(body);
    }

    /**
     * How many characters a call may need for a row, beyond those of its text arguments, or null for none. A function that can make its result much
     * longer than its arguments must be here, so that the memory is charged first.
     */
    static ToLongFunction<Args> growth(Expr.Call call) {
        return switch (call.op()) {
            case REPEAT -> a -> a.text(0).length() * (a.whole(1) - 1);
            case LPAD, RPAD -> a -> a.textOrSpace(2).isEmpty() ? 0 : a.whole(1);
            case REPLACE -> a -> Strings.growthOfReplace(a.text(0), a.text(1), a.text(2));
            case CONCAT -> TextFunctions::digits;
            case CONCAT_WS -> a -> a.get(0) == null ? 0 : digits(a) + a.text(0).length() * (a.count() - 2L);
            // A pattern is compiled through three arrays of code points.
            case LIKE, ILIKE ->
                isPreparedOnce(call) ? null : a -> 3L * a.text(1).length();
            // Each distinct word is three objects.
            case MATCH -> isPreparedOnce(call) ? null : a -> 5L * a.text(1).length();
            // Each character of a template may become an object.
            case TO_CHAR, PARSE_TIME -> a -> 24L * a.text(1).length();
            case UNACCENT -> a -> 4L * a.text(0).length();
            case SIMILARITY -> a -> 8L * (a.text(0).length() + a.text(1).length());
            case JSONB_CONTAINS ->
                a -> (long) Jsonb.WORKING_CHARS_PER_CHAR
                        * (a.text(0).length() + a.text(1).length());
            case CAST ->
                call.type() == Type.JSONB
                        ? a -> (long) Jsonb.WORKING_CHARS_PER_CHAR * a.text(0).length()
                        : ArrayFunctions.growth(call);
            case TRANSLATE -> a -> Strings.growthOfTranslate(a.text(0), a.text(1));
            case LIKE_ESCAPE -> a -> 3L * a.text(0).length();
            default -> ArrayFunctions.growth(call);
        };
    }

    private static double random(Args a) {
        Hasher hash = Hashing.murmur3_128().newHasher();
        for (Object value : a.values()) {
            switch (value) {
                case null -> hash.putBoolean(false);
                case Long number -> hash.putBoolean(true).putLong(number);
                default -> hash.putUnencodedChars((String) value);
            }
        }
        return (hash.hash().asLong() >>> 11) * 0x1p-53;
    }

    private static long digits(Args a) {
        long digits = 0;
        for (Object value : a.values()) {
            digits += value instanceof String ? 0 : ObjectVector.widthOf(value);
        }
        return digits;
    }

    /** Tests the first argument by the second. */
    private static Body test(Expr.Call call, Function<String, TextTest> prepare) {
        if (isPreparedOnce(call)) {
            TextTest prepared = prepare.apply((String) ((Expr.Literal) call.arg(1)).value());
            return a -> prepared.matches(a.text(0));
        }
        return a -> a.prepared(a.text(1), TextTest.class, prepare).matches(a.text(0));
    }

    /** A literal pattern is, unless it would take much memory. */
    private static boolean isPreparedOnce(Expr.Call call) {
        return call.arg(1) instanceof Expr.Literal literal
                && literal.value() instanceof String pattern
                && pattern.length() <= LARGEST_KEPT_PATTERN;
    }

    private static TextTest hasAnyWordOf(String words) {
        Set<String> wanted = Words.distinct(words);
        return text -> Words.anyMatch(text, wanted::contains);
    }

    private static String join(String separator, Expr.Call call, Args a, int first) {
        StringJoiner joined = new StringJoiner(separator);
        for (int i = first; i < a.count(); i++) {
            if (a.get(i) != null) {
                joined.add(TextFormat.format(call.arg(i).type(), a.get(i)));
            }
        }
        return joined.toString();
    }
}
