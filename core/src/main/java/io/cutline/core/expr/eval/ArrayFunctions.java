package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Pairing;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.LetterMark;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Like;
import io.cutline.core.expr.value.Needle;
import io.cutline.core.expr.value.Percentiles;
import io.cutline.core.expr.value.Regex;
import io.cutline.core.expr.value.TextArray;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.ValueBudget;
import io.cutline.core.expr.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The operators and functions on arrays. */
final class ArrayFunctions {

    private static final long BYTES_PER_PATTERN_CHAR = 16;
    private static final long STEPS_OF_ANY_PATTERN = 1000;

    /** Of the first argument, against one element of the second. */
    private interface ElementTest {
        boolean holds(Args a, Object element);
    }

    private ArrayFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Type element = call.type().scalar();
        Body body = switch (call.op()) {
            case ARRAY -> a -> SqlArray.of(element, Arrays.asList(a.values()));
            case SUBSCRIPT ->
                a -> a.whole(1) < 1 || a.whole(1) > a.array(0).size()
                        ? null
                        : a.array(0).get((int) a.whole(1) - 1);
            case SLICE ->
                a -> picked(a.array(0), IntStream.range((int) Math.max(1, a.whole(1)) - 1, (int)
                        Math.min(a.array(0).size(), a.whole(2))));
            case ANY -> any(call);
            case CARDINALITY -> a -> (long) a.array(0).size();
            case ARRAY_LENGTH -> a -> hasDimension(a) ? Long.valueOf(a.array(0).size()) : null;
            case ARRAY_LOWER -> a -> hasDimension(a) ? Long.valueOf(1) : null;
            case ARRAY_CAT -> a -> concatenated(a.array(0), a.array(1));
            case ARRAY_REMOVE ->
                a -> a.get(0) == null
                        ? null
                        : picked(
                                a.array(0),
                                places(a, 0).filter(i -> !same(a.array(0).get(i), a.get(1))));
            case ARRAY_DISTINCT ->
                a -> SqlArray.of(
                        element,
                        List.copyOf(a.array(0).stream()
                                .filter(Objects::nonNull)
                                .collect(Collectors.toCollection(() -> new TreeSet<>(Values::compare)))));
            case ARRAY_POSITION -> a -> a.get(0) == null ? null : position(a);
            case ARRAY_CONTAINS -> a -> a.array(1).stream().allMatch(keysOf(a));
            case ARRAY_OVERLAP -> a -> a.array(1).stream().anyMatch(keysOf(a));
            case ARRAY_TO_STRING ->
                a -> a.get(0) == null || a.get(1) == null ? null : Objects.requireNonNullElse(joined(a), "");
            case STRING_AGG -> a -> a.get(0) == null ? null : joined(a);
            case STRING_TO_ARRAY -> a -> a.get(0) == null ? null : split(a);
            case PERCENTILE_CONT -> a -> Percentiles.of(a.array(0), a.get(1), true);
            case PERCENTILE_DISC -> a -> Percentiles.of(a.array(0), a.get(1), false);
            case MODE -> a -> Percentiles.mode(a.array(0));
            default -> null;
        };
        boolean byPlace = call.op() == Op.SUBSCRIPT || call.op() == Op.SLICE || call.op() == Op.ARRAY_POSITION;
        return Optional.ofNullable(byPlace ? requiringPlaces(body) : body);
    }

    private static Body requiringPlaces(Body body) {
        return a -> {
            if (a.get(0) != null) {
                a.array(0).pairing().requirePlaces();
            }
            return body.apply(a);
        };
    }

    /** As {@link TextFunctions#growth}. */
    static ToLongFunction<Args> growth(Expr.Call call) {
        return switch (call.op()) {
            case SLICE, ARRAY_CAT, ARRAY_REMOVE, ARRAY_CONTAINS, ARRAY_OVERLAP ->
                a -> (ObjectVector.widthOf(a.get(0)) + ObjectVector.widthOf(a.get(1))) / 2;
            case ARRAY_DISTINCT -> a -> ObjectVector.widthOf(a.get(0));
            case PERCENTILE_CONT, PERCENTILE_DISC -> a -> ObjectVector.widthOf(a.get(1));
            // A parser copies the text, and then a string of it twice.
            case JSON_PART, JSON_TEXT, JSON_TYPEOF, JSON_ARRAY_LENGTH ->
                a -> a.text(0).length();
            case CAST, CAST_IN_ZONE -> {
                if (call.arg(0).type().isArray()) {
                    yield a -> ObjectVector.widthOf(a.get(0));
                }
                // Each comma may bring an element.
                yield call.type().isArray()
                        ? a -> TextArray.BYTES_PER_ELEMENT
                                / 4
                                * a.text(0).chars().filter(c -> c == ',').count()
                        : null;
            }
            default -> null;
        };
    }

    /** The places in the array that is this argument. */
    private static IntStream places(Args a, int argument) {
        Effort.spend(ObjectVector.widthOf(a.get(argument)));
        return IntStream.range(0, a.array(argument).size());
    }

    private static boolean hasDimension(Args a) {
        return a.array(0).size() > 0 && a.whole(1) == 1;
    }

    private static SqlArray picked(SqlArray array, IntStream places) {
        int[] rows = places.toArray();
        return new SqlArray(
                array.elements().gather(rows, rows.length), array.pairing().movedWith(Pairing.FREE));
    }

    private static SqlArray concatenated(SqlArray first, SqlArray second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        VectorBuilder both = new VectorBuilder(first.elements().type(), first.size() + second.size());
        both.addAll(first.elements());
        both.addAll(second.elements());
        return new SqlArray(both.build(), first.pairing().movedWith(second.pairing()));
    }

    private static boolean same(Object one, Object other) {
        return (one == null || other == null) ? (one == null && other == null) : Values.compare(one, other) == 0;
    }

    private static Long position(Args a) {
        if (a.count() > 2 && a.get(2) == null) {
            // PostgreSQL looks at the start only if the array may hold the value.
            if (a.array(0).stream().anyMatch(element -> element == null || a.get(1) != null)) {
                throw ErrorCode.NULL_NOT_ALLOWED.error("initial position must not be null");
            }
            return null;
        }
        int place = places(a, 0)
                .skip(Math.max(0, a.wholeOr(2, 1) - 1))
                .filter(i -> same(a.array(0).get(i), a.get(1)))
                .findFirst()
                .orElse(-1);
        return place < 0 ? null : Long.valueOf(place + 1L);
    }

    /** Whether the first argument holds a value. It holds no NULL. */
    private static Predicate<Object> keysOf(Args a) {
        Set<Object> keys = a.array(0).stream().map(Values::key).collect(Collectors.toSet());
        return value -> value != null && keys.contains(Values.key(value));
    }

    private static Body any(Expr.Call call) {
        String symbol = (String) ((Expr.Literal) call.arg(2)).value();
        ElementTest test = symbol.contains("~") ? matching(symbol) : comparing(symbol);
        return a -> {
            if (a.get(1) == null) {
                return null;
            }
            boolean unknown = false;
            for (int i = 0; i < a.array(1).size(); i++) {
                Object element = a.array(1).get(i);
                Effort.spend(1 + ObjectVector.widthOf(element));
                if (element == null || a.get(0) == null) {
                    unknown = true;
                } else if (test.holds(a, element)) {
                    return true;
                }
            }
            return unknown ? null : false;
        };
    }

    private static ElementTest comparing(String symbol) {
        boolean less = symbol.contains("<");
        boolean equal = symbol.contains("=");
        boolean greater = symbol.contains(">");
        return (a, element) -> {
            int order = Values.compare(a.get(0), element);
            return order < 0 ? less : order == 0 ? equal : greater;
        };
    }

    private static ElementTest matching(String symbol) {
        boolean ignoreCase = symbol.endsWith("*");
        return (a, element) -> {
            String pattern = (String) element;
            Letters letters = LetterMark.lettersOf(Arrays.asList(a.values()));
            a.cover(BYTES_PER_PATTERN_CHAR * pattern.length());
            Effort.spend(a.text(0).length() + STEPS_OF_ANY_PATTERN);
            boolean matches = symbol.contains("~~")
                    ? Like.compile(pattern, ignoreCase ? Optional.of(letters) : Optional.empty())
                            .matches(a.text(0))
                    : Regex.compile(pattern, letters, ignoreCase, a::coverPrepared)
                            .isIn(a.text(0));
            return symbol.startsWith("!") != matches;
        };
    }

    /** The second argument is a delimiter, or an array with one for each element. A third stands for NULL. Null if nothing is joined. */
    private static String joined(Args a) {
        SqlArray array = a.array(0);
        StringBuilder text = null;
        for (int i = 0; i < array.size(); i++) {
            Effort.step();
            Object element = array.get(i);
            String piece = element != null
                    ? TextFormat.format(array.elements().type(), element)
                    : a.count() > 2 ? a.text(2) : null;
            if (piece != null) {
                Object given = a.get(1) instanceof SqlArray delimiters ? delimiters.get(i) : a.get(1);
                String delimiter = text == null || given == null ? "" : (String) given;
                text = text == null ? new StringBuilder() : text;
                a.cover(ValueBudget.BYTES_PER_BUILT_CHAR
                        * ((long) text.length() + delimiter.length() + piece.length()));
                text.append(delimiter).append(piece);
            }
        }
        return text == null ? null : text.toString();
    }

    private static SqlArray split(Args a) {
        String text = a.text(0);
        String delimiter = a.text(1);
        TextArray pieces = new TextArray(a);
        for (int from = 0, to;
                from < text.length() + (delimiter == null || text.isEmpty() ? 0 : 1);
                from = to + (delimiter == null ? 0 : Math.max(1, delimiter.length()))) {
            to = delimiter == null
                    ? text.offsetByCodePoints(from, 1)
                    : delimiter.isEmpty() ? -1 : Needle.find(text, delimiter, from);
            to = to < 0 ? text.length() : to;
            String piece = text.substring(from, to);
            pieces.add(a.count() > 2 && piece.equals(a.text(2)) ? null : piece);
        }
        return pieces.build();
    }
}
